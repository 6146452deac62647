// Reads something under a session's URL without abandoning a machine that may only be slow. The request to
// the viewer's own machine stays open while fallbacks are asked too, and the first whole answer is the only
// one used. tools/player/hedger.h is the same in C++, and docs/players.md gives the rules.

import { RESERVE, attempt, isFailure, pauseAfter } from "./routes.js";
import { Standby } from "./standby.js";
import { CONNECT_MS, MAX_POLL_MS, PLAIN_DEADLINE_MS } from "./timeouts.js";

/**
 * @typedef {import('./routes.js').Answer} Answer
 * @typedef {import('./routes.js').Routes} Routes
 * @typedef {import('./timeouts.js').Timeouts} Timeouts
 * @typedef {import('./timeouts.js').Plan} Plan
 *
 * @typedef {object} Read
 * @property {(now: number) => Plan} plan
 * @property {(waitMs: number) => string} path Under the session's URL, with its query.
 * @property {boolean} [isSegment] Only the answer to a segment request says where the viewer belongs.
 * @property {(download: import('./routes.js').Download) => void} [onProgress]
 * @property {(answer: Answer) => boolean} [usable] False for a 200 that shows its node to be behind.
 *
 * @typedef {Answer & {failedOver: boolean}} Result
 */

const HEDGE_WAIT_MS = 400;
/** An alarm is heeded no earlier than this before a segment is due, so a stall between bursts moves nobody. */
const ALARM_LEAD_MS = 300;
/** What a fallback may need to take a viewer over: a lease on the preferences, and a composite. */
const TAKEOVER_MS = 100;
const MAX_EARLY_HEDGES = 2;
const RECHECK_MS = 200;
/** After this long without a byte, past `wait`, a request has failed. */
const DEAD_MS = 10000;
/**
 * What a dial is given before another begins. It is probably in a queue of handshakes, to which a second
 * would only add. This leaves time within the promise for two sites that are silent.
 */
const DIAL_MS = 800;
const MAX_DOUBLINGS = 3;
/** For the request itself. It is ended long before, unless fallbacks keep saying "stay". */
const OWN_SILENCE_MS = 60000;

/**
 * An answer's Touchline-Wait, or 0.
 * @param {Answer} answer
 */
const patienceOf = ({ headers }) =>
  Math.min(Math.max(parseInt(headers.get("Touchline-Wait") ?? "") || 0, 0), DEAD_MS);

export class HedgedReader {
  /** Some URL has answered a read. */
  hasRead = false;
  /** The URL that answered last, so a connection to it is probably open. */
  connectedTo = "";
  /**
   * The `wait` that a slow machine asked for with its last segment or 204. Each request has the whole of it,
   * since a playlist is read between two segments, and that is slow too.
   */
  patienceMs = 0;
  #reachable = true;
  #onReachable;

  /**
   * @param {Routes} routes
   * @param {Timeouts} timeouts
   * @param {(reachable: boolean) => void} onReachable
   * @param {AbortSignal} left Aborted when the viewer leaves.
   */
  constructor(routes, timeouts, onReachable, left) {
    this.#onReachable = onReachable;
    this.routes = routes;
    this.timeouts = timeouts;
    this.standby = new Standby(routes, left);
  }

  /**
   * Asks until some node gives an answer that is not its own failure. It never gives up.
   * @param {Read} read
   * @param {AbortSignal} signal
   * @returns {Promise<Result>}
   */
  async read(read, signal) {
    if (!this.hasRead) this.standby.refresh();
    let answering = ""; // the last URL that answered, if only with an error
    for (let failures = 0; ; failures++) {
      if (failures > 0) {
        await pauseAfter(failures, signal);
        await this.#payForRepeat(answering, failures, signal);
      }
      const url = this.routes.current;
      const request = new HedgedRequest(this, read, signal);
      const result = await request.result;
      signal.throwIfAborted();
      if (result || failures + 1 >= Math.min(this.routes.count, RESERVE + 1))
        this.setReachable(result !== null);
      if (result) return { ...result, failedOver: result.failedOver || failures > 0 };
      if (request.failure === "refused") answering = url;
      else if (answering === url) answering = "";
      // A connection that had worked is more likely to have broken by itself than with its edge.
      const redials = request.failure === "broke" && !this.standby.alarmed;
      if (!redials || this.routes.budget.waitMs("optional", url) > 0) this.routes.failOver(url);
    }
  }

  /**
   * With no token for a dial, the viewer goes back to an edge that it still has a connection to, or else waits.
   * @param {string} answering That edge, or "".
   * @param {number} failures In a row.
   * @param {AbortSignal} signal
   */
  async #payForRepeat(answering, failures, signal) {
    const { routes } = this;
    if (routes.current === this.connectedTo || this.standby.isReadyAt(routes.current)) return;
    // When more edges have failed than two lost sites explain, the next is no more likely to do better.
    const need = failures > RESERVE ? "optional" : "essential";
    if (answering && routes.budget.waitMs(need, routes.current) > 0) routes.current = answering;
    else await routes.budget.take("essential", () => routes.current, signal);
  }

  /** @param {boolean} reachable Whether any of the session's URLs answers. */
  setReachable(reachable) {
    if (reachable !== this.#reachable) this.#onReachable((this.#reachable = reachable));
  }

  segmentDelivered() {
    this.standby.refreshSoon();
  }
}

/** One request to the viewer's own machine, and its hedges. */
class HedgedRequest {
  /** @type {(result: Result | null) => void} */
  #resolve = () => {};
  /** @type {Promise<Result | null>} Null if the viewer's own machine failed. */
  result = new Promise((resolve) => (this.#resolve = resolve));

  /** How the viewer's own machine failed: with an error of its own, or by the break of a connection that worked. */
  failure = /** @type {"refused" | "broke" | "other"} */ ("other");

  #reader;
  #read;
  #own;
  #done = new AbortController();
  #signal;
  /** @type {Map<string, number>} The fallbacks that have yet to answer, and from when that is silence. */
  #pending = new Map();
  /** @type {Set<string>} */
  #failed = new Set();
  /** From then on hedges are essential, and a "stay" is overruled. */
  #deadline;
  #waitEndsAt;
  /** The machine is known to be slow, so until then only an alarm brings a hedge. */
  #patientUntil = 0;
  /** When some of a 200 last came. */
  #progressAt = 0;
  /** The fallback that last said "stay". */
  #stayAt = "";
  #lateHedges = 0;
  /** The dials that have had no answer yet, the viewer's own included. */
  #dials;
  #lastDialAt = performance.now();
  /** Hedges that were under way then decide how the request ends. */
  #ownFailed = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /**
   * @param {HedgedReader} reader
   * @param {Read} read
   * @param {AbortSignal} signal
   */
  constructor(reader, read, signal) {
    this.#reader = reader;
    this.#read = read;
    this.#own = reader.routes.current;
    this.#signal = AbortSignal.any([signal, this.#done.signal]);
    const now = performance.now();
    const { waitMs, expectedAt, overdueMs = 0 } = read.plan(now);
    const connected = reader.connectedTo === this.#own;
    this.#dials = Number(!connected && !reader.standby.isReadyAt(this.#own));
    const silentAt = now + waitMs + reader.timeouts.graceMs + (connected ? 0 : CONNECT_MS);
    this.#deadline = Math.max(silentAt, expectedAt - overdueMs + PLAIN_DEADLINE_MS);
    this.#waitEndsAt = now + waitMs;
    // Only a standby can tell a slow machine from a silent one.
    const patienceMs = connected && reader.standby.watching ? reader.patienceMs : 0;
    if (patienceMs > 0) this.#patientUntil = now + patienceMs + this.#stallMs;
    // A hedge on a new connection waits until the standby has had time to raise the alarm.
    const alarmAt = reader.standby.watching ? expectedAt + this.#stallMs : 0;
    this.#wakeAt(Math.min(Math.max(silentAt, alarmAt), expectedAt + PLAIN_DEADLINE_MS));
    const onEnd = () => this.#standbyEnded(expectedAt);
    reader.standby.addEventListener("end", onEnd);
    this.result.then(() => reader.standby.removeEventListener("end", onEnd));
    if (reader.standby.alarmed) onEnd();
    const askedMs = Math.max(waitMs, patienceMs);
    this.#send(this.#own, read.path(askedMs), askedMs).then((answer) => {
      if (answer && connected)
        reader.timeouts.answered(answer.beganAt - now - askedMs, answer.status === 204);
      if (answer || this.#pending.size === 0 || this.#signal.aborted) this.#finish(this.#own, answer);
      else this.#ownFailed = true;
    });
  }

  /**
   * @param {string} url
   * @param {string} path
   * @param {number} waitMs
   * @returns {Promise<Answer | null>}
   */
  async #send(url, path, waitMs) {
    const onProgress = (/** @type {import('./routes.js').Download} */ download) => {
      this.#noteProgress();
      this.#read.onProgress?.(download);
    };
    const reader = this.#reader;
    const [sentAt, connected] = [performance.now(), reader.connectedTo === url];
    // Cancelling a request closes its connection, so one on the standby connection is left to end by itself.
    const signal = url !== this.#own && reader.standby.isReadyAt(url) ? undefined : this.#signal;
    const silenceMs = url === this.#own ? OWN_SILENCE_MS : DEAD_MS;
    const answer = await attempt(url + path, { signal }, waitMs, silenceMs, onProgress).catch(() => null);
    if (answer && !isFailure(answer) && (this.#read.usable?.(answer) ?? true)) return answer;
    if (this.#signal.aborted) return null;
    reader.routes.budget.failed(url, sentAt);
    if (!answer) reader.standby.lostAt(url);
    if (url !== this.#own) return null;
    if (answer || connected) this.failure = answer ? "refused" : "broke";
    if (reader.connectedTo === url) reader.connectedTo = "";
    // The alarm frees the standby's connection, which saves the fallback a handshake.
    if (!answer) await reader.standby.ended(this.#stallMs);
    return null;
  }

  get #stallMs() {
    return this.#reader.timeouts.graceMs + CONNECT_MS;
  }

  /**
   * A body that is arriving needs no hedge, however slowly it comes. A stream may be silent until `wait` ends,
   * and after that for as long as it is overdue.
   */
  #noteProgress() {
    const now = performance.now();
    this.#progressAt = now;
    this.#deadline = Math.max(this.#deadline, now + PLAIN_DEADLINE_MS);
    const nextAt = Math.max(this.#waitEndsAt, now + Math.min(now - this.#waitEndsAt, MAX_POLL_MS));
    this.#wakeAt(Math.max(now + this.#stallMs, nextAt + this.#reader.timeouts.graceMs));
  }

  /**
   * @param {number} at
   * @param {() => void} task
   */
  #wakeAt(at, task = () => this.#suspect()) {
    clearTimeout(this.#timer);
    if (!this.#signal.aborted) this.#timer = setTimeout(task, Math.ceil(at - performance.now()));
  }

  /** @param {number} expectedAt */
  #standbyEnded(expectedAt) {
    if (this.#reader.standby.alarmed) {
      // A slow machine's viewer may be due late in the burst, and has no time to lose.
      this.#wakeAt(this.#patientUntil ? 0 : expectedAt - ALARM_LEAD_MS, () => this.#heedAlarm());
    } else if (this.#patientUntil && !this.#stayAt) {
      this.#patientUntil = 0;
      this.#wakeAt(this.#deadline); // silence is all that there is to go by again
    }
  }

  #heedAlarm() {
    const now = performance.now();
    const stalledAt = this.#progressAt && this.#progressAt + this.#stallMs;
    if (now < stalledAt) return this.#wakeAt(stalledAt, () => this.#heedAlarm());
    if ((stalledAt && this.#pending.size > 0) || (now >= this.#deadline && !this.#patientUntil))
      return this.#suspect();
    this.#hedge(this.#reader.standby.url, 1);
    if (this.#patientUntil) this.#deadline = Math.max(this.#deadline, now + this.#stallMs);
    this.#wakeAt(Math.min(Math.max(now, this.#waitEndsAt) + this.#stallMs, this.#deadline));
  }

  /** Nothing has come in time, from the viewer's own machine or from the last fallback asked. */
  #suspect() {
    const now = performance.now();
    const { routes, standby, timeouts } = this.#reader;
    if (now < this.#patientUntil && (!standby.alarmed || this.#stayAt))
      return this.#wakeAt(this.#patientUntil);
    const deadAt = Math.max(this.#waitEndsAt, this.#progressAt, this.#patientUntil) + DEAD_MS;
    if (now >= deadAt) {
      // A silent request is better than none, so it stays open until another can be paid for.
      const waitMs = routes.budget.waitMs("essential", this.#own);
      return waitMs > 0 ? this.#wakeAt(now + waitMs) : this.#finish(this.#own, null);
    }
    const late = now >= this.#deadline;
    const latest = late ? deadAt : this.#deadline;
    const url = this.#nextFallback();
    if (late) this.#noteIfCutOff();
    else if (!url || this.#stayAt || this.#pending.size + Number(standby.watching) >= MAX_EARLY_HEDGES)
      return this.#wakeAt(this.#deadline);
    const allowedAt = url ? this.#allowedAt(url, late ? "essential" : "optional") : now + this.#stallMs;
    if (allowedAt > now) return this.#wakeAt(Math.min(allowedAt, latest));
    const earlyMs = standby.isReadyAt(url) ? timeouts.graceMs + TAKEOVER_MS : this.#stallMs;
    this.#hedge(url, this.#stayAt ? 2 : 1);
    const answerMs = late ? this.#stallMs * 2 ** Math.min(this.#lateHedges++, MAX_DOUBLINGS) : earlyMs;
    this.#wakeAt(Math.min(now + answerMs, latest));
  }

  /** It is if every fallback has failed or is silent, or more of them than two lost sites explain. */
  #noteIfCutOff() {
    const fallbacks = this.#reader.routes.fallbacks(this.#own);
    const now = performance.now();
    const lost = fallbacks.filter(
      (url) => this.#failed.has(url) || now >= (this.#pending.get(url) ?? Infinity),
    );
    if (lost.length >= Math.min(fallbacks.length, RESERVE)) this.#reader.setReachable(false);
  }

  /** @param {string} url */
  #isConnectedTo(url) {
    return (url === this.#stayAt && !this.#failed.has(url)) || this.#reader.standby.isReadyAt(url);
  }

  /**
   * A hedge needs no token if it follows that fallback's alarm or its "stay", on the same connection.
   * @param {string} url
   */
  #isInvitedTo(url) {
    return (url === this.#stayAt || this.#reader.standby.alarmed) && this.#isConnectedTo(url);
  }

  /**
   * When the budget, and the dials that are under way, allow a hedge there. 0 if nothing is in the way.
   * @param {string} url
   * @param {import('./routes.js').Need} need
   */
  #allowedAt(url, need) {
    const waitMs = this.#isInvitedTo(url) ? 0 : this.#reader.routes.budget.waitMs(need, url);
    const paidAt = waitMs && performance.now() + waitMs;
    if (this.#dials === 0 || this.#isConnectedTo(url)) return paidAt;
    const givenUntil = this.#lastDialAt + DIAL_MS * 2 ** Math.min(this.#dials - 1, MAX_DOUBLINGS);
    // Two lost sites can swallow the request and one hedge, so the second must not wait past the deadline.
    const isSecond = this.#pending.size <= 1 && this.#lateHedges === 0;
    return Math.max(paidAt, isSecond ? Math.min(givenUntil, this.#deadline) : givenUntil);
  }

  #nextFallback() {
    const { routes, standby } = this.#reader;
    // A standby that has raised no alarm would say "stay", or is silent itself.
    const rank = (/** @type {string} */ url) => Number(standby.watching && url === standby.url);
    const urls = [this.#stayAt, ...routes.fallbacks(this.#own).sort((a, b) => rank(a) - rank(b))];
    const free = urls.filter((url) => url && !this.#pending.has(url));
    return free.find((url) => !this.#failed.has(url)) ?? free[0];
  }

  /**
   * @param {string} url
   * @param {1 | 2} level 2 says that the viewer cannot reach its own machine, whatever the fallback hears.
   */
  async #hedge(url, level) {
    // A 204 from a fallback moves the viewer, so it must not come before that of a machine that is alive.
    const waitMs = HEDGE_WAIT_MS + Math.max(Math.round(this.#waitEndsAt - performance.now()), 0);
    const path = this.#read.path(waitMs);
    const query = `${path.includes("?") ? "&" : "?"}hedge=${level}&from=${new URL(this.#own).host}`;
    this.#pending.set(url, performance.now() + waitMs + this.#stallMs);
    if (!this.#isInvitedTo(url)) this.#reader.routes.budget.spend("essential", url);
    const dials = Number(!this.#isConnectedTo(url));
    if (dials) this.#lastDialAt = performance.now();
    this.#dials += dials;
    const answer = await this.#send(url, path + query, waitMs);
    this.#dials -= dials;
    this.#pending.delete(url);
    if (this.#signal.aborted) return this.#finish(this.#own, null);
    if (answer?.headers.has("Touchline-Stay")) this.#stay(url, patienceOf(answer));
    else if (answer) this.#finish(url, answer);
    else this.#replace(url, level);
    if (this.#ownFailed && (this.#pending.size === 0 || this.#stayAt)) this.#finish(this.#own, null);
  }

  /**
   * @param {string} url
   * @param {number} patienceMs Above 0 if that fallback is no better off.
   */
  #stay(url, patienceMs) {
    const now = performance.now();
    const { standby } = this.#reader;
    if (standby.alarmed && url === standby.url) {
      standby.clearAlarm();
      standby.refresh(); // the next alarm may be true
    }
    if (patienceMs > 0) this.#patientUntil = Math.max(this.#patientUntil, now + patienceMs);
    const first = !this.#stayAt;
    this.#stayAt = url;
    this.#deadline = Math.max(this.#deadline, now + this.#reader.timeouts.graceMs);
    if (!first || patienceMs > 0 || standby.watching || now + RECHECK_MS >= this.#deadline)
      return this.#wakeAt(this.#deadline);
    // A machine may have gone silent so lately that the fallback did not know yet.
    this.#wakeAt(now + RECHECK_MS, () => {
      this.#hedge(url, 1);
      this.#wakeAt(this.#deadline);
    });
  }

  /**
   * A fallback failed, so its hedge goes to another that has not.
   * @param {string} url
   * @param {1 | 2} level
   */
  #replace(url, level) {
    this.#failed.add(url);
    this.#reader.routes.markFailed(url);
    const next = this.#nextFallback();
    if (!next || this.#failed.has(next) || this.#allowedAt(next, "essential") > performance.now()) return;
    this.#hedge(next, level);
    this.#wakeAt(performance.now() + this.#stallMs);
  }

  /**
   * @param {string} url
   * @param {Answer | null} answer
   */
  #finish(url, answer) {
    if (this.#done.signal.aborted) return;
    clearTimeout(this.#timer);
    this.#done.abort();
    const reader = this.#reader;
    const failedOver = url !== this.#own;
    const movedMeanwhile = reader.routes.current !== this.#own; // by a request for another track
    if (answer && failedOver) reader.routes.budget.share(url);
    if (answer && !movedMeanwhile && (!failedOver || this.#read.isSegment)) {
      if (failedOver) reader.routes.markFailed(this.#own);
      reader.routes.servedBy(url, answer);
      reader.connectedTo = reader.routes.current;
      reader.hasRead = true;
      if (this.#read.isSegment) reader.patienceMs = patienceOf(answer);
      if (!failedOver) reader.standby.clearAlarm();
      if (!failedOver && answer.status === 204) reader.standby.refreshSoon();
      if (reader.routes.current !== url) reader.standby.refresh(); // it has been redirected
    }
    this.#resolve(answer && { ...answer, failedOver });
  }
}
