// Video that an edge says to get from the CDN. The edge's answer then holds only the viewer's boxes, and its
// Touchline-Video header has a signed URL for the plain segment.

import { attempt, concatenate, sleep } from "./routes.js";

/** @typedef {import('./routes.js').Answer} Answer */

/** A CDN that is silent for this long has failed, and there is still time to ask the edge. */
const SILENCE_MS = 1200;
/** Between tries, while the edge has no room either. */
const RETRY_MS = 1000;
const AVOID_MS = 30000;

/** @param {Uint8Array} bytes */
const firstBoxLength = (bytes) => new DataView(bytes.buffer, bytes.byteOffset).getUint32(0);

/**
 * The segment as the edge would have sent it. The viewer's own overlay box replaces the plain one.
 * @param {Uint8Array<ArrayBuffer>} boxes None for sound, and otherwise the viewer box and perhaps an overlay box.
 * @param {Uint8Array<ArrayBuffer>} plain
 */
export function assemble(boxes, plain) {
  const hasOverlay = boxes.length > 0 && firstBoxLength(boxes) < boxes.length;
  const rest = hasOverlay ? plain.subarray(firstBoxLength(plain)) : plain;
  return concatenate([boxes, rest]);
}

export class Cdn {
  #failedAt = -Infinity;

  /** @param {true} [exists] As the join says. */
  constructor(exists) {
    this.exists = exists;
  }

  get #hasFailed() {
    return performance.now() - this.#failedAt < AVOID_MS;
  }

  /** For requests for segments and playlists. After a failure the edge offers its lowest rendition, if it has room. */
  get parameter() {
    return this.exists ? `&cdn=${this.#hasFailed ? "failed" : 1}` : "";
  }

  /**
   * The answer with its video. Null if the CDN did not give that, and the edge must be asked again.
   * @template {Answer} Given
   * @param {Given} answer
   * @param {AbortSignal} signal
   * @param {(download: import('./routes.js').Download) => void} [onProgress]
   * @returns {Promise<Given | null>}
   */
  async complete(answer, signal, onProgress) {
    const url = answer.headers.get("Touchline-Video");
    if (!url) return answer;
    const got = await attempt(url, { signal }, 0, SILENCE_MS, onProgress).catch(() => null);
    signal.throwIfAborted();
    if (got?.status === 200) {
      this.#failedAt = -Infinity;
      return { ...answer, body: assemble(answer.body, got.body), download: got.download };
    }
    if (this.#hasFailed) await sleep(RETRY_MS, signal);
    this.#failedAt = performance.now();
    return null;
  }
}
