// The control room's figures: tiles with their recent history, and the tables.
import { count, html, load, millis, percent, seconds, svg } from "./control-dom.js";

/** @typedef {import("./control-client.js").Figures} Figures */
/** @typedef {import("./control-client.js").Site} Site */

const MAX_ENDED_MATCHES = 3;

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
  {
    title: "Viewers",
    value: (n) => n.viewers,
    show: count,
    note: (n) => `limit ${count(n.limit)}${n.limit < n.capacity ? `, capacity ${count(n.capacity)}` : ""}`,
  },
  {
    title: "Delay, slowest machine",
    value: (n) => n.delay_ms,
    show: millis,
    note: (n) => (n.short_of ? `short of ${n.short_of}` : "its slowest 1%"),
    limit: 300,
  },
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
  { title: "Feed lag", value: (n) => n.feed_lag_ms, show: millis, note: () => "slowest site", limit: 500 },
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

/** @param {Site} site */
export const stateOf = (site) =>
  site.state === "draining" && !site.draining?.length ? "drained" : site.state;

/** The most urgent first. A full network has many full sites, which must not hide a slow one. */
const SITE_STATES = ["down", "degraded", "slow", "plain", "full", "unknown", "draining", "ok"];

/**
 * Sites that want attention come first.
 * @param {Site[]} sites
 */
export function drawSites(sites) {
  return [...sites]
    .sort((a, b) => SITE_STATES.indexOf(a.state) - SITE_STATES.indexOf(b.state))
    .map((site) =>
      row({ class: site.state }, [
        site.name,
        stateOf(site),
        site.short_of ?? (site.state === "full" && site.limit === site.capacity ? "capacity" : ""),
        `${site.machines_up} of ${site.machines}`,
        count(site.viewers),
        count(site.limit),
        load(site),
        count(Object.values(site.guests).reduce((sum, viewers) => sum + viewers, 0)),
        millis(site.delay_ms),
        millis(site.wait_p50_ms),
        percent(site.plain_share),
        perSecond(site.refused_per_s),
        millis(site.feed_lag_ms),
      ]),
    );
}

/** @param {NonNullable<Site["draining"]>[number]} machine */
function drawDraining({ name, shards, viewers, silent }) {
  const left = silent
    ? "silent, and may have deliveries to store"
    : `${count(shards)} shards and ${viewers === null ? "perhaps some" : count(viewers)} viewers left`;
  return html("li", { class: "warning" }, html("span", {}, "draining"), ` ${name}`, html("small", {}, left));
}

/** @type {(machine: {name: string, problem: string}, state: string) => HTMLElement} */
const drawProblem = ({ name, problem }, state) =>
  html("li", { class: state }, html("span", {}, state), ` ${name}`, html("small", {}, problem));

/**
 * One line for each site that has machines out of service, and one for each machine that is unhealthy, slow or
 * on its way out.
 * @param {Site[]} sites
 */
export function drawMachines(sites) {
  /** @type {(site: Site, names: string[], state: string, label: string) => HTMLElement[]} */
  const line = (site, names, state, label) => {
    const listed = names.length === site.machines ? `all of ${site.name}` : names.join(", ");
    return names.length === 0 ? [] : [html("li", { class: state }, html("span", {}, label), ` ${listed}`)];
  };
  const lines = [
    ...sites.flatMap((site) => line(site, site.silent, "down", "silent")),
    ...sites.flatMap((site) => site.unhealthy ?? []).map((each) => drawProblem(each, "unhealthy")),
    ...sites.flatMap((site) => site.slow ?? []).map((each) => drawProblem(each, "slow")),
    ...sites.flatMap((site) => site.draining ?? []).map(drawDraining),
    ...sites.flatMap((site) => line(site, site.drained, "draining", "drained")),
  ];
  return lines.length > 0 ? lines : [html("li", {}, "None")];
}

/** @param {{name: string, state: string, problem?: string}[]} origins */
export function drawOrigins(origins) {
  return origins.map(({ name, state, problem }) =>
    html("li", { class: state }, `${name} `, html("span", {}, state), html("small", {}, problem ?? "")),
  );
}

/**
 * Every match that runs, and the last few that have ended.
 * @param {import("./control-client.js").Match[]} matches
 */
export function drawMatches(matches) {
  const ended = matches.filter((match) => match.ended).slice(-MAX_ENDED_MATCHES);
  const isWell = (/** @type {typeof matches[number]} */ match) =>
    match.state === "live" && !match.silent_suppliers;
  const running = matches
    .filter((match) => !match.ended)
    .sort((a, b) => Number(isWell(a)) - Number(isWell(b)) || (b.viewers ?? 0) - (a.viewers ?? 0));
  const lines = [...running, ...ended.reverse()].map((match) => {
    const facts = [`${count(match.segments)} segments`];
    if (match.viewers) facts.unshift(`${count(match.viewers)} ${match.viewers === 1 ? "viewer" : "viewers"}`);
    if (match.plain_share) facts.push(`${(100 * match.plain_share).toFixed(1)}% plain`);
    if (match.slow_share) facts.push(`${(100 * match.slow_share).toFixed(1)}% slow`);
    if (match.stalls_per_s) facts.push(`${match.stalls_per_s.toFixed(1)} stalls a second`);
    if (match.newest_age_ms !== undefined) facts.push(`newest ${seconds(match.newest_age_ms)} ago`);
    if (match.lag_ms !== undefined) facts.push(`encoder lag ${seconds(match.lag_ms)}`);
    if (match.events_age_ms !== undefined) facts.push(`last event ${seconds(match.events_age_ms)} ago`);
    if (match.discontinuities) facts.push(`discontinuities: ${count(match.discontinuities)}`);
    if (match.empty_tracks) {
      facts.push(`viewers must reload, as the encoder sends nothing like ${match.empty_tracks.join(" or ")}`);
    }
    facts.push(...(match.goes_without ?? []));
    if (match.left_out) facts.push(`left out: ${match.left_out.join(", ")}`);
    const details = html("small", {}, facts.join(" · "));
    const state = html("span", {}, match.state, match.silent_suppliers ? ", with a silent supplier" : "");
    const shade = match.state === "live" && !isWell(match) ? "warning" : match.state;
    return html("li", { class: shade }, `${match.name} `, state, details);
  });
  return lines.length > 0 ? lines : [html("li", {}, "None yet")];
}

/**
 * @param {Record<string, number>} sponsors
 * @param {Record<string, number>} delivered Segments that reached players which send no receipts.
 */
export function drawSponsors(sponsors, delivered = {}) {
  const deliveries = new Map(Object.entries(delivered));
  const counts = new Map([...deliveries.keys()].map((name) => [name, 0]));
  for (const [name, impressions] of Object.entries(sponsors)) counts.set(name, impressions);
  const ranked = [...counts].sort((a, b) => b[1] - a[1]);
  return ranked.map(([name, impressions]) => {
    const bar = svg("rect", {
      width: `${(100 * impressions) / (ranked[0][1] || 1)}%`,
      height: "100%",
      rx: 2,
    });
    const besides = deliveries.get(name);
    const figures = html(
      "span",
      {},
      count(impressions),
      besides ? html("small", {}, ` and ${count(besides)} delivered`) : "",
    );
    return row({ title: name }, [html("div", { dir: "auto" }, name), svg("svg", {}, bar), figures]);
  });
}
