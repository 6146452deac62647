// Keeps an idle connection to a viewer's first fallback in the browser's pool. A hedge sent on it pays for no
// handshake, and a site that fails does not bring all its viewers' handshakes to its neighbours at once. It is
// kept only over HTTPS: plain HTTP would save one round trip for the same cost. tools/player/standby.h is the
// same in C++.

import { attempt } from "./routes.js";

/** Edges close a connection that has been idle for a minute. */
const KEEPALIVE_MS = 45000;
const SILENCE_MS = 5000;

export class Standby {
  #routes;
  #url = "";
  #refreshedAt = 0;
  #ready = false;

  /** @param {import('./routes.js').Routes} routes */
  constructor(routes) {
    this.#routes = routes;
  }

  /** Soon, between two bursts, opens the connection or keeps it alive, if either is needed. */
  segmentDelivered() {
    if (this.#routes.current.startsWith("https:"))
      setTimeout(() => this.#refresh(), 500 + 1000 * Math.random());
  }

  /** @param {string} url */
  isReadyAt(url) {
    return this.#ready && url === this.#url;
  }

  async #refresh() {
    const [url] = this.#routes.fallbacks(this.#routes.current);
    if (!url || (url === this.#url && performance.now() - this.#refreshedAt < KEEPALIVE_MS)) return;
    this.#url = url;
    this.#ready = false;
    this.#refreshedAt = performance.now();
    const target = url.replace(/\/v1\/s\/.*/, "/v1/standby");
    this.#ready = (await attempt(target, {}, 0, SILENCE_MS).catch(() => null)) !== null;
    if (!this.#ready) this.#routes.markFailed(url);
  }
}
