// Reads something under a session's URL without abandoning a machine that may only be slow. The request to
// the viewer's own machine stays open while fallbacks are asked too, and the first whole answer is the only
// one used. tools/player/hedger.h is the same in C++, and docs/players.md gives the rules.

import { attempt, backOff, isFailure } from "./routes.js";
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
const MAX_BUDGET = 3;
const BUDGET_PER_SEGMENT = 0.1;
/** For the request itself. It is ended long before, unless fallbacks keep saying "stay". */
const OWN_SILENCE_MS = 60000;

/**
 * An answer's Touchline-Wait, or 0.
 * @param {Answer} answer
 */
const patienceOf = ({ headers }) =>
  Math.min(Math.max(parseInt(headers.get("Touchline-Wait") ?? "") || 0, 0), DEAD_MS);

export class HedgedReader {
  /** Hedges that may be sent before the deadline. Only false alarms use it up. */
  budget = MAX_BUDGET;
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
    if (!this.connectedTo) this.standby.refresh();
    for (let failures = 0; ; failures++) {
      await backOff(failures, this.routes.count, signal);
      const url = this.routes.current;
      const result = await new HedgedRequest(this, read, signal).result;
      signal.throwIfAborted();
      if (result || failures + 1 >= this.routes.count) this.setReachable(result !== null);
      if (result) return { ...result, failedOver: result.failedOver || failures > 0 };
      this.routes.failOver(url);
    }
  }

  /** @param {boolean} reachable Whether any of the session's URLs answers. */
  setReachable(reachable) {
    if (reachable !== this.#reachable) this.#onReachable((this.#reachable = reachable));
  }

  segmentDelivered() {
    this.budget = Math.min(this.budget + BUDGET_PER_SEGMENT, MAX_BUDGET);
    this.standby.refreshSoon();
  }
}

/** One request to the viewer's own machine, and its hedges. */
class HedgedRequest {
  /** @type {(result: Result | null) => void} */
  #resolve = () => {};
  /** @type {Promise<Result | null>} Null if the viewer's own machine failed. */
  result = new Promise((resolve) => (this.#resolve = resolve));

  #reader;
  #read;
  #own;
  #done = new AbortController();
  #signal;
  /** @type {Map<string, number>} The fallbacks that have yet to answer, and from when that is silence. */
  #pending = new Map();
  /** @type {Set<string>} */
  #failed = new Set();
  /** From then on hedges need no budget, and a "stay" is overruled. */
  #deadline;
  #waitEndsAt;
  /** The machine is known to be slow, so until then only an alarm brings a hedge. */
  #patientUntil = 0;
  /** When some of a 200 last came. */
  #progressAt = 0;
  /** The fallback that last said "stay". */
  #stayAt = "";
  #lateHedges = 0;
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
    // Cancelling a request closes its connection, so one on the standby connection is left to end by itself.
    const signal = url !== this.#own && this.#reader.standby.isReadyAt(url) ? undefined : this.#signal;
    const silenceMs = url === this.#own ? OWN_SILENCE_MS : DEAD_MS;
    const answer = await attempt(url + path, { signal }, waitMs, silenceMs, onProgress).catch(() => null);
    // The alarm frees the standby's connection, which saves the fallback a handshake.
    if (!answer && url === this.#own && !this.#signal.aborted)
      await this.#reader.standby.ended(this.#stallMs);
    return answer && !isFailure(answer) && (this.#read.usable?.(answer) ?? true) ? answer : null;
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
    const { standby, timeouts } = this.#reader;
    if (now < this.#patientUntil && (!standby.alarmed || this.#stayAt))
      return this.#wakeAt(this.#patientUntil);
    const deadAt = Math.max(this.#waitEndsAt, this.#progressAt, this.#patientUntil) + DEAD_MS;
    if (now >= deadAt) return this.#finish(this.#own, null);
    const late = now >= this.#deadline;
    const url = this.#nextFallback();
    const open = this.#pending.size + Number(standby.watching);
    if (late) {
      const isLost = (/** @type {string} */ each) =>
        this.#failed.has(each) || now >= (this.#pending.get(each) ?? Infinity);
      if (this.#reader.routes.fallbacks(this.#own).every(isLost)) this.#reader.setReachable(false);
      if (url) this.#hedge(url, this.#stayAt ? 2 : 1);
      this.#wakeAt(Math.min(now + this.#stallMs * 2 ** Math.min(this.#lateHedges++, 3), deadAt));
    } else if (url && !this.#stayAt && this.#reader.budget >= 1 && open < MAX_EARLY_HEDGES) {
      this.#reader.budget--;
      this.#hedge(url, 1);
      const answerMs = standby.isReadyAt(url) ? timeouts.graceMs + TAKEOVER_MS : this.#stallMs;
      this.#wakeAt(Math.min(now + answerMs, this.#deadline));
    } else {
      this.#wakeAt(this.#deadline);
    }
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
    const answer = await this.#send(url, path + query, waitMs);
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
    if (!next || this.#failed.has(next)) return;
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
    if (answer && !movedMeanwhile && (!failedOver || this.#read.isSegment)) {
      if (failedOver) {
        reader.budget = MAX_BUDGET;
        reader.routes.markFailed(this.#own);
      }
      reader.routes.servedBy(url, answer);
      reader.connectedTo = reader.routes.current;
      if (this.#read.isSegment) reader.patienceMs = patienceOf(answer);
      if (!failedOver) reader.standby.clearAlarm();
      if (!failedOver && answer.status === 204) reader.standby.refreshSoon();
      if (reader.routes.current !== url) reader.standby.refresh(); // it has been redirected
    }
    this.#resolve(answer && { ...answer, failedOver });
  }
}
