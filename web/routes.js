// A session's URLs, and the rules for moving among them. A request goes to the first. On an error, or on
// silence for 500 ms past its `wait`, the same request goes to the next; a redirect is followed and kept.

/**
 * @typedef {object} Answer
 * @property {number} status
 * @property {Headers} headers
 * @property {Uint8Array<ArrayBuffer>} body
 * @property {number} tookMs Of the attempt that was answered.
 *
 * @typedef {object} Question
 * @property {string} path Under the session's URL, with its query.
 * @property {number} [waitMs] How long a live node may stay silent over it.
 * @property {RequestInit} [init]
 */

const SILENCE_MS = 500;
const LONGEST_SILENCE_MS = 8000;
const FIRST_BACKOFF_MS = 200;
const LONGEST_BACKOFF_MS = 3000;
const MOST_URLS = 8;

/** An answer that asking again, here or elsewhere, would not change. */
export class Refusal extends Error {
  /** @param {Answer} answer */
  constructor(answer) {
    const isProblem = answer.headers.get("Content-Type")?.includes("json");
    super(isProblem ? jsonOf(answer).detail : `the service answered ${answer.status}`);
    this.status = answer.status;
  }
}

/** @param {Answer} answer */
export const textOf = (answer) => new TextDecoder().decode(answer.body);
/** @param {Answer} answer */
export const jsonOf = (answer) => JSON.parse(textOf(answer));

/**
 * @param {number} ms
 * @param {AbortSignal} [signal]
 */
export async function sleep(ms, signal) {
  await new Promise((resolve) => setTimeout(resolve, ms));
  signal?.throwIfAborted();
}

/**
 * One request. It fails if nothing comes for `silenceMs`, beyond `waitMs` at first, however long the body is.
 * @param {string} url
 * @param {RequestInit} init
 * @param {number} waitMs
 * @param {number} silenceMs
 * @returns {Promise<Answer & {url: string}>}
 */
export async function attempt(url, init, waitMs, silenceMs) {
  const silence = new AbortController();
  const signal = AbortSignal.any(init.signal ? [init.signal, silence.signal] : [silence.signal]);
  const started = performance.now();
  let timer = setTimeout(() => silence.abort(), waitMs + silenceMs);
  try {
    const response = await fetch(url, { ...init, signal, cache: "no-store" });
    const tookMs = performance.now() - started;
    const reader = response.body?.getReader();
    const chunks = [];
    for (;;) {
      clearTimeout(timer);
      timer = setTimeout(() => silence.abort(), silenceMs);
      const chunk = (await reader?.read())?.value;
      if (!chunk) break;
      chunks.push(chunk);
    }
    const body = new Uint8Array(await new Blob(chunks).arrayBuffer());
    return { status: response.status, headers: response.headers, body, tookMs, url: response.url };
  } finally {
    clearTimeout(timer);
  }
}

export class Routes {
  #urls;
  #path;

  /** @param {string[]} urls As a join gave them. */
  constructor(urls) {
    this.#urls = [...urls];
    this.#path = new URL(urls[0]).pathname.replace(/.*(?=\/v1\/s\/)/, "");
  }

  get current() {
    return this.#urls[0];
  }

  /**
   * Asks until some node gives an answer that is not its own failure. It never gives up.
   * @param {(failures: number) => Question} question Called afresh for each attempt.
   * @param {AbortSignal} signal
   * @param {(answer: Answer) => boolean} [usable] False for a 200 that shows its node to be behind.
   * @returns {Promise<Answer>}
   */
  async ask(question, signal, usable = () => true) {
    for (let failures = 0; ; failures++) {
      const rounds = Math.floor(failures / this.#urls.length);
      if (failures > 0 && failures % this.#urls.length === 0) {
        const backoffMs = Math.min(FIRST_BACKOFF_MS * 2 ** (rounds - 1), LONGEST_BACKOFF_MS);
        await sleep(backoffMs * (0.5 + Math.random()), signal);
      }
      // If every node seems silent, it is more likely that the viewer's own link is slow.
      const silenceMs = Math.min(SILENCE_MS * 2 ** rounds, LONGEST_SILENCE_MS);
      const base = this.current;
      const { path, waitMs = 0, init } = question(failures);
      const answer = await attempt(base + path, { ...init, signal }, waitMs, silenceMs).catch(() => null);
      signal.throwIfAborted();
      if (answer && answer.status < 500 && ![404, 408, 429].includes(answer.status) && usable(answer)) {
        this.#follow(base, answer.url);
        return answer;
      }
      this.#demote(base);
    }
  }

  /** @param {string} url */
  #demote(url) {
    this.#urls = [...this.#urls.filter((other) => other !== url), url];
  }

  /**
   * @param {string} asked
   * @param {string} answeredAt
   */
  #follow(asked, answeredAt) {
    const pathAt = answeredAt.indexOf(this.#path);
    const moved = answeredAt.slice(0, pathAt) + this.#path;
    if (pathAt >= 0 && moved !== new URL(asked).href) {
      this.#demote(asked);
      this.#urls = [...new Set([moved, ...this.#urls])].slice(0, MOST_URLS);
    }
  }
}
