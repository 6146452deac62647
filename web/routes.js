// A session's URLs: which one serves the viewer, and in what order the others are tried. Writes go to one
// URL at a time from here; hedging.js does the reading. Both pay for their repeats from one budget.

/**
 * @typedef {object} Download A body, as far as it has come.
 * @property {Headers} headers
 * @property {Uint8Array<ArrayBuffer>[]} pieces
 * @property {number[]} gapsMs Before each piece.
 *
 * @typedef {object} Answer
 * @property {number} status
 * @property {Headers} headers
 * @property {Uint8Array<ArrayBuffer>} body
 * @property {number} beganAt When its head arrived, by performance.now().
 * @property {Download} download
 * @property {string} url After any redirects.
 *
 * @typedef {object} Question
 * @property {string} path Under the session's URL, with its query.
 * @property {number} [waitMs] How long a live node may stay silent over it.
 * @property {RequestInit} [init]
 *
 * @typedef {"optional" | "essential"} Need What is optional leaves the reserve.
 */

const SILENCE_MS = 500;
const MAX_SILENCE_MS = 8000;
const TOKENS = 6;
/** The tokens that the loss of two sites would take. */
export const RESERVE = 3;
const REFILL_MS = 8000;
/** A session's tracks meet a fault together, so one token takes them all to a URL for this long. */
const SHARED_MS = 1000;
const FIRST_PAUSE_MS = 1000;
const MAX_PAUSE_MS = 4000;
/** How long a URL that failed, and the others of its site, stay at the end of the order. */
const AVOID_MS = 30000;
const MAX_URLS = 8;

/** An answer that asking again, here or elsewhere, would not change. */
export class Refusal extends Error {
  /** @param {Answer} answer */
  constructor(answer) {
    super(problemOf(answer)?.detail ?? `the service answered ${answer.status}`);
    this.status = answer.status;
    /** False if something on the way has answered, such as a proxy. */
    this.byService = problemOf(answer) !== null;
    /** The match may not be shown in the viewer's country, and `message` says so. */
    this.blackout = problemOf(answer)?.blackout === true;
  }
}

/** @param {Answer} answer */
export const textOf = (answer) => new TextDecoder().decode(answer.body);
/** @param {Answer} answer */
export const jsonOf = (answer) => JSON.parse(textOf(answer));
/**
 * Null for an error that is not the service's own, such as a proxy's page.
 * @param {Answer} answer
 */
export const problemOf = (answer) =>
  answer.headers.get("Content-Type")?.startsWith("application/problem+json") ? jsonOf(answer) : null;

/**
 * Whether another node might do better.
 * @param {Answer} answer
 */
export const isFailure = ({ status }) => status >= 500 || [404, 408, 429].includes(status);

/**
 * @param {number} ms
 * @param {AbortSignal} [signal]
 */
export async function sleep(ms, signal) {
  await new Promise((resolve) => setTimeout(resolve, ms));
  signal?.throwIfAborted();
}

/**
 * There is no pause while two lost sites could explain the failures. After that it doubles, with jitter, so
 * that a short outage of the viewer's own line does not take every token.
 * @param {number} failures In a row.
 * @param {AbortSignal} signal
 */
export async function pauseAfter(failures, signal) {
  if (failures <= RESERVE) return;
  const pauseMs = Math.min(FIRST_PAUSE_MS * 2 ** (failures - RESERVE - 1), MAX_PAUSE_MS);
  await sleep(pauseMs * (1 - Math.random() / 2), signal);
}

/**
 * What one viewer may add to an edge's work when things go wrong. A dial, a hedge and a repeated write each
 * take a token. Only the clock gives tokens back, so a success between two failures earns nothing.
 * tools/player/retry_budget.h is the same in C++.
 */
export class RetryBudget {
  /** Each viewer's tokens come at moments of its own, so those whom a fault hit together do not retry together. */
  #firstTickAt = performance.now() - Math.random() * REFILL_MS;
  #fullAtTick = 0;
  /** @type {Map<string, number>} By URL. */
  #paidAt = new Map();

  /**
   * Until there is a token for that, or 0.
   * @param {Need} need
   * @param {string} url
   */
  waitMs(need, url) {
    if (this.#isPaid(url)) return 0;
    const usable = need === "essential" ? TOKENS : TOKENS - RESERVE;
    return Math.max(this.#firstTickAt + (this.#fullAtTick - usable + 1) * REFILL_MS - performance.now(), 0);
  }

  /**
   * Takes a token if there is one for that.
   * @param {Need} need
   * @param {string} url
   */
  spend(need, url) {
    if (this.#isPaid(url)) return true;
    if (this.waitMs(need, url) > 0) return false;
    const tick = Math.floor((performance.now() - this.#firstTickAt) / REFILL_MS);
    this.#fullAtTick = Math.max(this.#fullAtTick, tick) + 1;
    this.share(url);
    return true;
  }

  /**
   * Waits for a token, and takes it.
   * @param {Need} need
   * @param {() => string} url It may change meanwhile. "" if no other request may share the token.
   * @param {AbortSignal} signal
   */
  async take(need, url, signal) {
    while (!this.spend(need, url())) await sleep(Math.min(this.waitMs(need, url()), SHARED_MS / 2), signal);
  }

  /** @param {string} url The session's other requests may follow one that has gone there. */
  share(url) {
    if (url) this.#paidAt.set(url, performance.now());
  }

  /**
   * A request has failed, so the next one there needs a token of its own.
   * @param {string} url
   * @param {number} sentAt
   */
  failed(url, sentAt) {
    if ((this.#paidAt.get(url) ?? Infinity) <= sentAt) this.#paidAt.delete(url);
  }

  /** @param {string} url */
  #isPaid(url) {
    return performance.now() - (this.#paidAt.get(url) ?? -Infinity) < SHARED_MS;
  }
}

/** @param {Uint8Array<ArrayBuffer>[]} pieces */
export function concatenate(pieces) {
  const whole = new Uint8Array(pieces.reduce((sum, { length }) => sum + length, 0));
  let at = 0;
  for (const piece of pieces) {
    whole.set(piece, at);
    at += piece.length;
  }
  return whole;
}

/**
 * One request. It fails if nothing comes for `silenceMs`, beyond `waitMs` at first, however long the body is.
 * @param {string} url
 * @param {RequestInit} init
 * @param {number} waitMs
 * @param {number} silenceMs
 * @param {(download: Download) => void} [onProgress] Runs as each piece of a 200 arrives.
 * @returns {Promise<Answer>}
 */
export async function attempt(url, init, waitMs, silenceMs, onProgress) {
  const silence = new AbortController();
  const signal = AbortSignal.any(init.signal ? [init.signal, silence.signal] : [silence.signal]);
  let timer = setTimeout(() => silence.abort(), waitMs + silenceMs);
  try {
    const response = await fetch(url, { ...init, signal, cache: "no-store" });
    const beganAt = performance.now();
    const reader = response.body?.getReader();
    /** @type {Download} */
    const download = { headers: response.headers, pieces: [], gapsMs: [] };
    for (let lastAt = beganAt; ; lastAt = performance.now()) {
      clearTimeout(timer);
      timer = setTimeout(() => silence.abort(), silenceMs);
      if (response.status === 200) onProgress?.(download);
      const chunk = (await reader?.read())?.value;
      if (!chunk) break;
      download.pieces.push(chunk);
      download.gapsMs.push(performance.now() - lastAt);
    }
    const body = concatenate(download.pieces);
    return { status: response.status, headers: response.headers, body, beganAt, download, url: response.url };
  } finally {
    clearTimeout(timer);
  }
}

/** @type {(a: string, b: string) => boolean} A browser drops a default port, and lowers a host's case. */
const sameUrl = (a, b) => new URL(a).href === new URL(b).href;

export class Routes {
  #urls;
  #path;
  /** @type {Map<string, string>} By URL, where the service has said. */
  #sites = new Map();
  /** @type {Map<string, number>} */
  #failedAt = new Map();
  budget = new RetryBudget();

  /**
   * @param {string[]} urls As a join gave them.
   * @param {string[]} sites The site of each, if the join gave those too.
   */
  constructor(urls, sites = []) {
    this.#urls = [...urls];
    this.#path = new URL(urls[0]).pathname.replace(/.*(?=\/v1\/s\/)/, "");
    /** The URL that serves the viewer. */
    this.current = urls[0];
    sites.forEach((site, index) => this.#sites.set(urls[index], site));
  }

  /** The arguments that would make the same again. */
  toJSON() {
    const urls = this.inOrder().slice(0, MAX_URLS);
    return { urls, sites: urls.map((url) => this.#sites.get(url) ?? url) };
  }

  get count() {
    return this.#urls.length;
  }

  /** The current URL, and then its fallbacks. */
  inOrder() {
    return [this.current, ...this.fallbacks(this.current)];
  }

  /**
   * Puts URLs that are in service first, if any of them is new.
   * @param {string[]} urls
   */
  learn(urls) {
    const known = (/** @type {string} */ url) => this.#urls.find((each) => sameUrl(each, url));
    if (urls.every(known)) return;
    const merged = new Set([...urls.map((url) => known(url) ?? url), this.current, ...this.#urls]);
    this.#urls = [...merged].slice(0, MAX_URLS);
  }

  /**
   * Those that are new come last. Gives the session's URL at each.
   * @param {string[]} entries Each is an edge's URL, a space and its site, as in Touchline-Fallbacks.
   */
  add(entries) {
    const named = entries.slice(0, MAX_URLS - 1).flatMap((entry) => {
      const [edge, site] = entry.split(" ");
      if (!/^https?:\/\/[\w[]/.test(edge)) return [];
      const url = this.#urls.find((each) => sameUrl(each, edge + this.#path)) ?? edge + this.#path;
      if (!this.#urls.includes(url)) this.#urls.push(url);
      if (site) this.#sites.set(url, site);
      return [url];
    });
    // The last are those that have failed.
    const others = this.#urls.filter((url) => url !== this.current && !named.includes(url));
    const dropped = others.reverse().slice(0, Math.max(this.#urls.length - MAX_URLS, 0));
    this.#urls = this.#urls.filter((url) => !dropped.includes(url));
    return named;
  }

  /** @param {string} entry As for add(). It then comes first. */
  prefer(entry) {
    this.#urls = [...new Set([...this.add([entry]), ...this.#urls])];
  }

  /**
   * The other URLs, in the order to try. Those that may share a fault with this one, or with one that
   * failed lately, come last.
   * @param {string} url
   */
  fallbacks(url) {
    const now = performance.now();
    for (const [failed, at] of this.#failedAt) if (now - at > AVOID_MS) this.#failedAt.delete(failed);
    const suspects = new Set([url, ...this.#failedAt.keys()].map((each) => this.#sites.get(each) ?? each));
    const rank = (/** @type {string} */ other) =>
      this.#failedAt.get(other) ?? (suspects.has(this.#sites.get(other) ?? other) ? 0 : -1);
    return this.#urls.filter((other) => other !== url).sort((a, b) => rank(a) - rank(b));
  }

  /** @param {string} url */
  markFailed(url) {
    this.#failedAt.set(url, performance.now());
    // Or every standby would be given up for it as soon as the failure was forgotten.
    this.#urls.sort((a, b) => Number(a === url) - Number(b === url));
  }

  /** @param {string} url */
  failOver(url) {
    this.markFailed(url);
    if (url === this.current) this.current = this.fallbacks(url)[0] ?? url;
  }

  /**
   * The viewer stays wherever this answer came from.
   * @param {string} url Where the request was sent.
   * @param {Answer} answer
   */
  servedBy(url, answer) {
    const pathAt = answer.url.indexOf(this.#path);
    const final = answer.url.slice(0, pathAt) + this.#path;
    const served = pathAt >= 0 ? final : url;
    this.current = this.#urls.find((each) => sameUrl(each, served)) ?? served;
    this.learn([this.current]);
    this.#failedAt.delete(this.current);
    const site = answer.headers.get("Touchline-Site");
    if (site) this.#sites.set(this.current, site);
  }

  /**
   * Sends a write to one URL after another, until some node gives an answer that is not its own failure. It
   * never gives up, and never moves the viewer.
   * @param {(conflict: boolean) => Question} question Called afresh for each attempt, and told if the last got 409.
   * @param {AbortSignal} signal
   * @param {Need} need Of each repeat.
   * @returns {Promise<Answer>}
   */
  async ask(question, signal, need) {
    let viewerAt = this.current;
    let untried = this.inOrder();
    const next = () => {
      // A viewer who has moved has found a machine that works.
      if (untried.length === 0 || viewerAt !== this.current) untried = this.inOrder();
      viewerAt = this.current;
      return untried[0];
    };
    let conflict = false;
    for (let failures = 0; ; failures++) {
      // If every node seems silent, it is more likely that the viewer's own link is slow.
      const rounds = Math.floor(failures / Math.min(this.count, RESERVE));
      const silenceMs = Math.min(SILENCE_MS * 2 ** rounds, MAX_SILENCE_MS);
      const { path, waitMs = 0, init } = question(conflict);
      const url = next();
      untried.shift();
      const sentAt = performance.now();
      const answer = await attempt(url + path, { ...init, signal }, waitMs, silenceMs).catch(() => null);
      signal.throwIfAborted();
      conflict = answer?.status === 409;
      if (answer && !isFailure(answer) && !conflict) return answer;
      this.budget.failed(url, sentAt);
      await pauseAfter(failures + 1, signal);
      await this.budget.take(need, init?.method ? () => "" : next, signal); // a write has a token to itself
    }
  }
}
