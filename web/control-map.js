// The sites where the settings place them, each with its load, and the viewers who spill between them.
import { count, load, svg } from "./control-dom.js";

/** @typedef {import("./control-client.js").Site} Site */
/** @typedef {{x: number, y: number}} Point */
/** @typedef {{width: number, height: number, radius: number}} Layout In CSS pixels, so text keeps its size. */

const MAX_ARROWS = 24;
const MIN_FONT_PX = 11;
/** Between the centres of two sites, in radii. It leaves room for a name and an arrow. */
const SPACING = 4;

/**
 * The map grows taller where it is too narrow for its sites.
 * @param {number} siteCount
 * @param {number} width
 * @returns {Layout}
 */
function layOut(siteCount, width) {
  const usualHeight = Math.min(Math.max(0.5 * width, 240), 460);
  const radius = Math.min(Math.max(Math.sqrt((width * usualHeight) / siteCount) / 6.5, 19), 36);
  const neededHeight = (siteCount * (SPACING * radius) ** 2) / width;
  return { width, height: Math.round(Math.max(usualHeight, neededHeight)), radius };
}

/** @type {(values: number[], size: number, margin: number) => number[]} */
function stretch(values, size, margin) {
  const min = Math.min(...values);
  const span = Math.max(...values) - min;
  return values.map((value) =>
    span === 0 ? size / 2 : margin + ((value - min) / span) * (size - 2 * margin),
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
 * @param {Layout} layout
 * @returns {Map<string, Point>}
 */
function fit(sites, { width, height, radius }) {
  let points = sites.map(({ x, y }) => ({ x, y: -y }));
  for (let round = 0; round < 60; round++) {
    if (round > 0)
      points.forEach((a, i) => points.slice(0, i).forEach((b) => part(a, b, SPACING * radius, i)));
    const xs = stretch(
      points.map((point) => point.x),
      width,
      radius + 12,
    );
    const ys = stretch(
      points.map((point) => point.y),
      height,
      radius + 22,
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
  const ring = { r: radius, "stroke-width": radius / 4 };
  const size = Math.max(MIN_FONT_PX, 7 + radius / 4);
  const measured = !["draining", "down", "unknown"].includes(site.state);
  return svg(
    "g",
    { class: site.state, transform: `translate(${at.x} ${at.y})`, "font-size": size },
    svg("title", {}, `${site.name}: ${count(site.viewers)} of ${count(site.limit)} viewers, ${site.state}`),
    svg("circle", { ...ring, class: "track" }),
    svg("circle", {
      ...ring,
      class: "load",
      pathLength: 1,
      "stroke-dasharray": `${Math.min(site.viewers / Math.max(site.limit, 1), 1)} 1`,
      transform: "rotate(-90)",
    }),
    svg("text", {}, measured ? load(site) : site.state === "unknown" ? "?" : site.state.slice(0, 5)),
    svg("text", { class: "name", y: radius * 1.15 + size * 0.8 }, site.name),
    svg("text", { class: "trouble", y: -radius * 1.15 - size * 0.8 }, site.short_of ?? ""),
  );
}

/**
 * Drawn a little to one side, so that the two directions between a pair of sites both show.
 * @param {{from: Point, to: Point, viewers: number, displaced: boolean}} spill
 * @param {number} largest
 * @param {number} radius
 */
function drawSpill({ from, to, viewers, displaced }, largest, radius) {
  const angle = (Math.atan2(to.y - from.y, to.x - from.x) * 180) / Math.PI;
  const start = radius * 1.25;
  const end = Math.hypot(to.x - from.x, to.y - from.y) - start;
  const width = 1 + (4 * viewers) / largest;
  const head = 6 + width;
  const label = {
    transform: `translate(${(start + end) / 2} 0) rotate(${-angle})`,
    "font-size": Math.max(MIN_FONT_PX, 7 + radius / 5),
  };
  return svg(
    "g",
    {
      class: displaced ? "spill displaced" : "spill",
      transform: `translate(${from.x} ${from.y}) rotate(${angle}) translate(0 5)`,
    },
    svg("line", { x1: start, x2: Math.max(start, end - head), "stroke-width": width }),
    svg("polygon", { points: `${end},0 ${end - head},${head / 2} ${end - head},${-head / 2}` }),
    svg("text", label, end - start > 40 ? count(viewers) : ""),
  );
}

/**
 * The flows out of sites that are down have first call on the arrows, and are drawn on top.
 * @param {Element} map An `svg` element that is on screen.
 * @param {Site[]} sites
 */
export function drawMap(map, sites) {
  const layout = layOut(sites.length, map.clientWidth);
  const places = fit(sites, layout);
  const place = (/** @type {string} */ name) =>
    places.get(name) ?? { x: layout.width / 2, y: layout.height / 2 };
  const down = new Set(sites.filter((site) => site.state === "down").map((site) => site.name));
  const spills = sites
    .flatMap((site) =>
      Object.entries(site.guests).map(([from, viewers]) => ({
        from: place(from),
        to: place(site.name),
        viewers,
        displaced: down.has(from),
      })),
    )
    .sort((a, b) => Number(b.displaced) - Number(a.displaced) || b.viewers - a.viewers)
    .slice(0, MAX_ARROWS);
  const largest = Math.max(...spills.map((spill) => spill.viewers));
  map.setAttribute("height", String(layout.height));
  map.replaceChildren(
    ...spills.reverse().map((spill) => drawSpill(spill, largest, layout.radius)),
    ...sites.map((site) => drawSite(site, place(site.name), layout.radius)),
  );
}
