// Draws the stats layers.

import { element, homeOnLeft, isolated, playerLabel } from "./watch-dom.js";

/**
 * @typedef {'home' | 'away'} Team
 * @typedef {[number, number]} Position
 * @typedef {{id: string, name?: string, team: Team, metres: number, kmh: number | null, top_kmh: number}} Runner
 * @typedef {{cards: number, red_cards?: number, other_cards?: number}} Cards
 * @typedef {import('./watch-locale.js').Format} Format
 * @typedef {import('./metadata.js').Overlay['tracking']} Tracking Undefined while it is live.
 */

const SVG = "http://www.w3.org/2000/svg";

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 */
function shape(tag, attributes) {
  const made = document.createElementNS(SVG, tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, String(value));
  return made;
}

/**
 * @param {string} label
 * @param {Node | string} value
 * @param {Team | null} [team]
 */
const row = (label, value, team) =>
  element("div", `row ${team ?? ""}`, element("bdi", "label", label), element("b", "", value));

/** @param {[string, string][]} counts Each icon's class, and its count. */
const counters = (...counts) =>
  element("span", "event", ...counts.flatMap(([kind, count]) => [element("i", kind), count]));

/**
 * Yellow cards, and those of another colour if there are any.
 * @param {Cards} counts
 * @param {Format} format
 * @returns {[string, string][]}
 */
const byColour = ({ cards, red_cards: red = 0, other_cards: other = 0 }, format) =>
  Object.entries({ "yellow card": cards - red - other, "red card": red, card: other })
    .filter(([, count], index) => count > 0 || index === 0)
    .map(([kind, count]) => [kind, format(count)]);

/**
 * With nothing to share out there is no bar, which would read as an even contest.
 * @param {{home: number | null, away: number | null}} shares
 * @param {(value: number | null) => string} show
 */
function contest({ home, away }, show) {
  const figures = [home, away].map((share) => element("b", "", isolated(show(share))));
  const total = (home ?? 0) + (away ?? 0);
  const bar = element("div", "bar");
  bar.style.setProperty("--share", `${(100 * (home ?? 0)) / total}%`);
  return homeOnLeft(element("div", "contest", ...figures, ...(total > 0 ? [bar] : [])));
}

/** @param {{position: Position | null | undefined, kind: string}[]} marks */
function radar(marks) {
  const pitch = shape("svg", { viewBox: "-55 -36 110 72", class: "radar", "aria-hidden": "true" });
  const lines = "M-52.5-34h105v68h-105zM0-34v68M-52.5-20H-36v40h-16.5M52.5-20H36v40h16.5";
  pitch.append(shape("path", { d: lines, class: "line" }), shape("circle", { r: 9.15, class: "line" }));
  for (const { position, kind } of marks) {
    if (position) pitch.append(shape("circle", { cx: position[0], cy: -position[1], r: 1.9, class: kind }));
  }
  return pitch;
}

/** @type {Record<string, (layer: never, format: Format, tracking: Tracking) => Node[]>} */
const LAYERS = {
  /** @param {Record<Team, number> & {[Key in keyof Cards]: Record<Team, number>}} layer */
  score(layer, format) {
    const { cards, red_cards, other_cards } = layer;
    const cardsOf = (/** @type {Team} */ team) =>
      counters(
        ...byColour(
          { cards: cards[team], red_cards: red_cards?.[team], other_cards: other_cards?.[team] },
          format,
        ),
      );
    return [contest(layer, format), homeOnLeft(element("div", "row", cardsOf("home"), cardsOf("away")))];
  },
  /** @param {{home: number | null, away: number | null}} layer */
  possession: (layer, format) => [contest(layer, (share) => format(share, "percent"))],
  /** @param {{home: number | null, away: number | null}} layer */
  figure: (layer, format) => [contest(layer, format)],
  /** @param {{home: number, away: number, leaders: Runner[]}} layer */
  distance: (layer, format, tracking) => [
    contest(layer, (metres) => format(tracking === "none" ? null : (metres ?? 0) / 1000, "kilometer")),
    ...layer.leaders.map(({ id, name, metres, team }) =>
      row(playerLabel(name, id), format(metres, "meter"), team),
    ),
  ],
  /** @param {{leaders: Runner[]}} layer */
  speed: (layer, format, tracking) =>
    (tracking ? [] : layer.leaders).map(({ id, name, kmh, team }) =>
      row(playerLabel(name, id), format(kmh, "kilometer-per-hour"), team),
    ),
  /** @param {{ball: Position | null} & Record<Team, Record<string, Position>>} layer */
  radar(layer, _format, tracking) {
    const marks = [
      ...Object.values(layer.home).map((position) => ({ position, kind: "home" })),
      ...Object.values(layer.away).map((position) => ({ position, kind: "away" })),
      { position: layer.ball, kind: "ball" },
    ];
    return tracking ? [] : [radar(marks)];
  },
  /** @param {Runner & Cards & {at: Position | null, goals: number}} layer */
  player: (layer, format, tracking) => [
    row(
      playerLabel(layer.name, layer.id),
      counters(["goal", format(layer.goals)], ...byColour(layer, format)),
      layer.team,
    ),
    ...(tracking ? [] : [radar([{ position: layer.at, kind: layer.team }])]),
    row(
      format(tracking === "none" ? null : layer.metres, "meter"),
      format(tracking ? null : layer.kmh, "kilometer-per-hour"),
    ),
  ],
};

/**
 * Nothing for `none`, a plain segment or a layer that this page does not know.
 * @param {import('./metadata.js').Overlay} overlay
 * @param {Format} format
 */
export function drawLayer(overlay, format) {
  const kind = overlay.stats?.split(":")[0] ?? "";
  if (!Object.hasOwn(LAYERS, kind)) return [];
  const figures = LAYERS[kind](/** @type {never} */ (overlay.layer), format, overlay.tracking);
  if (overlay.tracking_text) figures.push(element("div", "not-live", overlay.tracking_text));
  return [element("div", "layer", element("h3", "", overlay.title ?? kind), ...figures)];
}
