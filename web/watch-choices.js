// The pickers for a viewer's language, stats layer, sponsor and picture.

import { byId, update } from "./watch-dom.js";
import { languageName } from "./watch-locale.js";

/**
 * @typedef {import('./session.js').Choices} Choices
 * @typedef {import('./watch-match.js').Match} Match
 */

const KEYS = /** @type {const} */ (["language", "stats", "sponsor", "picture"]);
/** @type {Record<string, string | undefined>} */
const PICTURE_NAMES = { cards: "Always", moments: "For key moments", clean: "Never" };
/** @type {Record<string, string | undefined>} */
const LAYER_NAMES = {
  none: "No stats",
  distance: "Distance covered",
  radar: "Pitch radar",
  "figure:xg": "Expected goals",
};

/** @param {string} key */
const idOf = (key) => (key === "picture" ? "graphics" : key); // the video's frame has that id
/** @param {string} key */
const picker = (key) => /** @type {HTMLSelectElement} */ (byId(idOf(key)));
/** @param {string} text */
const capitalised = (text) => text.replace(/^./u, (first) => first.toUpperCase());

/**
 * @param {string} stats
 * @param {Match} match
 */
function layerName(stats, { players = {} }) {
  const id = stats.match(/^player:(.*)/)?.[1];
  const player = id && Object.hasOwn(players, id) ? players[id] : id;
  if (player) return `Player: ${typeof player === "string" ? player : player.name}`;
  return LAYER_NAMES[stats] ?? capitalised(stats.replace(/^figure:/, "").replaceAll("_", " "));
}

/** @returns {Choices} */
export const chosen = () => ({
  language: picker("language").value,
  stats: picker("stats").value,
  sponsor: picker("sponsor").value || null,
  ...(picker("picture").value && { picture: picker("picture").value }),
});

/**
 * @param {Choices} a
 * @param {Choices} b
 */
export const sameChoices = (a, b) => KEYS.every((key) => a[key] === b[key]);

/**
 * What a segment says of sponsors is newer than what the page has read, and needs no token that may expire.
 * @param {Match} match
 * @param {import('./metadata.js').Metadata} metadata
 * @returns {Match}
 */
export function withSponsorsOf({ sponsors, sponsorDetails, ...match }, { overlay, viewer: { preferences } }) {
  const shown = overlay.sponsor;
  if (!shown) return { ...match, sponsors, sponsorDetails };
  return {
    ...match,
    sponsors: [...new Set([...sponsors, shown])].filter((id) => id === shown || id !== preferences?.sponsor),
    sponsorDetails: { ...sponsorDetails, [shown]: overlay.sponsor_details ?? {} },
  };
}

/**
 * A choice that the match does not offer, such as a withdrawn sponsor, falls to the first that it does.
 * @param {Match} match
 * @param {Partial<Choices>} choices
 */
export function fillPickers(match, choices) {
  const options = {
    language: match.languages.map((tag) => new Option(languageName(tag), tag)),
    stats: match.stats.map((stats) => new Option(layerName(stats, match), stats)),
    sponsor: match.sponsors.map(
      (id) => new Option(match.sponsorDetails[id]?.text ?? capitalised(id || "no sponsor"), id),
    ),
    picture: (match.pictures ?? []).map((name) => new Option(PICTURE_NAMES[name], name)),
  };
  byId("picture-choice").hidden = options.picture.length < 2;
  for (const key of KEYS) {
    update(idOf(key), options[key]);
    picker(key).selectedIndex = Math.max(
      options[key].findIndex(({ value }) => value === choices[key]),
      0,
    );
  }
}
