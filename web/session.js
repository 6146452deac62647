// One viewer's session, with no knowledge of any media player: segments, the playlist, preferences and
// acknowledgements. It waits for the next segment with a `wait`, and reads the playlist only afterwards,
// because a held playlist request cannot tell a frozen site from a late encoder.

import { HedgedReader } from "./hedging.js";
import { keepingListed, newestListed, oldestListed, reaches, withoutParts } from "./playlist.js";
import { Refusal, Routes, attempt, jsonOf, problemOf, sleep, textOf } from "./routes.js";
import { Timeouts } from "./timeouts.js";

/**
 * @typedef {import('./routes.js').Answer} Answer
 * @typedef {{language: string, stats: string, sponsor: string}} Choices
 * @typedef {Choices & {version: number}} Preferences
 * @typedef {{session: string, next_segment: number, urls: string[], sites?: string[], preferences: Preferences}} Joined
 * @typedef {Joined & {receipts?: [number, string][], sender?: string, attempt?: number}} Saved
 * @typedef {{url: string, site: string | null, node: string | null}} Server
 */

const POLL_MS = 500;
const MAX_PAUSE_MS = 1000;
const WRITE_WAIT_MS = 1500;
const JOIN_SILENCE_MS = 10000;
const NAMED_EDGE_SILENCE_MS = 1000;
const RECEIPTS_A_REQUEST = 8;
const RECEIPTS_A_POST = 256;
/** A playlist lists a minute of 2 s segments, and each must overlap the last. */
const MAX_PLAYLIST_AGE_MS = 20000;
/** Longer than a receipt takes to ride on one segment request and be confirmed in its answer. */
const POST_RECEIPTS_AFTER_MS = 5000;

/** @param {Answer} answer */
function insist(answer) {
  if (answer.status >= 300) throw new Refusal(answer);
  return answer;
}

/**
 * Joins a match. If there is no room, it tries the edges that the refusal names. Then, or if there was no
 * answer, it waits and starts again.
 * @param {object} options
 * @param {string} options.edge The nearest edge's URL.
 * @param {string} options.match
 * @param {string} options.token The member's JWT.
 * @param {Choices} options.choices
 * @param {AbortSignal} [options.signal]
 * @param {(seconds: number, full: boolean) => void} [options.onWait] `full`: no site has room.
 */
export async function join({ edge, match, token, choices, signal, onWait }) {
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
  const init = { method: "POST", headers, body: JSON.stringify(choices), signal };
  const path = `/v1/matches/${encodeURIComponent(match)}/sessions`;
  /** @type {(at: string, silenceMs: number) => Promise<Answer | null>} */
  const post = (at, silenceMs) => attempt(at.replace(/\/$/, "") + path, init, 0, silenceMs).catch(() => null);
  for (;;) {
    const answer = await post(edge, JOIN_SILENCE_MS);
    if (answer && answer.status < 500 && answer.status !== 429) return new Session(jsonOf(insist(answer)));
    for (const named of (answer && problemOf(answer)?.edges) ?? []) {
      const other = await post(named, NAMED_EDGE_SILENCE_MS);
      if (other?.status === 201) return new Session(jsonOf(other));
    }
    signal?.throwIfAborted();
    const seconds = Number(answer?.headers.get("Retry-After")) || 1 + 4 * Math.random();
    onWait?.(seconds, answer?.headers.get("Touchline-Load") === "full");
    await sleep(seconds * 1000, signal);
  }
}

export class Session {
  /** @type {(server: Server) => void} Told which node serves, at first and when it changes. */
  onServer = () => {};
  /** @type {(segment: number) => void} Told once of each acknowledgement that the service has confirmed. */
  onConfirmed = () => {};
  /** @type {(connected: boolean) => void} Told when none of the session's URLs answers, and when one does again. */
  onConnection = () => {};
  /** @type {(load: string | null) => void} Told when the serving machine becomes "slow" or "full", or on time (null). */
  onLoad = () => {};

  #routes;
  #timeouts = new Timeouts();
  #reader;
  #left = new AbortController();
  #newest;
  #playlist = "";
  /** The segment that the player last asked for. */
  #wanted = -1;
  /** When the last Touchline-Pause ends. */
  #askAt = 0;
  #servedBy = "";
  /** @type {string | null} */
  #load = null;
  /** @type {Map<number, Uint8Array<ArrayBuffer>>} What the waits brought, until the player gets that far. */
  #held = new Map();
  /** @type {Map<number, string>} Unconfirmed receipts, by segment. */
  #receipts;
  /** With the attempt's number, it keeps a change that was held up from replacing a later one. */
  #sender;
  #attempt;
  /** @type {Promise<unknown>} */
  #changes = Promise.resolve();
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #postTimer;

  /** @param {Saved} joined The answer to a join, which your own back end may have made, or toJSON()'s. */
  constructor(joined) {
    this.id = joined.session;
    this.preferences = joined.preferences;
    this.#routes = new Routes(joined.urls, joined.sites);
    this.#reader = new HedgedReader(
      this.#routes,
      this.#timeouts,
      (connected) => this.onConnection(connected),
      this.#left.signal,
    );
    this.#newest = joined.next_segment - 1;
    this.#receipts = new Map(joined.receipts);
    this.#sender = joined.sender ?? crypto.getRandomValues(new Uint32Array(2)).join("-");
    this.#attempt = joined.attempt ?? 0;
    this.#postReceiptsLater();
  }

  /**
   * What `new Session` needs to resume, after a reload for instance. It holds the viewer's credential.
   * @returns {Saved}
   */
  toJSON() {
    return {
      session: this.id,
      next_segment: Math.max(this.#newest, 0),
      ...this.#routes.toJSON(),
      preferences: this.preferences,
      receipts: [...this.#receipts],
      sender: this.#sender,
      attempt: this.#attempt,
    };
  }

  /**
   * The playlist, once it lists a segment that the last one did not, or has ended, or a slow machine has
   * long held that segment back.
   * @param {AbortSignal} signal
   */
  async nextPlaylist(signal) {
    const number = this.#newest + 1;
    const segment = await this.#awaitSegment(number, signal, MAX_PLAYLIST_AGE_MS);
    const least = segment.status === 200 ? number : this.#newest;
    if (segment.status === 200) this.#held.set(number, segment.body);
    else if (segment.status !== 410) insist(segment);
    const answer = await this.#read(
      `/live.m3u8?movable=1&_HLS_msn=${Math.max(least, 0)}`,
      signal,
      (got) => got.status !== 200 || reaches(textOf(got), least),
    );
    const playlist = textOf(insist(answer));
    this.#newest = newestListed(playlist);
    if (answer.url.startsWith(this.#routes.current)) this.#noteServer(answer.headers);
    this.#playlist = keepingListed(this.#playlist, withoutParts(playlist), this.#wanted);
    this.#dropHeldBefore(oldestListed(this.#playlist));
    return this.#playlist;
  }

  /**
   * @param {number} number
   * @param {AbortSignal} signal
   */
  async segment(number, signal) {
    this.#wanted = number;
    this.#dropHeldBefore(number);
    // A copy, since a player may hand the buffer over to a worker.
    return this.#held.get(number)?.slice() ?? insist(await this.#awaitSegment(number, signal)).body;
  }

  /**
   * @param {string} name As the playlist gives it.
   * @param {AbortSignal} signal
   */
  async init(name, signal) {
    return insist(await this.#read(`/${name}`, signal)).body;
  }

  /**
   * Resolves once the change is confirmed. Changes are sent one at a time, so the last one made wins.
   * @param {Choices} choices
   * @returns {Promise<Preferences>}
   */
  setPreferences(choices) {
    const change = this.#changes.then(async () => {
      const numbered = () => ({ ...choices, sender: this.#sender, attempt: ++this.#attempt });
      this.preferences = jsonOf(insist(await this.#write("PUT", "/preferences", numbered)));
      return this.preferences;
    });
    this.#changes = change.catch(() => {});
    return change;
  }

  /**
   * The receipt rides on segment requests, or else is posted, until the service confirms it.
   * @param {number} segment
   * @param {string} receipt
   */
  acknowledge(segment, receipt) {
    this.#receipts.set(segment, receipt);
    this.#postReceiptsLater();
  }

  /** Posts every unconfirmed receipt now, once. It works while the page is closing. */
  flush() {
    if (this.#receipts.size === 0) return;
    const body = JSON.stringify({ receipts: this.#oldestReceipts(RECEIPTS_A_POST) });
    fetch(`${this.#routes.current}/acks`, { method: "POST", body, keepalive: true })
      .then(async (response) => this.#confirm((await response.json()).acked ?? []))
      .catch(() => {});
  }

  /** Sends the last receipts and frees the viewer's place. It works while the page is closing. */
  leave() {
    this.#left.abort();
    clearTimeout(this.#postTimer);
    this.flush();
    fetch(this.#routes.current, { method: "DELETE", keepalive: true }).catch(() => {});
  }

  /** @param {AbortSignal} signal */
  #until(signal) {
    return AbortSignal.any([signal, this.#left.signal]);
  }

  /** @param {number} first */
  #dropHeldBefore(first) {
    for (const number of this.#held.keys()) if (number < first) this.#held.delete(number);
  }

  /** @param {number} count */
  #oldestReceipts(count) {
    return [...this.#receipts.values()].slice(0, count);
  }

  /**
   * @param {number} number
   * @param {AbortSignal} signal
   * @param {number} limitMs After this long, a slow machine's 204 is the result.
   */
  async #awaitSegment(number, signal, limitMs = Infinity) {
    const atLiveEdge = number > this.#newest;
    const pauseMs = atLiveEdge ? this.#askAt - performance.now() : 0;
    if (pauseMs > 0) await sleep(pauseMs, this.#until(signal));
    const firstSentAt = performance.now();
    let polled = false;
    /** @type {import('./hedging.js').Read} */
    const read = {
      isSegment: true,
      plan: (now) => (atLiveEdge ? this.#timeouts.planLive(now, polled) : this.#timeouts.planNow(now)),
      path: (waitMs) => {
        const receipts = this.#oldestReceipts(RECEIPTS_A_REQUEST).join(",");
        return `/${number}.m4s?wait=${waitMs}${receipts && `&ack=${receipts}`}`;
      },
    };
    for (; ; polled = true) {
      const answer = await this.#reader.read(read, this.#until(signal));
      this.#confirm(answer.headers.get("Touchline-Acked")?.split(",").map(Number) ?? []);
      const load = answer.headers.get("Touchline-Load");
      if (load !== this.#load) this.onLoad((this.#load = load));
      if (answer.status === 204 && !(load && performance.now() - firstSentAt > limitMs)) continue;
      if (atLiveEdge && answer.status === 200) {
        const ageMs = Number(answer.headers.get("Touchline-Age") ?? Infinity);
        this.#timeouts.delivered(answer.beganAt, {
          firstSentAt,
          polled,
          failedOver: answer.failedOver,
          ageMs,
        });
        this.#reader.segmentDelivered();
        this.#askAt = answer.beganAt + Math.min(Number(answer.headers.get("Touchline-Pause")), MAX_PAUSE_MS);
      }
      return answer;
    }
  }

  /**
   * @param {string} path
   * @param {AbortSignal} signal
   * @param {(answer: Answer) => boolean} [usable]
   */
  #read(path, signal, usable) {
    const plan = (/** @type {number} */ now) => this.#timeouts.planNow(now);
    return this.#reader.read({ plan, path: () => path, usable }, this.#until(signal));
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {() => object} value Called afresh for each attempt.
   */
  #write(method, path, value) {
    const headers = { "Content-Type": "application/json" };
    const question = () => ({
      path,
      init: { method, headers, body: JSON.stringify(value()) },
      waitMs: WRITE_WAIT_MS,
    });
    return this.#routes.ask(question, this.#left.signal);
  }

  /** Times the oldest receipt, and posts them all if it is still unconfirmed then. */
  #postReceiptsLater() {
    const [oldest] = this.#receipts.keys();
    if (oldest === undefined || this.#postTimer !== undefined || this.#left.signal.aborted) return;
    // The session has been ended, so these receipts can never count.
    const refused = (/** @type {unknown} */ error) => error instanceof Refusal && this.#receipts.clear();
    this.#postTimer = setTimeout(async () => {
      if (this.#receipts.has(oldest)) await this.#postReceipts().catch(refused);
      this.#postTimer = undefined;
      this.#postReceiptsLater();
    }, POST_RECEIPTS_AFTER_MS);
  }

  async #postReceipts() {
    while (this.#receipts.size > 0) {
      const answer = await this.#write("POST", "/acks", () => ({
        receipts: this.#oldestReceipts(RECEIPTS_A_POST),
      }));
      this.#confirm(jsonOf(insist(answer)).acked);
      if (this.#receipts.size > 0) await sleep(POLL_MS, this.#left.signal);
    }
  }

  /** @param {number[]} segments */
  #confirm(segments) {
    for (const segment of segments) {
      if (this.#receipts.delete(segment)) this.onConfirmed(segment);
    }
  }

  /** @param {Headers} headers */
  #noteServer(headers) {
    const url = new URL(this.#routes.current).origin;
    if (url === this.#servedBy) return;
    this.#servedBy = url;
    this.onServer({ url, site: headers.get("Touchline-Site"), node: headers.get("Touchline-Node") });
  }
}
