// Draws a segment's overlay descriptor. Every name in it is someone else's text, so it is only ever set as text.

/**
 * @typedef {import('./metadata.js').Overlay} Overlay
 * @typedef {'home' | 'away'} Team
 * @typedef {[number, number]} Position
 * @typedef {{id: string, team: Team, metres: number, kmh: number | null, top_kmh: number}} Runner
 * @typedef {(value: number | null, unit?: string) => string} Format
 */

/** From its stamp, which for a late incident is several seconds before it is first listed. */
const BANNER_MS = 12000;
const SVG = "http://www.w3.org/2000/svg";

/**
 * @param {string} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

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
 * @param {string | undefined} language
 * @returns {Format}
 */
function formatFor(language) {
  return (value, unit) => {
    /** @type {Intl.NumberFormatOptions} */
    const options = { style: unit ? "unit" : "decimal", unit, maximumFractionDigits: 1 };
    try {
      return value?.toLocaleString(language, options) ?? "–";
    } catch {
      return value?.toLocaleString("en", options) ?? "–"; // the browser does not accept the tag
    }
  };
}

/**
 * @param {string} label
 * @param {Node | string} value
 * @param {Team | null} [team]
 */
const row = (label, value, team) =>
  element("div", `row ${team ?? ""}`, element("span", "label", label), element("b", "", value));

/** @param {['goal' | 'card', string][]} counts */
const tallies = (...counts) =>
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
  return element("div", "contest", element("b", "", show(home)), element("b", "", show(away)), bar);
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
    element(
      "div",
      "row",
      ...[layer.cards.home, layer.cards.away].map((count) => tallies(["card", format(count)])),
    ),
  ],
  /** @param {{home: number | null, away: number | null}} layer */
  possession: (layer, format) => [contest(layer, (share) => format(share, "percent"))],
  /** @param {{home: number, away: number, leaders: Runner[]}} layer */
  distance: (layer, format) => [
    contest(layer, (metres) => format((metres ?? 0) / 1000, "kilometer")),
    ...layer.leaders.map(({ id, metres, team }) => row(id, format(metres, "meter"), team)),
  ],
  /** @param {{leaders: Runner[]}} layer */
  speed: (layer, format) =>
    layer.leaders.map(({ id, kmh, team }) => row(id, format(kmh, "kilometer-per-hour"), team)),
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
    row(layer.id, tallies(["goal", format(layer.goals)], ["card", format(layer.cards)]), layer.team),
    radar([{ position: layer.at, kind: layer.team }]),
    row(format(layer.metres, "meter"), format(layer.kmh, "kilometer-per-hour")),
  ],
};

/**
 * @param {import('./metadata.js').MatchEvent} event
 * @param {Overlay} overlay
 * @param {string} tag
 */
function eventLine(event, overlay, tag) {
  const cancelled = overlay.events.some((other) => other.type === "retract" && other.ref === event.seq);
  const mark = element("i", event.type === "card" && event.colour === "red" ? "red card" : event.type);
  const classes = `event ${event.team ?? ""} ${cancelled ? "cancelled" : ""}`;
  return element(tag, classes, mark, element("b", "", event.text), element("span", "", event.player ?? ""));
}

/**
 * What goes over the picture.
 * @param {Overlay} overlay
 */
export function drawOverlay(overlay) {
  const format = formatFor(overlay.language);
  const score = element("b", "", `${format(overlay.score.home)} – ${format(overlay.score.away)}`);
  const parts = [element("div", "scorebug", element("i", "home"), score, element("i", "away"))];
  if (overlay.sponsor) parts.push(element("div", "sponsor", overlay.sponsor));
  const kind = overlay.stats?.split(":")[0] ?? "";
  if (Object.hasOwn(LAYERS, kind)) {
    const figures = LAYERS[kind](/** @type {never} */ (overlay.layer), format);
    parts.push(element("div", "layer", element("h3", "", overlay.title ?? kind), ...figures));
  }
  const latest = overlay.events.at(-1);
  if (latest && overlay.time - latest.time < BANNER_MS) {
    parts.push(element("div", "banner", eventLine(latest, overlay, "div")));
  }
  return parts;
}

/**
 * Newest first.
 * @param {Overlay} overlay
 */
export const drawEvents = (overlay) =>
  overlay.events.map((event) => eventLine(event, overlay, "li")).reverse();
