// The control room: asks for the network's status and a match's totals each second, and draws them.
import { OperatorClient, WrongToken } from "./control-client.js";
import { byId, clock, count, html } from "./control-dom.js";
import { drawMap } from "./control-map.js";
import { drawSites, drawSponsors, drawTiles } from "./control-panels.js";

/** @typedef {import("./control-client.js").Status} Status */

const PERIOD_MS = 1000;
const HISTORY_LENGTH = 120;
const MOST_CHANGES = 12;
const TOKEN_KEY = "touchline.operator";

const matchPicker = /** @type {HTMLSelectElement} */ (byId("match"));
/** @type {import("./control-client.js").Figures[]} */
const recent = [];
/** @type {Map<string, string>} */
const conditions = new Map();

/** @type {(state: string, text: string) => void} */
function showHeadline(state, text) {
  byId("headline").className = state;
  byId("headline").textContent = text;
}

/** @param {Status} status */
function summarise({ sites, network }) {
  const troubles = ["down", "degraded", "full", "draining"].flatMap((state) => {
    const names = sites.filter((site) => site.state === state).map((site) => site.name);
    return names.length === 0
      ? []
      : [{ state, text: `${names.length > 3 ? `${names.length} sites` : names.join(", ")} ${state}` }];
  });
  const machines = `${count(network.machines_up)} of ${count(network.machines)} machines up`;
  showHeadline(
    troubles[0]?.state ?? "ok",
    [...troubles.map((trouble) => trouble.text), machines].join(" · "),
  );
}

/** @param {Status} status */
function noteChanges({ sites, time }) {
  const list = byId("change-list");
  for (const site of sites) {
    const condition = `${site.state}, ${site.machines_up} of ${site.machines} up`;
    if (conditions.has(site.name) ? conditions.get(site.name) !== condition : site.state !== "ok") {
      list.prepend(
        html(
          "li",
          { class: site.state },
          html("time", {}, clock(time)),
          `${site.name} `,
          html("span", {}, condition),
        ),
      );
    }
    conditions.set(site.name, condition);
  }
  while (list.childElementCount > MOST_CHANGES) list.lastElementChild?.remove();
}

/** @param {Status} status */
function showStatus(status) {
  recent.push(status.network);
  if (recent.length > HISTORY_LENGTH) recent.shift();
  byId("room").hidden = false;
  byId("room").classList.remove("stale");
  byId("source").textContent = `${clock(status.time)}, as ${status.seen_by} sees it`;
  byId("tiles").replaceChildren(...drawTiles(recent));
  byId("map").replaceChildren(...drawMap(status.sites));
  byId("sites").replaceChildren(...drawSites(status.sites));
  summarise(status);
  noteChanges(status);
  const listed = new Set([...matchPicker.options].map((option) => option.value));
  for (const { name } of [...status.matches].sort((a, b) => Number(a.ended) - Number(b.ended))) {
    if (!listed.has(name)) matchPicker.add(new Option(name, name));
  }
}

/** @param {OperatorClient} client */
async function showTotals(client) {
  try {
    if (matchPicker.value === "") throw new Error("no match has been created");
    const totals = await client.totals(matchPicker.value);
    byId("total").textContent = count(totals.total);
    byId("as-of").textContent = totals.final ? "final" : `complete as of ${clock(totals.complete_as_of)}`;
    byId("sponsors").replaceChildren(...drawSponsors(totals.sponsors));
  } catch (error) {
    byId("total").textContent = "–";
    byId("as-of").textContent = /** @type {Error} */ (error).message;
    byId("sponsors").replaceChildren();
  }
}

/**
 * Until the token is refused.
 * @param {string} token
 */
async function follow(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
  byId("sign-in").hidden = true;
  const client = new OperatorClient(token);
  for (;;) {
    try {
      showStatus(await client.status());
      await showTotals(client);
    } catch (error) {
      if (error instanceof WrongToken) break;
      byId("room").classList.add("stale");
      showHeadline("down", "No answer from the cluster, so these figures are old. Still trying.");
    }
    await new Promise((resume) => setTimeout(resume, PERIOD_MS));
  }
  sessionStorage.removeItem(TOKEN_KEY);
  byId("room").hidden = true;
  byId("sign-in").hidden = false;
  showHeadline("down", "That is not this cluster's operator token.");
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  follow(/** @type {HTMLInputElement} */ (byId("token")).value.trim());
});

// A link carries the token in its fragment, which no server sees. It should not stay on a shared screen.
const token = new URLSearchParams(location.hash.slice(1)).get("token") ?? sessionStorage.getItem(TOKEN_KEY);
history.replaceState(null, "", location.pathname);
if (token) follow(token);
else byId("sign-in").hidden = false;
