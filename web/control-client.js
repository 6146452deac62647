// The operator's routes, requested from the node that served the page, or from an origin once that one fails.

/**
 * @typedef {object} Figures
 * @property {"ok" | "plain" | "slow" | "full" | "degraded" | "draining" | "down" | "unknown"} state
 * @property {"compositing" | "processor" | "network" | null} short_of
 * @property {number} machines
 * @property {number} machines_up
 * @property {number} viewers
 * @property {number} capacity
 * @property {number} limit Where joins stop: the capacity, or fewer while something is short.
 * @property {number | null} delay_ms
 * @property {number | null} wait_p50_ms
 * @property {number | null} wait_p99_ms
 * @property {number} segments_per_s
 * @property {number} plain_share
 * @property {number} joins_per_s
 * @property {number} refused_per_s
 * @property {number | null} feed_lag_ms
 */
/**
 * @typedef {object} SiteDetails
 * @property {string} name
 * @property {number} x
 * @property {number} y
 * @property {string[]} silent
 * @property {{name: string, problem: string}[]} [unhealthy]
 * @property {{name: string, problem: string}[]} [slow]
 * @property {{name: string, shards: number, viewers: number | null, silent?: true}[]} [draining]
 * @property {string[]} drained Safe to stop.
 * @property {Record<string, number>} guests
 */
/** @typedef {Figures & SiteDetails} Site */
/** @typedef {{name: string, url: string, state: "ok" | "unhealthy" | "down" | "unknown", problem?: string}} Origin */
/**
 * @typedef {object} Match
 * @property {string} name
 * @property {number} segments
 * @property {boolean} ended
 * @property {"waiting" | "live" | "lagging" | "stalled" | "ended"} state
 * @property {number} [viewers]
 * @property {number} [plain_share]
 * @property {number} [slow_share]
 * @property {number} [stalls_per_s]
 * @property {number} [newest_age_ms]
 * @property {number} [lag_ms]
 * @property {number} [events_age_ms]
 * @property {number} [silent_suppliers]
 * @property {number} [discontinuities]
 * @property {string[]} [empty_tracks]
 * @property {string[]} [left_out]
 * @property {string[]} [goes_without]
 */
/**
 * @typedef {object} Status
 * @property {number} time
 * @property {string} seen_by
 * @property {Figures} network
 * @property {Site[]} sites
 * @property {Origin[]} origins
 * @property {{name: string, state: "ok" | "down" | "unknown"}[]} [etcd]
 * @property {string[]} [problems] Those of the whole network.
 * @property {Match[]} matches
 * @property {{match: string, shard: number | null, impressions: number}[]} lost
 */
/** @typedef {{total: number, sponsors: Record<string, number>}} Counts */
/** @typedef {Counts & {delivered?: Counts | null, complete_as_of: number, final?: boolean}} Totals */

const TIMEOUT_MS = 5000;
/** A node that has not answered by then may be frozen, so the next is asked as well. */
const PATIENCE_MS = 1000;

export class WrongToken extends Error {}

export class OperatorClient {
  #token;
  #nodes = [location.origin];

  /** @param {string} token */
  constructor(token) {
    this.#token = token;
  }

  /**
   * Fails only once every known node has. `ageMs` is for how long an edge had already held that status.
   * @returns {Promise<{status: Status, ageMs: number}>}
   */
  async status() {
    const asked = [];
    for (const node of this.#nodes) {
      const request = this.#get("/v1/status", node).then((answer) => ({ ...answer, node }));
      asked.push(request);
      const patience = new Promise((resume) => setTimeout(resume, PATIENCE_MS));
      if (await Promise.race([Promise.any(asked), request, patience]).catch(() => null)) break;
    }
    /** @type {{body: Status, headers: Headers, node: string}} */
    const {
      body: status,
      headers,
      node,
    } = await Promise.any(asked).catch((/** @type {AggregateError} */ { errors }) => {
      throw errors.find((error) => error instanceof WrongToken) ?? errors[0];
    });
    this.#nodes = [...new Set([node, ...this.#nodes, ...status.origins.map((origin) => origin.url)])];
    return { status, ageMs: Number(headers.get("Touchline-Age")) };
  }

  /**
   * @param {string} match
   * @returns {Promise<Totals>}
   */
  async totals(match) {
    return (await this.#get(`/v1/matches/${encodeURIComponent(match)}/impressions`)).body;
  }

  /** @param {string} path */
  async #get(path, node = this.#nodes[0]) {
    const response = await fetch(node + path, {
      headers: { Authorization: `Bearer ${this.#token}` },
      cache: "no-store",
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    if (response.status === 401) throw new WrongToken();
    const body = await response.json();
    if (!response.ok) throw new Error(body.detail);
    return { body, headers: response.headers };
  }
}
