// The sites where the settings place them, each with its load, and the viewers who spill between them.
import { count, svg } from "./control-dom.js";

/** @typedef {import("./control-client.js").Site} Site */
/** @typedef {{x: number, y: number}} Point */

const WIDTH = 900;
const HEIGHT = 520;
const MOST_ARROWS = 24;

/**
 * Stretches the plane to fill the map, north up. Sites that share a place would hide each other, so then
 * all of them go round a circle instead.
 * @param {Site[]} sites
 * @param {number} margin
 * @returns {Map<string, Point>}
 */
function fit(sites, margin) {
  const distinct = new Set(sites.map(({ x, y }) => `${x},${y}`)).size === sites.length;
  const turn = (2 * Math.PI) / sites.length;
  const given = distinct ? sites : sites.map((_, i) => ({ x: Math.cos(i * turn), y: Math.sin(i * turn) }));
  const span = (/** @type {number[]} */ values) => Math.max(...values) - Math.min(...values);
  const spread = (/** @type {number[]} */ values, /** @type {number} */ size) => {
    const middle = Math.min(...values) + span(values) / 2;
    return values.map((value) => size / 2 + ((value - middle) / (span(values) || 1)) * (size - 2 * margin));
  };
  const xs = spread(
    given.map((p) => p.x),
    WIDTH,
  );
  const ys = spread(
    given.map((p) => -p.y),
    HEIGHT,
  );
  return new Map(sites.map((site, i) => [site.name, { x: xs[i], y: ys[i] - 8 }]));
}

/**
 * @param {Site} site
 * @param {Point} at
 * @param {number} radius
 */
function drawSite(site, at, radius) {
  const load = site.viewers / Math.max(site.capacity, 1);
  const ring = { r: radius, "stroke-width": radius / 4 };
  const size = 7 + radius / 4;
  const measured = site.state !== "down" && site.state !== "draining";
  return svg(
    "g",
    { class: site.state, transform: `translate(${at.x} ${at.y})`, "font-size": size },
    svg(
      "title",
      {},
      `${site.name}: ${count(site.viewers)} of ${count(site.capacity)} viewers, ${site.state}`,
    ),
    svg("circle", { ...ring, class: "track" }),
    svg("circle", {
      ...ring,
      class: "load",
      pathLength: 1,
      "stroke-dasharray": `${Math.min(load, 1)} 1`,
      transform: "rotate(-90)",
    }),
    svg("text", {}, measured ? `${Math.round(100 * load)}%` : site.state.slice(0, 5)),
    svg("text", { class: "name", y: radius * 1.15 + size * 0.8 }, site.name),
  );
}

/**
 * Drawn a little to one side, so that the two directions between a pair of sites both show.
 * @param {{from: Point, to: Point, viewers: number}} spill
 * @param {number} largest
 * @param {number} radius
 */
function drawSpill({ from, to, viewers }, largest, radius) {
  const angle = (Math.atan2(to.y - from.y, to.x - from.x) * 180) / Math.PI;
  const start = radius * 1.25;
  const end = Math.hypot(to.x - from.x, to.y - from.y) - start;
  const width = 1 + (4 * viewers) / largest;
  const head = 6 + width;
  const label = {
    transform: `translate(${(start + end) / 2} 0) rotate(${-angle})`,
    "font-size": 7 + radius / 5,
  };
  return svg(
    "g",
    { class: "spill", transform: `translate(${from.x} ${from.y}) rotate(${angle}) translate(0 5)` },
    svg("line", { x1: start, x2: Math.max(start, end - head), "stroke-width": width }),
    svg("polygon", { points: `${end},0 ${end - head},${head / 2} ${end - head},${-head / 2}` }),
    svg("text", label, end - start > 50 ? count(viewers) : ""),
  );
}

/** @param {Site[]} sites */
export function drawMap(sites) {
  const radius = Math.min(36, 105 / Math.sqrt(sites.length));
  const places = fit(sites, radius + 30);
  const place = (/** @type {string} */ name) => places.get(name) ?? { x: WIDTH / 2, y: HEIGHT / 2 };
  const spills = sites
    .flatMap((site) =>
      Object.entries(site.guests).map(([from, viewers]) => ({
        from: place(from),
        to: place(site.name),
        viewers,
      })),
    )
    .sort((a, b) => b.viewers - a.viewers)
    .slice(0, MOST_ARROWS);
  return [
    ...spills.map((spill) => drawSpill(spill, spills[0].viewers, radius)),
    ...sites.map((site) => drawSite(site, place(site.name), radius)),
  ];
}
