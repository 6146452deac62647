// Draws a segment's overlay descriptor: the score, the sponsor, banners, the stats layer and the list of events.

import { byId, element, homeOnLeft, isolated, playerLabel, update } from "./watch-dom.js";
import { drawLayer } from "./watch-layers.js";
import { directionOf, formatFor } from "./watch-locale.js";

/**
 * @typedef {import('./metadata.js').Overlay} Overlay
 * @typedef {import('./metadata.js').MatchEvent} MatchEvent
 * @typedef {import('./metadata.js').Score & Partial<Omit<Overlay, 'stats'>>} Standing
 * @typedef {import('./watch-locale.js').Format} Format
 */

const BANNER_MS = 8000;
const MAX_BANNERS = 3;
/** An event that is reported later than this is no longer news. */
const MAX_NEWS_AGE_MS = 120_000;
const KICKS_SHOWN = 5;
/** @type {Record<string, number | undefined>} The minute at which each period's added time begins. */
const LAST_MINUTE = { first_half: 45, second_half: 90, extra_first: 105, extra_second: 120 };

/**
 * @param {{home: number, away: number}} score
 * @param {Format} format
 */
const drawPair = ({ home, away }, format) =>
  homeOnLeft(element("b", "", isolated(format(home)), " – ", isolated(format(away))));

/**
 * @param {Standing} overlay
 * @param {Format} format
 */
function drawClock({ period = "", clock_s = 0 }, format) {
  const last = LAST_MINUTE[period];
  if (!last) return [];
  const minute = Math.floor(clock_s / 60) + 1;
  const added = minute > last ? ["+", isolated(format(minute - last))] : [];
  return [element("b", "", isolated(format(Math.min(minute, last))), ...added, "′")];
}

/**
 * It has its own name beside it, or at full time it would read as the result.
 * @param {Standing} overlay
 * @param {Format} format
 */
function drawShootout({ shootout, shootout_kicks: kicks = { home: [], away: [] }, ...overlay }, format) {
  if (!shootout) return [];
  const name = overlay.period === "shootout" ? [] : [isolated(overlay.shootout_text ?? "Penalties")];
  const first = Math.max(kicks.home.length, kicks.away.length, KICKS_SHOWN) - KICKS_SHOWN;
  const marks = (/** @type {boolean[]} */ taken) =>
    element(
      "span",
      "event",
      ...taken.slice(first).map((scored) => element("i", scored ? "scored" : "missed")),
    );
  return [
    ...name,
    homeOnLeft(element("span", "shootout", marks(kicks.home), drawPair(shootout, format), marks(kicks.away))),
  ];
}

/**
 * @param {Standing} overlay
 * @param {Format} format
 * @param {string} edge
 */
function drawScore(overlay, format, edge) {
  const team = (/** @type {'home' | 'away'} */ side) => {
    const { short, name, crest } = overlay.teams?.[side] ?? {};
    const image = crest ? [Object.assign(new Image(), { src: edge + crest, alt: "" })] : [];
    return element("span", `team ${side}`, ...image, short ?? name ?? "");
  };
  const score = homeOnLeft(
    element("div", "scorebug", team("home"), drawPair(overlay.score, format), team("away")),
  );
  const details = [
    ...(overlay.period_text ? [isolated(overlay.period_text)] : []),
    ...drawClock(overlay, format),
    ...(overlay.added_minutes
      ? [element("mark", "added-time", isolated(`+${format(overlay.added_minutes)}`))]
      : []),
    ...drawShootout(overlay, format),
    ...(overlay.var_text ? [element("mark", "var", "VAR ", isolated(overlay.var_text))] : []),
  ];
  return details.length > 0 ? [score, element("div", "period", ...details)] : [score];
}

/**
 * @param {Overlay} overlay
 * @param {string} edge
 */
function drawSponsor({ sponsor, sponsor_details: { text, colour, click, logo } = {} }, edge) {
  if (!sponsor) return [];
  const badge = element(click ? "a" : "div", "sponsor", isolated(text ?? sponsor));
  if (click) Object.assign(badge, { href: click, target: "_blank", rel: "noopener noreferrer sponsored" });
  if (logo) badge.prepend(Object.assign(new Image(), { src: edge + logo, alt: "" }));
  if (colour) badge.style.setProperty("--sponsor", colour);
  return [badge];
}

/** @param {MatchEvent} event */
function iconOf({ type, colour, second_yellow, scored }) {
  if (type === "shootout_kick") return scored ? "scored" : "missed";
  if (colour === "red" || second_yellow) return "red card";
  return colour === "yellow" ? "yellow card" : type;
}

/**
 * The side whose colour goes beside the player.
 * @param {MatchEvent} event
 */
const sideOf = ({ team, own_goal, player }) =>
  own_goal && player ? { home: "away", away: "home" }[team ?? "home"] : team;

/**
 * @param {MatchEvent} event
 * @param {Overlay} overlay
 * @param {string} tag
 */
function drawEvent(event, overlay, tag) {
  const cancelled = overlay.events.some((other) => other.ref === event.seq && other.seq > event.seq);
  const mark = element("i", iconOf(event));
  const player = (/** @type {string} */ arrow, name = "") => element("span", "player", arrow, isolated(name));
  const players =
    event.type === "substitution"
      ? [
          player("▲ ", playerLabel(event.on_name, event.on)),
          " ",
          player("▼ ", playerLabel(event.off_name, event.off)),
        ]
      : [player("", playerLabel(event.player_name, event.player))];
  const classes = `event ${sideOf(event) ?? ""} ${cancelled ? "cancelled" : ""}`;
  return element(tag, classes, mark, element("b", "", isolated(event.text)), element("span", "", ...players));
}

/** @param {Overlay} overlay */
function drawLowerThird({ lower_third: shown, teams }) {
  if (!shown) return [];
  const title = (shown.team ? teams?.[shown.team]?.name : shown.title) ?? "";
  const words = shown.text ?? (shown.players ?? []).map(({ name, id }) => playerLabel(name, id)).join(" · ");
  const parts = [element("b", "", isolated(title)), element("span", "", isolated(words))];
  return [element("div", "banner", element("div", `event ${shown.team ?? ""}`, ...parts))];
}

/** @param {Standing} standing */
export function showScore(standing, edge = "") {
  const { font, panel, text, accent } = standing.theme ?? {};
  // Either of the two colours alone could leave the text unreadable.
  const styles = {
    "--theme-font": font && CSS.escape(font),
    "--theme-panel": text && panel,
    "--theme-text": panel && text,
    "--theme-accent": accent,
  };
  for (const [name, value] of Object.entries(styles)) byId("overlay").style.setProperty(name, value ?? null);
  for (const side of /** @type {const} */ (["home", "away"])) {
    document.body.style.setProperty(`--${side}`, standing.teams?.[side]?.colour ?? null);
  }
  update("score-slot", drawScore(standing, formatFor(standing.language ?? "en"), edge));
}

export class OverlayView {
  /** The edge that serves the viewer, which outlasts the one that served the page. */
  edge = "";

  /** @type {Map<number, number | null>} By `seq`: when each listed event's banner began, or null while it waits. */
  #bannerFrom = new Map();
  /** @type {number | null} */
  #previousSegment = null;

  /** @param {Overlay} overlay */
  show(overlay) {
    const language = overlay.language ?? "en";
    const format = formatFor(language);
    const events = [overlay.events, overlay.substitutions ?? [], overlay.kicks ?? []]
      .flat()
      .sort((a, b) => a.seq - b.seq);
    for (const id of ["overlay", "events"])
      Object.assign(byId(id), { lang: language, dir: directionOf(language) });
    // Screen readers still need what the picture already shows.
    byId("overlay").classList.toggle("in-picture", overlay.compositor === "pixels");
    byId("overlay").classList.toggle("clean", overlay.picture === "clean");
    const banners = this.#bannerEvents(overlay, events);
    showScore(overlay, this.edge);
    update("sponsor-slot", drawSponsor(overlay, this.edge));
    update("banner-slot", [
      ...banners.map((event) => element("div", "banner", drawEvent(event, overlay, "div"))),
      ...drawLowerThird(overlay),
    ]);
    update("layer-slot", drawLayer(overlay, format));
    const ofShootout = events.filter(
      ({ seq }) => overlay.period === "shootout" && seq > (overlay.period_seq ?? 0),
    );
    const listed = ofShootout.length > 0 ? ofShootout : events;
    update("events", listed.map((event) => drawEvent(event, overlay, "li")).reverse());
  }

  /**
   * An event that was reported late still gets its banner, unless the viewer has only just joined or jumped.
   * Goals go first, and those that find no room wait their turn.
   * @param {Overlay} overlay
   * @param {MatchEvent[]} events
   */
  #bannerEvents({ segment, time, banner }, events) {
    const continuous = this.#previousSegment === segment - 1;
    this.#previousSegment = segment;
    const began = (/** @type {MatchEvent} */ event) => {
      const known = this.#bannerFrom.get(event.seq);
      const isNews = time - event.time < (continuous || known === null ? MAX_NEWS_AGE_MS : BANNER_MS);
      return known ?? (isNews ? null : event.time);
    };
    const from = new Map(events.map((event) => [event.seq, began(event)]));
    const banners = events
      // Only the origins know whether a retraction has cancelled anything.
      .filter(({ seq, type }) => type !== "retract" || seq === banner?.seq || from.get(seq) !== null)
      .filter(({ seq }) => time - (from.get(seq) ?? time) < BANNER_MS)
      .sort((a, b) => Number(b.type === "goal") - Number(a.type === "goal"))
      .slice(0, MAX_BANNERS);
    for (const { seq } of banners) from.set(seq, from.get(seq) ?? time);
    this.#bannerFrom = from;
    return banners.sort((a, b) => a.seq - b.seq);
  }
}
