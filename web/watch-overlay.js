// Draws a segment's overlay descriptor: the score, the sponsor, banners, the stats layer and the list of events.

import { byId, element, homeOnLeft, isolated, update } from "./watch-dom.js";
import { drawLayer } from "./watch-layers.js";
import { directionOf, formatFor } from "./watch-locale.js";

/**
 * @typedef {import('./metadata.js').Overlay} Overlay
 * @typedef {import('./metadata.js').MatchEvent} MatchEvent
 * @typedef {import('./watch-locale.js').Format} Format
 */

const BANNER_MS = 8000;
const MAX_BANNERS = 3;
/** @type {Record<string, number | undefined>} The minute at which each period's added time begins. */
const LAST_MINUTE = { first_half: 45, second_half: 90, extra_first: 105, extra_second: 120 };

/**
 * @param {{home: number, away: number}} score
 * @param {Format} format
 */
const drawPair = ({ home, away }, format) =>
  homeOnLeft(element("b", "", isolated(format(home)), " – ", isolated(format(away))));

/**
 * @param {Overlay} overlay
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
 * @param {Overlay} overlay
 * @param {Format} format
 */
function drawScore(overlay, format) {
  const team = (/** @type {'home' | 'away'} */ side) =>
    element("span", `team ${side}`, overlay.teams?.[side]?.short ?? overlay.teams?.[side]?.name ?? "");
  const score = homeOnLeft(
    element("div", "scorebug", team("home"), drawPair(overlay.score, format), team("away")),
  );
  const details = [
    ...(overlay.period_text ? [isolated(overlay.period_text)] : []),
    ...drawClock(overlay, format),
    ...(overlay.shootout ? [element("span", "shootout", drawPair(overlay.shootout, format))] : []),
  ];
  return details.length > 0 ? [score, element("div", "period", ...details)] : [score];
}

/** @param {Overlay} overlay */
function drawSponsor({ sponsor, sponsor_details: { text, colour, click, logo } = {} }) {
  if (!sponsor) return [];
  const badge = element(click ? "a" : "div", "sponsor", isolated(text ?? sponsor));
  if (click) Object.assign(badge, { href: click, target: "_blank", rel: "noopener noreferrer sponsored" });
  if (logo) badge.prepend(Object.assign(new Image(), { src: logo, alt: "" }));
  if (colour) badge.style.setProperty("--sponsor", colour);
  return [badge];
}

/**
 * @param {MatchEvent} event
 * @param {Overlay} overlay
 * @param {string} tag
 */
function drawEvent(event, overlay, tag) {
  const cancelled = overlay.events.some((other) => other.type === "retract" && other.ref === event.seq);
  const mark = element("i", event.colour === "red" || event.second_yellow ? "red card" : event.type);
  const player = (/** @type {string} */ arrow, name = "") => element("span", "player", arrow, isolated(name));
  const players =
    event.type === "substitution"
      ? [player("▲ ", event.on_name ?? event.on), " ", player("▼ ", event.off_name ?? event.off)]
      : [player("", event.player_name ?? event.player)];
  const classes = `event ${event.team ?? ""} ${cancelled ? "cancelled" : ""}`;
  return element(tag, classes, mark, element("b", "", isolated(event.text)), element("span", "", ...players));
}

export class OverlayView {
  /** @type {Map<number, number>} By `seq`: when each listed event's banner began, in the match's time. */
  #bannerFrom = new Map();
  /** @type {number | null} */
  #previousSegment = null;

  /** @param {Overlay} overlay */
  show(overlay) {
    const language = overlay.language ?? "en";
    const format = formatFor(language);
    const events = [...overlay.events, ...(overlay.substitutions ?? [])].sort((a, b) => a.seq - b.seq);
    for (const id of ["overlay", "events"])
      Object.assign(byId(id), { lang: language, dir: directionOf(language) });
    for (const side of /** @type {const} */ (["home", "away"])) {
      document.body.style.setProperty(`--${side}`, overlay.teams?.[side]?.colour ?? null);
    }
    // Screen readers still need what the picture already shows.
    byId("overlay").classList.toggle("in-picture", overlay.compositor === "pixels");
    const banners = this.#bannerEvents(overlay, events);
    update("score-slot", drawScore(overlay, format));
    update("sponsor-slot", drawSponsor(overlay));
    update(
      "banner-slot",
      banners.map((event) => element("div", "banner", drawEvent(event, overlay, "div"))),
    );
    update("layer-slot", drawLayer(overlay, format));
    update("events", events.map((event) => drawEvent(event, overlay, "li")).reverse());
  }

  /**
   * An event that was reported late still gets its banner, unless the viewer has only just joined or jumped.
   * @param {Overlay} overlay
   * @param {MatchEvent[]} events
   */
  #bannerEvents({ segment, time }, events) {
    const continuous = this.#previousSegment === segment - 1;
    this.#previousSegment = segment;
    this.#bannerFrom = new Map(
      events.map((event) => [event.seq, this.#bannerFrom.get(event.seq) ?? (continuous ? time : event.time)]),
    );
    return events
      .filter(({ seq }) => time - (this.#bannerFrom.get(seq) ?? 0) < BANNER_MS)
      .sort((a, b) => Number(a.type === "goal") - Number(b.type === "goal"))
      .slice(-MAX_BANNERS)
      .sort((a, b) => a.seq - b.seq);
  }
}
