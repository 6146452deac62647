// One viewer's session, with no knowledge of any media player: segments, the playlist, preferences and
// acknowledgements. It waits for the next segment with a `wait`, and reads the playlist only afterwards,
// because a held playlist request cannot tell a frozen site from a late encoder.

import { Refusal, Routes, attempt, jsonOf, sleep, textOf } from "./routes.js";

/**
 * @typedef {import('./routes.js').Answer} Answer
 * @typedef {{language: string, stats: string, sponsor: string}} Choices
 * @typedef {Choices & {version: number}} Preferences
 * @typedef {{session: string, next_segment: number, urls: string[], preferences: Preferences}} Joined
 * @typedef {{url: string, site: string | null, node: string | null}} Server
 */

const SEGMENT_MS = 2000;
const PAST_DUE_MS = 100;
const POLL_MS = 500;
/** An answer that took longer was held, so it marks the moment at which segments appear. */
const HELD_MS = 150;
const WRITE_WAIT_MS = 1500;
const JOIN_SILENCE_MS = 10000;
const RECEIPTS_A_REQUEST = 8;
const POST_RECEIPTS_AFTER_MS = 5000;

/** @param {string} playlist */
const newestListed = (playlist) => Number(playlist.match(/^\d+(?=\.m4s$)/gm)?.at(-1) ?? -1);

/**
 * @param {string} playlist
 * @param {number} segment
 */
const reaches = (playlist, segment) =>
  newestListed(playlist) >= segment || playlist.includes("#EXT-X-ENDLIST");

/** @param {Answer} answer */
function insist(answer) {
  if (answer.status >= 300) throw new Refusal(answer);
  return answer;
}

/**
 * Joins a match, and waits as it is told to while there is no room.
 * @param {object} options
 * @param {string} options.edge The nearest edge's URL.
 * @param {string} options.match
 * @param {string} options.token The member's JWT.
 * @param {Choices} options.choices
 * @param {AbortSignal} [options.signal]
 * @param {(seconds: number) => void} [options.onWait]
 */
export async function join({ edge, match, token, choices, signal, onWait }) {
  const url = `${edge.replace(/\/$/, "")}/v1/matches/${encodeURIComponent(match)}/sessions`;
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
  const init = { method: "POST", headers, body: JSON.stringify(choices), signal };
  for (;;) {
    const answer = await attempt(url, init, 0, JOIN_SILENCE_MS);
    if (answer.status !== 503) return new Session(jsonOf(insist(answer)));
    const seconds = Number(answer.headers.get("Retry-After")) || 1 + 4 * Math.random();
    onWait?.(seconds);
    await sleep(seconds * 1000, signal);
  }
}

export class Session {
  /** @type {(server: Server) => void} Told which node serves, at first and when it changes. */
  onServer = () => {};
  /** @type {(segment: number) => void} Told once of each acknowledgement that the service has confirmed. */
  onConfirmed = () => {};

  #routes;
  #left = new AbortController();
  #newest;
  #dueAt = 0;
  #servedBy = "";
  /** @type {{number: number, body: Uint8Array<ArrayBuffer>} | null} What the last wait brought. */
  #held = null;
  /** @type {Map<number, string>} Unconfirmed receipts, by segment. */
  #receipts = new Map();
  /** @type {Promise<unknown>} */
  #changes = Promise.resolve();
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #postTimer;

  /** @param {Joined} joined The answer to a join, which your own back end may have made. */
  constructor(joined) {
    this.id = joined.session;
    this.preferences = joined.preferences;
    this.#routes = new Routes(joined.urls);
    this.#newest = joined.next_segment - 1;
  }

  /**
   * The playlist, once it lists a segment that the last one did not, or has ended.
   * @param {AbortSignal} signal
   */
  async nextPlaylist(signal) {
    const number = this.#newest + 1;
    const segment = await this.#awaitSegment(number, signal);
    const least = segment.status === 200 ? number : this.#newest;
    if (segment.status === 200) this.#held = { number, body: segment.body };
    else if (segment.status !== 410) insist(segment);
    const answer = await this.#routes.ask(
      () => ({ path: `/live.m3u8?movable=1&_HLS_msn=${Math.max(least, 0)}` }),
      this.#until(signal),
      (got) => got.status !== 200 || reaches(textOf(got), least),
    );
    const playlist = textOf(insist(answer));
    this.#newest = newestListed(playlist);
    this.#noteServer(answer.headers);
    return playlist;
  }

  /**
   * @param {number} number
   * @param {AbortSignal} signal
   */
  async segment(number, signal) {
    // A copy, since a player may hand the buffer over to a worker.
    if (this.#held?.number === number) return this.#held.body.slice();
    return insist(await this.#awaitSegment(number, signal)).body;
  }

  /**
   * @param {string} name As the playlist gives it.
   * @param {AbortSignal} signal
   */
  async init(name, signal) {
    return insist(await this.#routes.ask(() => ({ path: `/${name}` }), this.#until(signal))).body;
  }

  /**
   * Resolves once the change is confirmed. Changes are sent one at a time, so the last one made wins.
   * @param {Choices} choices
   * @returns {Promise<Preferences>}
   */
  setPreferences(choices) {
    const change = this.#changes.then(async () => {
      this.preferences = jsonOf(insist(await this.#write("PUT", "/preferences", choices)));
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
    clearTimeout(this.#postTimer);
    this.#postTimer = setTimeout(() => this.#postReceipts().catch(() => {}), POST_RECEIPTS_AFTER_MS);
  }

  /** Sends the last receipts and frees the viewer's place. It works while the page is closing. */
  leave() {
    this.#left.abort();
    clearTimeout(this.#postTimer);
    const url = this.#routes.current;
    const body = JSON.stringify({ receipts: this.#someReceipts() });
    if (this.#receipts.size > 0)
      fetch(`${url}/acks`, { method: "POST", body, keepalive: true }).catch(() => {});
    fetch(url, { method: "DELETE", keepalive: true }).catch(() => {});
  }

  /** @param {AbortSignal} signal */
  #until(signal) {
    return AbortSignal.any([signal, this.#left.signal]);
  }

  #someReceipts() {
    return [...this.#receipts.values()].slice(0, RECEIPTS_A_REQUEST);
  }

  /**
   * @param {number} number
   * @param {AbortSignal} signal
   */
  async #awaitSegment(number, signal) {
    const atLiveEdge = number > this.#newest;
    const question = (/** @type {number} */ failures) => {
      const untilDueMs = atLiveEdge ? Math.round(this.#dueAt - performance.now()) : 0;
      const pollMs = failures > 0 ? PAST_DUE_MS : POLL_MS;
      const waitMs = untilDueMs > 0 ? untilDueMs + PAST_DUE_MS : pollMs;
      const ack = this.#receipts.size > 0 ? `&ack=${this.#someReceipts().join(",")}` : "";
      return { path: `/${number}.m4s?wait=${waitMs}${ack}`, waitMs };
    };
    for (let waited = false; ; waited = true) {
      const answer = await this.#routes.ask(question, this.#until(signal));
      this.#confirm(answer.headers.get("Touchline-Acked")?.split(",").map(Number) ?? []);
      if (answer.status === 204) continue;
      if (atLiveEdge) this.#dueAt = waited || answer.tookMs > HELD_MS ? performance.now() + SEGMENT_MS : 0;
      return answer;
    }
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {object} value
   */
  #write(method, path, value) {
    const init = { method, headers: { "Content-Type": "application/json" }, body: JSON.stringify(value) };
    return this.#routes.ask(() => ({ path, init, waitMs: WRITE_WAIT_MS }), this.#left.signal);
  }

  async #postReceipts() {
    while (this.#receipts.size > 0) {
      const answer = await this.#write("POST", "/acks", { receipts: this.#someReceipts() });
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
