// The watch page. Its link is watch.html#match=NAME&token=JWT: a fragment, so that no server's log sees it.

import { Session, join, play } from "./player.js";
import { Refusal, sleep } from "./routes.js";
import { chosen, fillPickers, sameChoices, withSponsorsOf } from "./watch-choices.js";
import { Controls } from "./watch-controls.js";
import { byId, element, notify } from "./watch-dom.js";
import { ENDED, explain, explainUnsaved, readMatch, waitForMatch } from "./watch-match.js";
import { OverlayView, showScore } from "./watch-overlay.js";
import { SeekBar } from "./watch-timeline.js";

/**
 * @typedef {import('./watch-match.js').Link} Link
 * @typedef {import('./watch-match.js').Match} Match
 *
 * @typedef {object} Saved What a reload carries over.
 * @property {import('./session.js').Choices} choices The last picked, confirmed or not.
 * @property {boolean} [unsaved] They have not been confirmed.
 * @property {ConstructorParameters<typeof Session>[0]} [session] None, if the page is to join afresh.
 * @property {Match} [match]
 * @property {boolean} [subtitlesDeclined]
 * @property {import('./metadata.js').Overlay} [result] The last overlay, if the match was watched to its end.
 * @property {number} [from] The segment from which a new session is to play the replay.
 * @property {string} [closed] Why the service has refused the session, if it has.
 */

const { Hls } = /** @type {{Hls: typeof import('hls.js').default}} */ (/** @type {unknown} */ (window));

const SAVED = "Saved. It shows in a few seconds.";
const NO_SPONSOR = "Your choices will show again once the match has a sponsor that your membership allows.";

const BLACKOUT_RETRY_MS = 15000;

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

/** @param {Saved} saved */
const save = (saved) => withStorage((storage) => storage.setItem(STORAGE_KEY, JSON.stringify(saved)));

/**
 * @param {import('./session.js').Choices} choices
 * @param {number} [from]
 */
function joinAfresh(choices, from) {
  save({ choices, from });
  location.reload();
}

/**
 * A join may end another of the member's sessions, or undo a revocation, so only the viewer may ask for one.
 * Browsers reload pages by themselves.
 * @param {string} cause
 * @param {() => void} onClick
 */
function offerToJoin(cause, onClick) {
  const button = Object.assign(element("button", "", "Watch here"), { type: "button", onclick: onClick });
  notify(`This stream has been closed. ${cause}`, button);
}

/** @param {{teams?: import('./metadata.js').Teams}} described */
function showTeams({ teams: { home, away } = {} }) {
  if (home?.name && away?.name) byId("match").textContent = `${home.name} – ${away.name}`;
}

/**
 * A goal in the last moments can be in no segment.
 * @param {import('./metadata.js').Overlay} last
 * @param {import('./metadata.js').Result} result
 * @param {string} [edge]
 */
function showFinalScore(last, result, edge) {
  const { score, shootout } = result;
  if (!score || JSON.stringify([score, shootout]) === JSON.stringify([last.score, last.shootout])) return;
  byId("overlay").classList.remove("in-picture");
  showScore({ ...last, score, shootout, shootout_kicks: result.shootout_kicks }, edge);
}

class Viewing {
  #link;
  #match;
  #session;
  #subtitles;
  #view = new OverlayView();
  /** What the viewer has picked. The sponsor's picker shows its stand-in while that one is withdrawn. */
  #choices;
  /** @type {import('./metadata.js').Metadata | null} The latest segment to have played with a sponsor. */
  #sponsored = null;
  /** A change has been sent and not answered, so the service may have either. */
  #unsaved = false;
  /** @type {import('./metadata.js').Overlay | undefined} The latest to have played. */
  #overlay;
  #finished = false;
  /** @type {string | undefined} */
  #closed;
  #discarded = false;
  /** @type {SeekBar | undefined} */
  #seekBar;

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
    this.#choices = saved?.session ? saved.choices : chosen();
    this.#showDelivery();

    const video = /** @type {HTMLVideoElement} */ (byId("video"));
    const player = play({
      Hls,
      video,
      session,
      onSegment: (metadata) => this.#showSegment(metadata),
      onError: (error) => {
        controls.stop();
        this.#fail(error, Boolean(saved?.session));
      },
    });
    this.#subtitles = player.subtitles;
    this.#subtitles.declined = saved?.subtitlesDeclined ?? false;
    const controls = new Controls(video, player, session);
    if (match.rewind_s) controls.seekBar = this.#seekBar = new SeekBar(session, player.seek);
    session.onConnection = (connected) => (controls.connected = connected);
    session.onLoad = (load) => (controls.load = load);

    byId("choices").removeAttribute("disabled");
    byId("choices").addEventListener("change", ({ target }) => {
      const { id, name, value } = /** @type {HTMLSelectElement} */ (target);
      this.#choices = { ...this.#choices, [name || id]: value };
      this.#sendChoices();
    });
    for (const id of ["stats", "sponsor"]) byId(id).addEventListener("focus", () => this.#refreshMatch());
    video.addEventListener("ended", () => this.#finish());
    if (saved?.unsaved) this.#sendChoices();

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
    if (this.#discarded) return;
    save({
      session: this.#session.toJSON(),
      choices: this.#choices,
      unsaved: this.#unsaved,
      match: this.#match,
      subtitlesDeclined: this.#subtitles.declined,
      result: this.#finished ? this.#overlay : undefined,
      closed: this.#closed,
    });
  }

  async #finish() {
    this.#finished = true;
    if (!this.#seekBar) this.#disableChoices();
    const result = await this.#session.result().catch(() => null);
    if (result && this.#finished && this.#overlay) showFinalScore(this.#overlay, result, this.#view.edge);
  }

  #disableChoices() {
    byId("choices").setAttribute("disabled", "");
    byId("change").textContent = "";
  }

  #showDelivery() {
    const showCount = () => (byId("impressions").textContent = String(this.#session.confirmed.size));
    showCount();
    this.#session.onConfirmed = showCount;
    this.#session.onServer = ({ url, site, node }) => {
      this.#view.edge = url;
      byId("site").textContent = site ?? "–";
      byId("node").textContent = node ?? new URL(url).host;
    };
  }

  /** @param {import('./metadata.js').Metadata} metadata */
  #showSegment(metadata) {
    const { overlay, viewer } = metadata;
    const wasPlain = this.#overlay?.plain;
    this.#overlay = overlay;
    this.#finished = false;
    this.#seekBar?.played(overlay);
    this.#view.show(overlay);
    showTeams(overlay);
    byId("segment").textContent = `${overlay.segment}${overlay.plain ? " (plain)" : ""}`;
    if (viewer.preferences) this.#follow(viewer.preferences);
    if (overlay.picture && !overlay.plain && !overlay.sponsor) {
      this.#showChoices(); // a picture with no sponsor says nothing of who is still on offer
      return;
    }
    const changed = overlay.plain
      ? !wasPlain
      : wasPlain || this.#sponsored?.overlay.sponsor !== overlay.sponsor;
    const first = wasPlain === undefined;
    this.#sponsored = overlay.sponsor ? metadata : null;
    this.#showChoices();
    if ((changed && !first && !this.#hasPackage()) || document.activeElement === byId("sponsor"))
      this.#refreshMatch();
  }

  /** @param {import('./session.js').Preferences} shown Another tab or device may have chosen them. */
  #follow(shown) {
    if (this.#unsaved) return;
    if (shown.version > this.#session.preferences.version) this.#adopt((this.#session.preferences = shown));
    if (sameChoices(shown, this.#choices) && byId("change").textContent === SAVED)
      byId("change").textContent = "";
  }

  /** @param {import('./session.js').Preferences} preferences */
  #adopt({ language, stats, sponsor, picture }) {
    this.#choices = { language, stats, sponsor, ...(picture && { picture }) };
  }

  /** Its sponsors take turns, while the viewer's choice stays the same. */
  #hasPackage() {
    return this.#match.sponsorDetails[this.#choices.sponsor ?? ""]?.package === true;
  }

  /** Once the viewer's choice of sponsor has reached the picture, the picker shows whichever is in it. */
  #showChoices() {
    const playing = this.#sponsored;
    const { sponsor } = this.#choices;
    const reached = playing?.viewer.preferences?.sponsor === sponsor && !this.#hasPackage();
    const match = playing && reached ? withSponsorsOf(this.#match, playing) : this.#match;
    fillPickers(match, { ...this.#choices, ...(reached && { sponsor: playing?.overlay.sponsor }) });
    const none = match.sponsors.length === 0;
    if (none || byId("change").textContent === NO_SPONSOR)
      byId("change").textContent = none ? NO_SPONSOR : "";
  }

  /** Sponsors and line-ups change during a match. */
  async #refreshMatch() {
    this.#match = await readMatch(this.#link, this.#view.edge).catch(() => this.#match);
    this.#showChoices();
  }

  async #sendChoices() {
    const sent = this.#choices;
    this.#unsaved = true;
    byId("change").textContent = "Saving…";
    const refusal = await this.#session.setPreferences(sent).then(
      () => null,
      (/** @type {Error} */ error) => error,
    );
    if (this.#choices !== sent) return; // a later pick is still on its way
    if (refusal && !(refusal instanceof Refusal)) return; // the page is closing
    this.#unsaved = false;
    byId("change").textContent = refusal ? explainUnsaved(refusal) : SAVED;
    this.#adopt(this.#session.preferences);
    this.#showChoices();
    if (refusal) await this.#refreshMatch();
  }

  #joinAfresh() {
    this.#discarded = true;
    const { replay, next_segment: next } = this.#session.toJSON();
    joinAfresh(this.#choices, replay && next);
  }

  /**
   * @param {Error} error
   * @param {boolean} resumed
   */
  async #fail(error, resumed) {
    const refused = error instanceof Refusal;
    // What was saved has only gone stale. A 403 is the service's decision.
    if (refused && resumed && !this.#overlay && error.status !== 403) return this.#joinAfresh();
    if (refused && error.status === 410 && this.#seekBar?.isReplay) return this.#joinAfresh(); // its bill has closed
    this.#closed = refused ? error.message : undefined;
    this.#disableChoices();
    this.#save();
    await this.#refreshMatch();
    if (this.#match.ended && !(refused && error.status === 403 && this.#seekBar)) notify(ENDED);
    else if (refused) offerToJoin(error.message, () => this.#joinAfresh());
    else notify(`This match has no picture that this browser can play. (${error.message})`);
  }
}

/**
 * A session outlives the token that began it, and can tell whether the match has ended since it was saved.
 * @param {Match} match
 * @param {Session} session
 * @returns {Promise<Match>}
 */
async function recallMatch(match, session) {
  // If the session is refused too, playing it says why.
  return match.ended ? match : { ...match, ...(await session.result().catch(() => null)) };
}

/**
 * @param {Match} match
 * @param {Saved | null} saved
 * @param {Partial<import('./session.js').Choices>} choices
 */
function showEnd(match, saved, choices) {
  if (saved) save({ ...saved, match });
  if (saved?.result) new OverlayView().show({ ...saved.result, compositor: undefined, sponsor: undefined });
  if (saved?.result) showFinalScore(saved.result, match);
  else if (match.score) showScore({ ...match, score: match.score });
  byId("impressions").textContent = String(saved?.session?.confirmed?.length ?? "–");
  if (!match.rewind_s) return notify(ENDED);
  fillPickers(match, choices);
  const onclick = () => joinAfresh(chosen(), 0);
  return notify(ENDED, Object.assign(element("button", "", "Watch the replay"), { type: "button", onclick }));
}

/**
 * Waits for a blackout to be lifted.
 * @param {Parameters<typeof join>[0]} options
 */
async function joinOnceAllowed(options) {
  for (; ; await sleep(BLACKOUT_RETRY_MS * (0.5 + Math.random()))) {
    try {
      return await join(options);
    } catch (error) {
      if (!(error instanceof Refusal && error.blackout)) throw error;
      notify(error.message);
    }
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
  const resumed = saved?.session && new Session(saved.session);
  const match = await waitForMatch(link, !resumed).catch((error) =>
    resumed && saved.match ? recallMatch(saved.match, resumed) : Promise.reject(error),
  );
  showTeams(match);
  const replaying = saved?.from !== undefined || (saved?.session?.replay && !saved.result);
  const over = match.ended && !replaying;
  if (over || saved?.closed) resumed?.leave(); // sends any receipts that were left
  if (over) return showEnd(match, saved, saved?.choices ?? parameters);
  if (saved?.closed) return offerToJoin(saved.closed, () => joinAfresh(saved.choices));

  fillPickers(match, saved?.choices ?? parameters);
  const onWait = (/** @type {number} */ seconds, /** @type {boolean} */ full) =>
    notify(
      `${full ? "The network is full" : "Cannot join just now"}. Trying again in ${Math.ceil(seconds)} s.`,
    );
  const session =
    resumed ?? (await joinOnceAllowed({ edge: location.origin, ...link, choices: chosen(), onWait }));
  if (saved?.from !== undefined) session.seek(saved.from);
  return new Viewing(link, match, session, saved);
}

addEventListener("hashchange", () => location.reload());
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
watch().catch((error) =>
  error instanceof Refusal && error.status === 403 && withStorage((storage) => storage.getItem(STORAGE_KEY))
    ? offerToJoin(error.message, () => location.reload())
    : notify(explain(error)),
);
