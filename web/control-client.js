// The operator's routes, asked of the node that served the page, or of an origin once that one fails.

/**
 * @typedef {object} Figures
 * @property {"ok" | "full" | "degraded" | "draining" | "down"} state
 * @property {number} machines
 * @property {number} machines_up
 * @property {number} viewers
 * @property {number} capacity
 * @property {number | null} wait_p50_ms
 * @property {number | null} wait_p99_ms
 * @property {number} segments_per_s
 * @property {number} plain_share
 * @property {number} joins_per_s
 * @property {number} refused_per_s
 * @property {number | null} feed_lag_ms
 */
/** @typedef {Figures & {name: string, x: number, y: number, silent: string[], guests: Record<string, number>}} Site */
/**
 * @typedef {object} Status
 * @property {number} time
 * @property {string} seen_by
 * @property {Figures} network
 * @property {Site[]} sites
 * @property {{name: string, url: string}[]} origins
 * @property {{name: string, segments: number, ended: boolean}[]} matches
 */
/** @typedef {{total: number, sponsors: Record<string, number>, complete_as_of: number, final?: boolean}} Totals */

const TIMEOUT_MS = 5000;

export class WrongToken extends Error {}

export class OperatorClient {
  #token;
  #nodes = [location.origin];

  /** @param {string} token */
  constructor(token) {
    this.#token = token;
  }

  /** @returns {Promise<Status>} */
  async status() {
    try {
      /** @type {Status} */
      const status = await this.#get("/v1/status");
      this.#nodes = [...new Set([...this.#nodes, ...status.origins.map((origin) => origin.url)])];
      return status;
    } catch (error) {
      this.#nodes.push(...this.#nodes.splice(0, 1));
      throw error;
    }
  }

  /**
   * @param {string} match
   * @returns {Promise<Totals>}
   */
  totals(match) {
    return this.#get(`/v1/matches/${encodeURIComponent(match)}/impressions`);
  }

  /** @param {string} path */
  async #get(path) {
    const response = await fetch(this.#nodes[0] + path, {
      headers: { Authorization: `Bearer ${this.#token}` },
      cache: "no-store",
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    if (response.status === 401) throw new WrongToken();
    const body = await response.json();
    if (!response.ok) throw new Error(body.detail);
    return body;
  }
}
