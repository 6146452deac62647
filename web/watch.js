// The watch page. Its link is watch.html#match=NAME&token=JWT: a fragment, so that no server's log sees it.

import { Session, join, play } from "./player.js";
import { Refusal } from "./routes.js";
import { chosen, fillPickers, sameChoices } from "./watch-choices.js";
import { Controls } from "./watch-controls.js";
import { byId, notify } from "./watch-dom.js";
import { ENDED, explain, readMatch, waitForMatch } from "./watch-match.js";
import { OverlayView } from "./watch-overlay.js";

/**
 * @typedef {import('./watch-match.js').Link} Link
 * @typedef {import('./watch-match.js').Match} Match
 *
 * @typedef {object} Saved What a reload carries over.
 * @property {ConstructorParameters<typeof Session>[0]} session
 * @property {import('./session.js').Choices} choices The last picked, confirmed or not.
 * @property {Match} match
 * @property {number[]} confirmed Segment numbers.
 */

const { Hls } = /** @type {{Hls: typeof import('hls.js').default}} */ (/** @type {unknown} */ (window));

/** Another link is another viewing. */
const STORAGE_KEY = `touchline${location.hash}`;

/**
 * A browser that blocks storage joins afresh on each load.
 * @template T
 * @param {(storage: Storage) => T} use
 */
function withStorage(use) {
  try {
    return use(sessionStorage);
  } catch {
    return null;
  }
}

class Viewing {
  #link;
  #match;
  #session;
  #confirmed;
  #view = new OverlayView();
  #shownSponsor = "";
  /** False once the service has refused the session. */
  #resumable = true;

  /**
   * @param {Link} link
   * @param {Match} match
   * @param {Session} session
   * @param {Saved | null} saved
   */
  constructor(link, match, session, saved) {
    this.#link = link;
    this.#match = match;
    this.#session = session;
    this.#confirmed = new Set(saved?.confirmed);
    this.#showDelivery();

    const video = /** @type {HTMLVideoElement} */ (byId("video"));
    const player = play({
      Hls,
      video,
      session,
      onSegment: (metadata) => this.#showSegment(metadata),
      onError: (error) => {
        controls.stop();
        this.#fail(error, saved !== null);
      },
    });
    const controls = new Controls(video, player.hls);
    session.onConnection = (connected) => (controls.connected = connected);

    byId("choices").removeAttribute("disabled");
    byId("choices").addEventListener("change", () => this.#sendChoices());
    byId("sponsor").addEventListener("focus", () => this.#refreshMatch());
    if (!sameChoices(chosen(), session.preferences)) this.#sendChoices();

    // A phone may discard a hidden page without another event.
    document.addEventListener("visibilitychange", () => {
      this.#save();
      if (document.hidden) session.flush();
    });
    addEventListener("pagehide", () => {
      this.#save();
      player.stop();
    });
    this.#save();
  }

  #save() {
    const saved = {
      session: this.#session,
      choices: chosen(),
      match: this.#match,
      confirmed: [...this.#confirmed],
    };
    withStorage((storage) =>
      this.#resumable ? storage.setItem(STORAGE_KEY, JSON.stringify(saved)) : storage.removeItem(STORAGE_KEY),
    );
  }

  #showDelivery() {
    const showCount = () => (byId("impressions").textContent = String(this.#confirmed.size));
    showCount();
    this.#session.onConfirmed = (segment) => {
      this.#confirmed.add(segment);
      showCount();
    };
    this.#session.onServer = ({ url, site, node }) => {
      byId("site").textContent = site ?? "–";
      byId("node").textContent = node ?? new URL(url).host;
    };
  }

  /** @param {import('./metadata.js').Metadata} metadata */
  #showSegment({ overlay, viewer: { preferences } }) {
    this.#view.show(overlay);
    byId("segment").textContent = `${overlay.segment}${overlay.plain ? " (plain)" : ""}`;
    if (preferences && sameChoices(preferences, chosen())) byId("change").textContent = "";
    const sponsor = overlay.sponsor ?? this.#shownSponsor;
    if (sponsor !== this.#shownSponsor && sponsor !== preferences?.sponsor) this.#refreshMatch(); // withdrawn
    this.#shownSponsor = sponsor;
  }

  /** Sponsors come and go during a match. */
  async #refreshMatch() {
    this.#match = await readMatch(this.#link).catch(() => this.#match);
    fillPickers(this.#match, chosen());
  }

  async #sendChoices() {
    byId("change").textContent = "Saving…";
    try {
      await this.#session.setPreferences(chosen());
      byId("change").textContent = "Saved. It shows once the buffered video has played.";
    } catch (error) {
      byId("change").textContent = `Not saved. ${explain(/** @type {Error} */ (error))}`;
      await this.#refreshMatch();
      fillPickers(this.#match, this.#session.preferences);
    }
  }

  /**
   * @param {Error} error
   * @param {boolean} resumed
   */
  async #fail(error, resumed) {
    this.#resumable = !(error instanceof Refusal);
    if (resumed && !this.#resumable) return location.reload(); // to join afresh
    await this.#refreshMatch();
    if (this.#match.ended) notify(ENDED);
    else if (error instanceof Refusal) notify(`This stream has been closed. ${error.message}`);
    else notify(`This match has no picture that this browser can play. (${error.message})`);
  }
}

async function watch() {
  const parameters = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const link = { match: parameters.match ?? "final", token: parameters.token?.trim() };
  byId("match").textContent = link.match;
  if (!link.token) throw new Error("This link has no token. Sign in, and open the link that you are given.");
  if (!Hls.isSupported()) throw new Error("This browser cannot play live video. Try a newer one.");

  /** @type {Saved | null} */
  const saved = withStorage((storage) => JSON.parse(storage.getItem(STORAGE_KEY) ?? "null"));
  // A session outlives the token that began it.
  const match = await waitForMatch(link).catch((error) => saved?.match ?? Promise.reject(error));
  const { home, away } = match.teams ?? {};
  if (home?.name && away?.name) byId("match").textContent = `${home.name} – ${away.name}`;
  if (match.ended) {
    if (saved) new Session(saved.session).leave(); // sends any receipts that were left
    throw new Error(ENDED);
  }

  fillPickers(match, saved?.choices ?? parameters);
  const onWait = (/** @type {number} */ seconds) =>
    notify(`Cannot join just now. Trying again in ${Math.ceil(seconds)} s.`);
  const session = saved
    ? new Session(saved.session)
    : await join({ edge: location.origin, ...link, choices: chosen(), onWait });
  return new Viewing(link, match, session, saved);
}

addEventListener("hashchange", () => location.reload());
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
watch().catch((error) => notify(explain(error)));
