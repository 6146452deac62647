// The watch page. Its link is watch.html#match=NAME&token=JWT: a fragment, so that no server's log sees it.

import { join, play } from "./player.js";
import { Refusal, attempt, jsonOf, sleep } from "./routes.js";
import { drawEvents, drawOverlay } from "./watch-overlay.js";

/**
 * @typedef {import('./session.js').Choices} Choices
 * @typedef {{languages: string[], stats: string[], sponsors: string[]}} Catalogue
 */

const { Hls } = /** @type {{Hls: typeof import('hls.js').default}} */ (/** @type {unknown} */ (window));

/** @param {string} id */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
/** @param {string} id */
const picker = (id) => /** @type {HTMLSelectElement} */ (byId(id));
/** @param {string} message Over the picture; empty for none. */
const notify = (message) => byId("notice").replaceChildren(message);

/** @returns {Choices} */
const chosen = () => ({
  language: picker("language").value,
  stats: picker("stats").value,
  sponsor: picker("sponsor").value,
});

/** @param {string} tag */
function languageName(tag) {
  try {
    return new Intl.DisplayNames([tag], { type: "language" }).of(tag) ?? tag;
  } catch {
    return tag; // the browser does not accept the tag
  }
}

/**
 * @param {Catalogue} catalogue
 * @param {URLSearchParams} link It may name a first choice for each picker.
 */
function fillPickers({ languages, stats, sponsors }, link) {
  for (const [id, values] of Object.entries({ language: languages, stats, sponsor: sponsors })) {
    const option = (/** @type {string} */ value) =>
      new Option(id === "language" ? languageName(value) : value, value, false, value === link.get(id));
    picker(id).replaceChildren(...values.map(option));
  }
}

/**
 * Waits for a match that has not been created yet.
 * @param {string} match
 * @param {string} token
 * @returns {Promise<Catalogue>}
 */
async function readCatalogue(match, token) {
  const init = { headers: { Authorization: `Bearer ${token}` } };
  for (;;) {
    const answer = await attempt(`/v1/matches/${encodeURIComponent(match)}`, init, 0, 10000);
    if (answer.status === 200) return jsonOf(answer);
    if (answer.status !== 404 && answer.status !== 503) throw new Refusal(answer);
    notify(`Waiting for the match “${match}” to begin…`);
    await sleep(1000);
  }
}

/** @param {import('./metadata.js').Metadata} metadata */
function showSegment({ overlay, viewer }) {
  notify("");
  byId("overlay").replaceChildren(...drawOverlay(overlay));
  byId("events").replaceChildren(...drawEvents(overlay));
  byId("overlay").lang = byId("events").lang = overlay.language ?? "en";
  byId("segment").textContent = `${overlay.segment}${overlay.plain ? " (plain)" : ""}`;
  const shown = viewer.preferences;
  if (
    shown &&
    Object.entries(chosen()).every(([key, value]) => shown[/** @type {keyof Choices} */ (key)] === value)
  ) {
    byId("change").textContent = "";
  }
}

/** @param {import('./session.js').Session} session */
function showSession(session) {
  let confirmed = 0;
  session.onConfirmed = () => byId("impressions").replaceChildren(String(++confirmed));
  session.onServer = ({ url, site, node }) => {
    byId("site").textContent = site ?? "–";
    byId("node").textContent = node ?? new URL(url).host;
  };
  byId("choices").removeAttribute("disabled");
  byId("choices").addEventListener("change", () => {
    byId("change").textContent = "Saving…";
    session.setPreferences(chosen()).then(
      () => byId("change").replaceChildren("Saved. It shows once the buffered video has played."),
      (error) => byId("change").replaceChildren(`Not saved: ${error.message}`),
    );
  });
}

async function watch() {
  const link = new URLSearchParams(location.hash.slice(1));
  const match = link.get("match") ?? "final";
  const token = link.get("token");
  byId("match").textContent = match;
  if (!token)
    throw new Error("Add #match=NAME&token=TOKEN to this address. `touchline token` makes a token.");
  if (!Hls.isSupported()) throw new Error("This browser has no Media Source Extensions.");

  fillPickers(await readCatalogue(match, token), link);
  const onWait = (/** @type {number} */ seconds) =>
    notify(`No room yet. Trying again in ${Math.ceil(seconds)} s.`);
  const session = await join({ edge: location.origin, match, token, choices: chosen(), onWait });
  notify("Waiting for the picture…");
  showSession(session);

  const video = /** @type {HTMLVideoElement} */ (byId("video"));
  const onError = (/** @type {Error} */ error) =>
    notify(
      `This match cannot be played. Is its video fMP4, with an initialisation segment? (${error.message})`,
    );
  const player = play({ Hls, video, session, onSegment: showSegment, onError });
  video.addEventListener("ended", () => notify("The match has ended."));
  addEventListener("pagehide", () => player.stop());
}

addEventListener("hashchange", () => location.reload());
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
byId("full-screen").addEventListener("click", () => byId("stage").requestFullscreen());
watch().catch((error) => notify(error.message));
