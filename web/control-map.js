// The sites where the settings place them, each with its load, and the viewers who spill between them.
import { count, svg } from "./control-dom.js";

/** @typedef {import("./control-client.js").Site} Site */
/** @typedef {{x: number, y: number}} Point */

const WIDTH = 900;
const HEIGHT = 520;
const MOST_ARROWS = 24;

/** @type {(values: number[], size: number, margin: number) => number[]} */
function stretch(values, size, margin) {
  const least = Math.min(...values);
  const span = Math.max(...values) - least;
  return values.map((value) =>
    span === 0 ? size / 2 : margin + ((value - least) / span) * (size - 2 * margin),
  );
}

/**
 * Moves two points apart if they are nearer than `gap`. Points in the same place part at `angle`.
 * @type {(a: Point, b: Point, gap: number, angle: number) => void}
 */
function part(a, b, gap, angle) {
  const distance = Math.hypot(a.x - b.x, a.y - b.y);
  if (distance >= gap) return;
  const direction = distance === 0 ? angle : Math.atan2(a.y - b.y, a.x - b.x);
  const dx = (Math.cos(direction) * (gap - distance)) / 2;
  const dy = (Math.sin(direction) * (gap - distance)) / 2;
  Object.assign(a, { x: a.x + dx, y: a.y + dy });
  Object.assign(b, { x: b.x - dx, y: b.y - dy });
}

/**
 * Stretches the plane to fill the map, north up, and leaves room for an arrow between near neighbours.
 * @param {Site[]} sites
 * @param {number} radius
 * @returns {Map<string, Point>}
 */
function fit(sites, radius) {
  let points = sites.map(({ x, y }) => ({ x, y: -y }));
  for (let round = 0; round < 30; round++) {
    if (round > 0) points.forEach((a, i) => points.slice(0, i).forEach((b) => part(a, b, 4.6 * radius, i)));
    const xs = stretch(
      points.map((point) => point.x),
      WIDTH,
      radius + 30,
    );
    const ys = stretch(
      points.map((point) => point.y),
      HEIGHT,
      radius + 30,
    );
    points = xs.map((x, i) => ({ x, y: ys[i] }));
  }
  return new Map(sites.map((site, i) => [site.name, points[i]]));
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
    svg("text", label, end - start > 40 ? count(viewers) : ""),
  );
}

/** @param {Site[]} sites */
export function drawMap(sites) {
  const radius = Math.min(36, 105 / Math.sqrt(sites.length));
  const places = fit(sites, radius);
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
