// The control room: signs in, then requests the network's status and a match's totals each second.
import { ChangeLog } from "./control-changes.js";
import { OperatorClient, WrongToken } from "./control-client.js";
import { byId, clock, count } from "./control-dom.js";
import { drawMap } from "./control-map.js";
import { drawMachines, drawMatches, drawOrigins, drawSites, drawTiles, stateOf } from "./control-panels.js";
import { TotalsPanel } from "./control-totals.js";

/** @typedef {import("./control-client.js").Status} Status */

const PERIOD_MS = 1000;
/** By then two statuses have been missed. */
const STALE_AFTER_MS = 3500;
const HISTORY_LENGTH = 120;
const TOKEN_KEY = "touchline.operator";
/** A node takes 16 KiB of headers, and the browser adds its own. */
const MAX_TOKEN_LENGTH = 8192;
/** The worst first. */
const TROUBLES = [
  "down",
  "stalled",
  "lagging",
  "unhealthy",
  "degraded",
  "full",
  "slow",
  "plain",
  "draining",
  "drained",
  "unknown",
];
const MAX_HEADLINE_NAMES = 2;
/** The operator's works too, but has more power than a screen needs. */
const WRONG_TOKEN = "That is not this cluster's monitor token";

const changes = new ChangeLog(byId("change-list"));
const totals = new TotalsPanel();
/** @type {import("./control-client.js").Figures[]} */
const recent = [];
/** @type {OperatorClient | null} The latest sign-in's. */
let activeClient = null;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let staleTimer;

/** @type {(state: string, text: string) => void} */
function showHeadline(state, text) {
  byId("headline").className = state;
  byId("headline").textContent = text;
}

/** @param {Status} status */
function summarise({ origins, etcd = [], matches, sites, network, lost, problems = [] }) {
  const troubles = TROUBLES.flatMap((state) =>
    Object.entries({
      origins,
      "etcd members": etcd,
      matches,
      sites: sites.map((site) => ({ name: site.name, state: stateOf(site) })),
    }).flatMap(([kind, members]) => {
      const names = members.flatMap((member) => (member.state === state ? [member.name] : []));
      const subject = names.length > MAX_HEADLINE_NAMES ? `${names.length} ${kind}` : names.join(", ");
      return names.length === 0 ? [] : [{ state, text: `${subject} ${state}` }];
    }),
  );
  if (lost.length > 0) {
    const impressions = lost.reduce((sum, loss) => sum + loss.impressions, 0);
    const howMany = impressions > 0 ? `at least ${count(impressions)}` : "possibly some";
    troubles.unshift({ state: "down", text: `${howMany} impressions lost` });
  }
  troubles.push(...problems.map((text) => ({ state: "degraded", text })));
  const texts = troubles.map((trouble) => trouble.text);
  if (network.short_of) texts.push(`short of ${network.short_of}`);
  const machines = `${count(network.machines_up)} of ${count(network.machines)} machines up`;
  showHeadline(troubles[0]?.state ?? "ok", [...texts, machines].join(" · "));
}

/** @param {Status} status */
function showStatus(status) {
  recent.push(status.network);
  if (recent.length > HISTORY_LENGTH) recent.shift();
  byId("room").hidden = false;
  byId("room").classList.remove("stale");
  byId("source").textContent = `${clock(status.time)}, as ${status.seen_by} sees it`;
  byId("tiles").replaceChildren(...drawTiles(recent));
  byId("sites").replaceChildren(...drawSites(status.sites));
  byId("origins").replaceChildren(
    ...drawOrigins([...status.origins, ...(status.etcd ?? []).filter(({ state }) => state === "down")]),
  );
  byId("matches").replaceChildren(...drawMatches(status.matches));
  byId("machines").replaceChildren(...drawMachines(status.sites));
  drawMap(byId("map"), status.sites);
  summarise(status);
  changes.update(status);
  totals.listMatches(status.matches);
}

/** Whatever the page last knew, it now claims nothing to be live or well. */
function showStale() {
  byId("room").classList.add("stale");
  for (const state of document.querySelectorAll(
    "#origins span, #matches li:not(.ended) span, #sites td:nth-child(2)",
  )) {
    state.textContent = "unknown";
  }
  showHeadline("down", "No origin answers, so any figures here are old. Still trying.");
  changes.interrupt();
}

/** @param {string} reason */
function signOut(reason) {
  clearTimeout(staleTimer);
  activeClient = null;
  sessionStorage.removeItem(TOKEN_KEY);
  byId("room").hidden = true;
  byId("sign-in").hidden = false;
  showHeadline("down", reason);
}

/**
 * Until the token is refused, or another takes its place.
 * @param {OperatorClient} client
 */
async function follow(client) {
  /** @param {number} ageMs */
  const expectNews = (ageMs) => {
    clearTimeout(staleTimer);
    staleTimer = setTimeout(showStale, STALE_AFTER_MS - ageMs);
  };
  activeClient = client;
  clearTimeout(staleTimer);
  while (activeClient === client) {
    const answer = await client.status().catch((/** @type {Error} */ error) => error);
    if (activeClient !== client) return;
    if (answer instanceof WrongToken) {
      signOut(`${WRONG_TOKEN}.`);
    } else if (answer instanceof Error) {
      showStale();
    } else {
      showStatus(answer.status);
      expectNews(answer.ageMs);
      totals.refresh(client);
    }
    await new Promise((resume) => setTimeout(resume, PERIOD_MS));
  }
}

/** @param {string} pasted */
function signIn(pasted) {
  // Chat and mail programs add spaces and invisible characters. A header can hold only printable ASCII.
  const token = pasted.replace(/[\s\p{Cf}]/gu, "");
  const [odd] = token.match(/[^!-~]/u) ?? [];
  if (odd) {
    signOut(`${WRONG_TOKEN}: no token holds “${odd}”. Copy it again.`);
    return;
  }
  if (token.length > MAX_TOKEN_LENGTH) {
    signOut(`${WRONG_TOKEN}: it is far too long. Copy it again.`);
    return;
  }
  sessionStorage.setItem(TOKEN_KEY, token);
  byId("sign-in").hidden = true;
  showHeadline("unknown", "Connecting…");
  follow(new OperatorClient(token));
}

/** A link carries the token in its fragment, which no server sees. It should not stay on a shared screen. */
function takeLinkedToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  history.replaceState(null, "", location.pathname);
  return token;
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(/** @type {HTMLInputElement} */ (byId("token")).value);
});
addEventListener("hashchange", () => {
  const token = takeLinkedToken();
  if (token) signIn(token);
});

const firstToken = takeLinkedToken() ?? sessionStorage.getItem(TOKEN_KEY);
if (firstToken) signIn(firstToken);
else byId("sign-in").hidden = false;
