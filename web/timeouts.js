// How long a player asks an edge to hold a request, and when silence becomes suspicious. Both are learnt from
// this viewer's own answers. All times are performance.now(), so no wall clock matters, here or at the edge.
// tools/player/timeouts.h is the same in C++, and docs/players.md gives the rules.

export const SEGMENT_MS = 2000;
const MIN_POLL_MS = 200;
/** The longest `wait` for a segment that is overdue, and so the longest gap in a stream that is. */
export const MAX_POLL_MS = 1000;
const MAX_DRIFT_MS = 100;
const MAX_GRACE_MS = 8000;
/** What a new connection may add to an answer, and what a lost packet may add to a body. */
export const CONNECT_MS = 250;
/** An edge that is only slow has sent plain video by this long after a segment was due. */
export const PLAIN_DEADLINE_MS = 1400;

/** An upper bound on a varying delay, as TCP keeps one for its round trip (RFC 6298). */
class DelayEstimator {
  /** @type {number | null} */
  #meanMs = null;
  #deviationMs = 0;
  #minSlackMs;

  /**
   * @param {number} initialMs The bound before the first sample.
   * @param {number} minSlackMs
   */
  constructor(initialMs, minSlackMs) {
    this.boundMs = initialMs;
    this.#minSlackMs = minSlackMs;
  }

  /** @param {number} delayMs */
  sample(delayMs) {
    if (this.#meanMs === null) {
      this.#meanMs = delayMs;
      this.#deviationMs = delayMs / 2;
    } else {
      this.#deviationMs += (Math.abs(delayMs - this.#meanMs) - this.#deviationMs) / 4;
      this.#meanMs += (delayMs - this.#meanMs) / 8;
    }
    this.boundMs = this.#meanMs + Math.max(this.#minSlackMs, 4 * this.#deviationMs);
  }
}

/**
 * @typedef {object} Plan
 * @property {number} waitMs The request's `wait`.
 * @property {number} expectedAt When its answer should come.
 * @property {number} [overdueMs] How much of the time until the deadline earlier requests have used.
 */

export class Timeouts {
  /** Of a segment, past the time that it was due. */
  #lateness = new DelayEstimator(300, 80);
  /** Of an answer, past the end of its `wait`. */
  #overrun = new DelayEstimator(500, 50);
  #roundTripMs = Infinity;
  /** Until the phase is known, the latest time at which the next segment should appear. */
  #dueAt = 0;
  /**
   * What is known of when segments come. An age shows when the base does, but not how long this viewer's
   * composite takes after that.
   * @type {"unknown" | "fromAge" | "known"}
   */
  #phase = "unknown";

  /** How long after the end of `wait` the viewer's own machine may still be silent. */
  get graceMs() {
    return Math.min(this.#overrun.boundMs, MAX_GRACE_MS);
  }

  get #marginMs() {
    return Math.min(this.#lateness.boundMs, MAX_POLL_MS);
  }

  /**
   * For a request for the next segment.
   * @param {number} now
   * @param {boolean} polled It has had a 204.
   * @returns {Plan}
   */
  planLive(now, polled) {
    // Only a 204 shows the round trip, and on a steady stream none would ever come.
    if (this.#phase !== "unknown" && this.#roundTripMs === Infinity && !polled)
      return { waitMs: 0, expectedAt: now };
    if (this.#phase !== "unknown" && now < this.#dueAt) {
      return { waitMs: Math.round(this.#dueAt + this.#marginMs - now), expectedAt: this.#dueAt };
    }
    const overdueMs = this.#dueAt === 0 ? 0 : Math.round(now - this.#dueAt);
    const waitMs = Math.max(this.planNow(now).waitMs, Math.min(overdueMs, MAX_POLL_MS));
    if (this.#phase === "unknown" || overdueMs >= PLAIN_DEADLINE_MS) return { waitMs, expectedAt: now };
    // A 204 or an error does not put the deadline off, so this request must show silence by then.
    const leftMs = Math.max(PLAIN_DEADLINE_MS - overdueMs, MIN_POLL_MS);
    return { waitMs: Math.min(waitMs, leftMs), expectedAt: now, overdueMs };
  }

  /**
   * For a request for something that exists.
   * @param {number} now
   * @returns {Plan}
   */
  planNow(now) {
    return { waitMs: Math.round(Math.max(MIN_POLL_MS, this.#marginMs)), expectedAt: now };
  }

  /**
   * The viewer's own machine began an answer on a connection that was already open.
   * @param {number} overrunMs Past the end of its `wait`; negative if before.
   * @param {boolean} waitRanOut
   */
  answered(overrunMs, waitRanOut) {
    if (waitRanOut) this.#roundTripMs = Math.min(this.#roundTripMs, Math.max(overrunMs, 0));
    if (this.#roundTripMs < Infinity) this.#overrun.sample(Math.max(overrunMs, this.#roundTripMs));
  }

  /**
   * The next segment began to arrive, or its stream ended.
   * @param {number} at
   * @param {{firstSentAt: number, polled: boolean, failedOver: boolean, ageMs: number}} request `polled`: it
   *   had a 204 first, or was streamed. `ageMs`: the answer's Touchline-Age, or Infinity.
   */
  delivered(at, { firstSentAt, polled, failedOver, ageMs }) {
    const lateMs = at - this.#dueAt;
    if (this.#phase !== "known" && ageMs < SEGMENT_MS) {
      this.#phase = "fromAge";
      this.#dueAt = at - ageMs;
    } else if (this.#phase !== "known" || lateMs < -SEGMENT_MS / 2 || (polled && lateMs > SEGMENT_MS)) {
      // Otherwise only a segment that was waited for shows when segments appear.
      const waitedFor = polled || (this.#phase === "fromAge" && firstSentAt < this.#dueAt);
      this.#phase = waitedFor && !failedOver ? "known" : "unknown";
      this.#dueAt = at;
    } else if (!failedOver && firstSentAt < this.#dueAt) {
      this.#lateness.sample(Math.max(polled ? Math.min(lateMs, 2 * this.#marginMs) : lateMs, 0));
      this.#dueAt += lateMs < 0 ? lateMs : Math.min(lateMs / 4, MAX_DRIFT_MS);
    }
    this.#dueAt += SEGMENT_MS;
  }
}
