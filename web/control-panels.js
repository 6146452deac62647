// The control room's figures: tiles with their recent history, the table of sites, and sponsors' totals.
import { count, html, millis, percent, svg } from "./control-dom.js";

/** @typedef {import("./control-client.js").Figures} Figures */
/** @typedef {import("./control-client.js").Site} Site */

/** @param {number} rate */
const perSecond = (rate) => `${count(rate)}/s`;

/**
 * @typedef {object} Tile
 * @property {string} title
 * @property {(now: Figures) => number | null} value
 * @property {(value: number) => string} show
 * @property {(now: Figures) => string} note
 * @property {number} [limit] A value above it wants attention.
 */
/** @type {Tile[]} */
const TILES = [
  { title: "Viewers", value: (n) => n.viewers, show: count, note: (n) => `of ${count(n.capacity)}` },
  {
    title: "Wait, slowest 1%",
    value: (n) => n.wait_p99_ms,
    show: millis,
    note: (n) => `median ${millis(n.wait_p50_ms)}`,
    limit: 300,
  },
  {
    title: "Plain share",
    value: (n) => n.plain_share,
    show: percent,
    note: (n) => `of ${perSecond(Math.round(n.segments_per_s))}`,
    limit: 0,
  },
  {
    title: "Joins refused",
    value: (n) => n.refused_per_s,
    show: perSecond,
    note: (n) => `${perSecond(n.joins_per_s)} joined`,
    limit: 0,
  },
  { title: "Feed lag", value: (n) => n.feed_lag_ms, show: millis, note: () => "worst machine", limit: 500 },
];

/** @param {number[]} values */
function sparkline(values) {
  const top = Math.max(...values) || 1;
  const points = values.map((value, i) => `${i},${1 - value / top}`).join(" ");
  return svg(
    "svg",
    { viewBox: `0 0 ${Math.max(values.length - 1, 10)} 1`, preserveAspectRatio: "none" },
    svg("polyline", { points }),
  );
}

/** @param {Figures[]} history The oldest first. */
export function drawTiles(history) {
  const now = history[history.length - 1];
  return TILES.map((tile) => {
    const value = tile.value(now);
    return html(
      "div",
      { class: (value ?? 0) > (tile.limit ?? Infinity) ? "tile warning" : "tile" },
      html("h2", {}, tile.title),
      html("strong", {}, value === null ? "–" : tile.show(value)),
      html("small", {}, tile.note(now)),
      sparkline(history.map((then) => tile.value(then) ?? 0)),
    );
  });
}

/** @type {(attributes: Record<string, string>, cells: (Node | string)[]) => HTMLElement} */
const row = (attributes, cells) => html("tr", attributes, ...cells.map((cell) => html("td", {}, cell)));

/**
 * Sites that want attention come first.
 * @param {Site[]} sites
 */
export function drawSites(sites) {
  return [...sites]
    .sort((a, b) => Number(a.state === "ok") - Number(b.state === "ok"))
    .map((site) =>
      row({ class: site.state, title: site.silent.length > 0 ? `Silent: ${site.silent.join(", ")}` : "" }, [
        site.name,
        site.state,
        `${site.machines_up} of ${site.machines}`,
        count(site.viewers),
        count(site.capacity),
        count(Object.values(site.guests).reduce((sum, viewers) => sum + viewers, 0)),
        millis(site.wait_p50_ms),
        millis(site.wait_p99_ms),
        percent(site.plain_share),
        perSecond(site.refused_per_s),
        millis(site.feed_lag_ms),
      ]),
    );
}

/** @param {Record<string, number>} sponsors */
export function drawSponsors(sponsors) {
  const ranked = Object.entries(sponsors).sort((a, b) => b[1] - a[1]);
  return ranked.map(([name, impressions]) => {
    const bar = svg("rect", {
      width: `${(100 * impressions) / (ranked[0][1] || 1)}%`,
      height: "100%",
      rx: 2,
    });
    return row({ title: name }, [name, svg("svg", {}, bar), count(impressions)]);
  });
}
