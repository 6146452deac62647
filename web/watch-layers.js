// Draws the stats layers.

import { element, homeOnLeft, isolated } from "./watch-dom.js";

/**
 * @typedef {'home' | 'away'} Team
 * @typedef {[number, number]} Position
 * @typedef {{id: string, name?: string, team: Team, metres: number, kmh: number | null, top_kmh: number}} Runner
 * @typedef {import('./watch-locale.js').Format} Format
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

/** @param {['goal' | 'card', string][]} counts */
const counters = (...counts) =>
  element("span", "event", ...counts.flatMap(([kind, count]) => [element("i", kind), count]));

/**
 * @param {{home: number | null, away: number | null}} shares
 * @param {(value: number | null) => string} show
 */
function contest({ home, away }, show) {
  const bar = element("div", "bar");
  bar.style.setProperty(
    "--share",
    `${home || away ? (100 * (home ?? 0)) / ((home ?? 0) + (away ?? 0)) : 50}%`,
  );
  return homeOnLeft(
    element(
      "div",
      "contest",
      element("b", "", isolated(show(home))),
      element("b", "", isolated(show(away))),
      bar,
    ),
  );
}

/** @param {{position: Position | null | undefined, kind: string}[]} marks */
function radar(marks) {
  const pitch = shape("svg", { viewBox: "-55 -36 110 72", class: "radar", "aria-hidden": "true" });
  const lines = "M-52.5-34h105v68h-105zM0-34v68M-52.5-20H-36v40h-16.5M52.5-20H36v40h16.5";
  pitch.append(shape("path", { d: lines, class: "line" }), shape("circle", { r: 9.15, class: "line" }));
  for (const { position, kind } of marks) {
    if (position) pitch.append(shape("circle", { cx: position[0], cy: position[1], r: 1.9, class: kind }));
  }
  return pitch;
}

/** @type {Record<string, (layer: never, format: Format) => Node[]>} */
const LAYERS = {
  /** @param {{home: number, away: number, cards: {home: number, away: number}}} layer */
  score: (layer, format) => [
    contest(layer, format),
    homeOnLeft(
      element(
        "div",
        "row",
        ...[layer.cards.home, layer.cards.away].map((count) => counters(["card", format(count)])),
      ),
    ),
  ],
  /** @param {{home: number | null, away: number | null}} layer */
  possession: (layer, format) => [contest(layer, (share) => format(share, "percent"))],
  /** @param {{home: number, away: number, leaders: Runner[]}} layer */
  distance: (layer, format) => [
    contest(layer, (metres) => format((metres ?? 0) / 1000, "kilometer")),
    ...layer.leaders.map(({ id, name, metres, team }) => row(name ?? id, format(metres, "meter"), team)),
  ],
  /** @param {{leaders: Runner[]}} layer */
  speed: (layer, format) =>
    layer.leaders.map(({ id, name, kmh, team }) => row(name ?? id, format(kmh, "kilometer-per-hour"), team)),
  /** @param {{ball: Position | null} & Record<Team, Record<string, Position>>} layer */
  radar: (layer) => [
    radar([
      ...Object.values(layer.home).map((position) => ({ position, kind: "home" })),
      ...Object.values(layer.away).map((position) => ({ position, kind: "away" })),
      { position: layer.ball, kind: "ball" },
    ]),
  ],
  /** @param {Runner & {at: Position | null, goals: number, cards: number}} layer */
  player: (layer, format) => [
    row(
      layer.name ?? layer.id,
      counters(["goal", format(layer.goals)], ["card", format(layer.cards)]),
      layer.team,
    ),
    radar([{ position: layer.at, kind: layer.team }]),
    row(format(layer.metres, "meter"), format(layer.kmh, "kilometer-per-hour")),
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
  const figures = LAYERS[kind](/** @type {never} */ (overlay.layer), format);
  return [element("div", "layer", element("h3", "", overlay.title ?? kind), ...figures)];
}
