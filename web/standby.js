// Holds a request at a viewer's first fallback, which answers it when the viewer's own machine goes silent.
// The hedge that follows finds that connection in the browser's pool, so it pays for no handshake, and a site
// that fails does not bring all its viewers' handshakes to its neighbours at once.
// tools/player/standby.h is the same in C++.

import { attempt } from "./routes.js";

/** Edges close a connection that has been idle for a minute. */
const WAIT_MS = 45000;
const SILENCE_MS = 5000;
const FAULT_SPREAD_MS = 6000;

/** Dispatches "end" when it stops watching, with an alarm or without. */
export class Standby extends EventTarget {
  /** The first fallback's URL. */
  url = "";

  #routes;
  #left;
  #watched = "";
  /** @type {"closed" | "held" | "idle" | "alarmed"} */
  #state = "closed";
  #request = new AbortController();
  /** A fallback that does not hold the request is asked no more often than one that does. */
  #askAgainAt = 0;
  #postponedUntil = 0;

  /**
   * @param {import('./routes.js').Routes} routes
   * @param {AbortSignal} left Aborted when the viewer leaves.
   */
  constructor(routes, left) {
    super();
    this.#routes = routes;
    this.#left = left;
    left.addEventListener("abort", () => this.#request.abort());
  }

  /** A request that watches the current machine is open, so no news is good news. */
  get watching() {
    return this.#state === "held" && this.#watched === this.#routes.current;
  }

  /** The fallback has said that the current machine is silent. */
  get alarmed() {
    return this.#state === "alarmed" && this.#watched === this.#routes.current;
  }

  clearAlarm() {
    if (this.#state === "alarmed") this.#state = "idle";
  }

  /** @param {string} url */
  isReadyAt(url) {
    return url === this.url && ["idle", "alarmed"].includes(this.#state);
  }

  /** @param {string} url A request there has had no answer, so any idle connection to it is gone. */
  lostAt(url) {
    if (this.isReadyAt(url)) this.#state = "closed";
  }

  /** @param {number} ms For this long, refresh() does nothing. */
  postpone(ms) {
    this.#postponedUntil = performance.now() + ms;
  }

  /**
   * A lost site's viewers all want new standbys, and so do those whose standbys it held. Its stock players
   * need their handshakes first.
   */
  #postponeAfterFault() {
    this.postpone(2000 + FAULT_SPREAD_MS * Math.random());
  }

  /** The same as refresh(), between two bursts, and some seconds after a failover. */
  refreshSoon() {
    const refresh = () => {
      if (this.#watched && this.#watched !== this.#routes.current) {
        this.#watched = "";
        this.#postponeAfterFault();
      }
      this.refresh();
    };
    setTimeout(refresh, 500 + 1000 * Math.random());
  }

  /**
   * Resolves once it is not watching, or after that long.
   * @param {number} ms
   */
  async ended(ms) {
    if (!this.watching) return;
    await new Promise((resolve) => {
      this.addEventListener("end", resolve, { once: true });
      setTimeout(resolve, ms);
    });
  }

  /** Has the first fallback watch the current machine, unless it is doing so. */
  refresh() {
    const { current } = this.#routes;
    const [url] = this.#routes.fallbacks(current);
    if (!url || this.alarmed || this.#left.aborted || performance.now() < this.#postponedUntil) return;
    const unchanged = url === this.url && current === this.#watched;
    if (unchanged && (this.watching || performance.now() < this.#askAgainAt)) return;
    // Each answer from the viewer's own machine brings another try.
    if (!this.isReadyAt(url) && !this.#routes.budget.spend("optional", url)) return;
    this.url = url;
    this.#watched = current;
    this.#hold();
  }

  async #hold() {
    this.#request.abort();
    const { signal } = (this.#request = new AbortController());
    this.#askAgainAt = performance.now() + WAIT_MS - SILENCE_MS;
    this.#state = "held";
    const target = `${this.url}/standby?wait=${WAIT_MS}&from=${new URL(this.#watched).host}&fallbacks=1`;
    const answer = await attempt(target, { signal }, WAIT_MS, SILENCE_MS).catch(() => null);
    if (signal.aborted) return;
    if (!answer) {
      this.#state = "closed";
      this.#routes.markFailed(this.url);
      this.#postponeAfterFault();
    } else if (answer.headers.has("Touchline-Silent")) {
      this.#state = "alarmed";
      this.#askAgainAt = 0;
    } else {
      this.#state = "idle";
      const fallbacks = answer.headers.get("Touchline-Fallbacks");
      const better = answer.headers.get("Touchline-Standby-At");
      if (fallbacks) {
        this.#routes.add(fallbacks.split(", "));
        this.#askAgainAt = 0;
      }
      if (better) this.#routes.prefer(better);
      this.refresh();
    }
    if (!this.watching) this.dispatchEvent(new Event("end"));
  }
}
