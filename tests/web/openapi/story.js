// Uses every operation of the API, in an order that gives each something to answer with.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { LOGO } from "../publisher.js";
import { CHOICES, eventually, run } from "../support.js";

export const CATALOGUE = {
  languages: ["en", "es"],
  stats: ["score", "radar"],
  sponsors: ["aurora", "kestrel"],
  teams: { home: { name: "Harbour Town", short: "HAR", colour: "#e11d48" }, away: { name: "Upland" } },
  players: { h9: "Ana Silva" },
  billing: "delivered",
  cost: 10,
  rewind_s: 600,
  max_segment_s: 4,
  max_kbit_s: 500,
  protection: { scheme: "cbcs", rotate_s: 600 },
};

/** Sends a change with the version or the epoch that it follows. */
export const inOrder = (call) => async (id, values, expected) => {
  const listed = values.match && (await call("listMatches", {})).body.matches;
  const after = listed
    ? listed.find(({ match }) => match === values.match).version
    : (await call("getClusterMap", {})).body.epoch;
  return call(id, { ...values, after }, expected);
};

/** Publishes, dresses, ends and deletes a match of its own. */
export async function publish(call, video) {
  const match = "by-hand";
  const change = (id, values, expected) => inOrder(call)(id, { match, ...values }, expected);
  await call("getCatalogue", { match }, 404);
  await call("createMatch", { match, body: CATALOGUE }, 201);
  await call("createMatch", { match, body: { ...CATALOGUE, cost: 11 } }, 409);

  const time = Date.now();
  const event = (id, more) => change("publishEvents", { body: { source: "desk", id, time, ...more } });
  await event("p1", { type: "period", period: "first_half" });
  await event("g1", { type: "goal", team: "home", player: "h9" });
  await event("t1", {
    type: "tracking",
    ball: { x: 9, y: -3 },
    players: [{ id: "h9", team: "home", x: 8, y: 2 }],
  });
  await event("p2", { type: "period", period: "shootout" });
  await event("k1", { type: "shootout_kick", team: "away", scored: true });
  assert.equal((await call("listEvents", { match, from: 1 })).body.events.length, 4);

  await change("publishInit", { body: video.init }, 201);
  const segment = { body: video.segments[0], "Touchline-Time": time };
  assert.equal((await change("publishSegment", { ...segment, segment: 1 }, 409)).body.expected, 0);
  await change("publishSegment", { ...segment, segment: 0 }, 201);

  const sponsor = "zest";
  const details = { text: "Drink Zest", colour: "#00aa88", click: "https://zest.example/" };
  await change("setSponsor", { sponsor, body: details }, 201);
  await call("setSponsor", { match, sponsor, body: {} }, 307);
  await change("setLogo", { sponsor, body: LOGO });
  await change("setCrest", { side: "home", body: LOGO });
  await change("setPlayers", { body: { h9: "Ana", a7: { name: "Son Heung-min", short: "Son" } } });
  await change("setTheme", {
    body: { font: "Inter", colours: { panel: "#16213c" }, phrases: { es: { goal: "Gol" } } },
  });
  const turns = { sponsors: [{ sponsor, weight: 2, countries: ["GB"], cap_s: 600, goal: 9 }] };
  const moments = [{ sponsor: "aurora", after: "goal", duration_s: 20 }];
  await change("setPackage", { package: "mix", body: { ...turns, moments, goals_by_s: 600 } }, 201);
  await change("setPackage", {
    package: "mix",
    body: (await call("listPackages", { match })).body.packages.mix,
  });
  await change("setTerritories", { body: { allow: ["GB"] } });
  await eventually("the logo", async () => (await call("listSponsors", { match })).body.sponsors.zest?.logo);
  for (const id of ["getCatalogue", "getPlayers", "getTheme", "getTeams", "getResult", "getTerritories"]) {
    await call(id, { match });
  }
  for (const id of ["listPackages", "listPeriods", "getLogo", "getCrest"]) {
    await call(id, { match, sponsor, side: "home" });
  }
  assert.ok((await call("join", { match, body: CHOICES }, 403)).body.blackout);
  const { logo } = (await call("listSponsors", { match })).body.sponsors.zest;
  await call("readBlob", { hash: logo.split("v=")[1] });
  for (const id of ["withdrawPackage", "removeLogo", "withdrawSponsor"]) {
    await change(id, { package: "mix", sponsor }, 204);
  }
  await change("removeCrest", { side: "home" });

  await change("endMatch");
  await eventually("the result", async () => (await call("getResult", { match })).body.score);
  await change("deleteMatch", {}, 409);
  await change("deleteMatch", { force: true }, 204);
}

export async function encodeAndMark(call, video) {
  const match = "encoded";
  const change = (id, values) => inOrder(call)(id, { match, ...values });
  await call("createMatch", { match, body: CATALOGUE }, 201);
  const { encoder } = (await call("addEncoder", { match, body: { name: "main" } }, 201)).body;
  const upload = { match, encoder, "Touchline-Delay": 0 };
  await call("uploadFile", { ...upload, file: "init.mp4", body: video.init }, 201);
  await call("postFile", { ...upload, file: "0.m4s", body: video.segments[0] }, 201);
  await call("forgetFile", { ...upload, file: "0.m4s" });
  await change("setDelay", { body: { delay_ms: 3000 } });

  const { languages, stats, sponsors } = CATALOGUE;
  const pictures = { compositor: "pixels", pictures: ["cards"], ad_free_pictures: ["clean"] };
  await call("createMatch", { match: "marked", body: { languages, stats, sponsors, ...pictures } }, 201);
  await change("setMark", { match: "marked", body: { duration_s: 60 } });
  assert.equal((await call("listMarks", { match: "marked" })).body.marks.length, 1);
  await call("getCatalogue", { match: "marked" });
}

/** `viewer` has a session of the live match, and `call` goes to its edge. */
export async function watch(call, viewer, segment) {
  const values = { ...viewer, segment, track: 1, subtitles: 0 };
  const { body: media } = await call("getSegment", { ...values, wait: 10_000 });
  await call("acknowledge", { ...values, body: { receipts: [media.match(/"receipt":"([^"]*)/)[1]] } });
  await call("acknowledge", { ...values, body: { receipts: ["another's"] } }, 403);
  await call("getTrackSegment", { ...values, wait: 10_000 });
  await call("getSegment", { ...values, segment: segment + 1000 }, 404);
  await call("getSegment", { ...values, token: "made-up" }, 401);
  for (const id of `getMasterPlaylist getKeyFramePlaylist getKeyFrame getTrackPlaylist getSubtitlePlaylist
    getSubtitleText getSubtitleInit getSubtitleSegment getManifest getClock getTimeline getSessionResult
    getPreferences`.split(/\s+/)) {
    await call(id, values);
  }
  const { body: playlist } = await call("getPlaylist", values);
  const key = playlist.match(/keys\/(\w+)/)[1];
  await call("getKey", { ...values, key });
  await call("getLicence", { ...values, body: { kids: [Buffer.from(key, "hex").toString("base64url")] } });
  await call("getInit", values);
  await call("getTrackInit", values);
  await call("holdStandby", { ...values, wait: 0, from: viewer.edge }, 204);

  const body = { ...CHOICES, language: "es", sender: "phone", attempt: 1 };
  await call("changePreferences", { ...values, body });
  await call("changePreferences", { ...values, body: { ...body, stats: "radar" } }, 409);
  await call("changePreferences", { ...values, body: { ...CHOICES, stats: "speed" } }, 422);
  await call("changePreferences", { ...values, body: CHOICES }, 307);
  await call("getSharedObject", await sharedObject(call, values));
}

/** The parts of the path of a segment at the CDN. */
async function sharedObject(call, values) {
  const url = await eventually("the CDN", async () =>
    (await call("getSegment", { ...values, wait: 10_000, cdn: "1" })).headers.get("Touchline-Video"),
  );
  const [matchId, tag, track, ...rest] = new URL(url).pathname.split("/").slice(3);
  return { match_id: +matchId, tag: +tag, track: +track, file: rest.pop(), form: rest.pop() };
}

async function sessionsOf(call, viewer) {
  const listed = [];
  for (let cursor = 0; cursor !== null;) {
    const { body } = await call("getImpressions", { ...viewer, by: "session", cursor });
    listed.push(...body.sessions);
    cursor = body.next;
  }
  return listed;
}

export async function runBreak(call, viewer, folder) {
  const change = (id, values, expected) =>
    inOrder(call)(id, { ...viewer, creative: "boots", ...values }, expected);
  const file = join(folder, "boots.mp4");
  await run(
    "ffmpeg",
    ..."-v error -f lavfi -i color=red:size=160x90:rate=10[out0];sine[out1] -t 2".split(" "),
    file,
  );
  await call("getAds", viewer);
  await change("uploadCreative", { body: readFileSync(file) }, 201);
  await change("planAds", { body: { ads: [{ creative: "boots", weight: 2, languages: ["en", "es"] }] } });
  await change("startBreak", { body: { duration_s: 2 } }, 201);
  const { first_segment: segment } = (await call("getAds", viewer)).body.latest_break;

  const { body: media } = await call("getSegment", { ...viewer, segment, wait: 10_000 });
  const byStretch = async () => (await call("getImpressions", { ...viewer, by: "stretch" })).body;
  await eventually("the delivery", async () => (await byStretch()).delivered.ads.boots);
  assert.ok((await sessionsOf(call, viewer)).some(({ delivered }) => delivered?.ads));
  await call("acknowledge", { ...viewer, body: { receipts: [media.match(/"receipt":"([^"]*)/)[1]] } });
  await call("getSharedVariant", await sharedObject(call, { ...viewer, segment }));
  await change("endBreak", {}, 204);
  await change("withdrawCreative", {}, 204);
}

export async function readImpressions(call, viewer) {
  await eventually("the ad's count", async () => (await call("getImpressions", viewer)).body.ads.boots);
  const { runs } = (await call("getSessionImpressions", viewer)).body;
  assert.equal(runs.length, 1);
  assert.ok((await sessionsOf(call, viewer)).some(({ ads }) => ads));
  // The one request that takes fewer tokens than its operation does.
  const audience = { ...viewer, by: "viewer", sponsor: "aurora", cuts: "1", only: "operator" };
  await eventually("the viewers", async () => (await call("getImpressions", audience)).body.sessions.length);
}

export async function endSessions(call, viewer, sub) {
  const values = { ...viewer, sessions: viewer.session };
  assert.ok((await call("getPlayback", values)).body[viewer.session]);
  assert.ok((await call("findSession", values)).body.joined);
  assert.ok((await call("findMember", { ...values, body: { sub } })).body.joined);
  await call("leave", values, 204);
  await call("revokeSession", values);
  await inOrder(call)("revokeMembers", { body: { sub } });
  await inOrder(call)("restoreMembers", { body: { subs: [sub] } });
  await inOrder(call)("eraseMember", { body: { sub } });
  await call("eraseMemberFromMatch", { ...values, body: { sub } });
}

export async function operate(call) {
  for (const id of `getHealth getReadiness getHealthMetrics getMetrics getStatus listMachines listTargets
    getDescription`.split(/\s+/)) {
    await call(id, {});
  }
  await call("openControlRoom", {}, 307);
  await call("getPage", { file: "watch.html" });

  const { copy } = (await call("copyLedger", {}, 201)).body;
  await call("readLedgerCopy", { copy, offset: 0 });
  await call("readRecords", { folder: "map" });
  await call("readArchivedBlob", { match_id: 1, page: 0, hash: "00".repeat(32) }, 503);
  await call("readRevocations", { page: "1" }, 503);
  const { version } = (await call("getRestartLease", {})).body;
  assert.ok((await call("setRestartLease", { after: version, body: "" })).body.written);

  const { origin_rtt_ms, sites, nodes } = (await call("getClusterMap", {})).body;
  await inOrder(call)("setRoster", { body: { origin_rtt_ms, sites, nodes } });
  const machine = { scope: "machines", name: nodes.findLast(({ role }) => role === "edge").name };
  await inOrder(call)("drainForRestart", machine);
  await inOrder(call)("undrain", machine);
  await inOrder(call)("drain", machine);
  await call("getStatus", {});
  const isEmpty = ({ name, shards }) => name === machine.name && shards === 0;
  await eventually("the drain", async () => (await call("getClusterMap", {})).body.nodes.some(isEmpty));
  await inOrder(call)("remove", machine);
}
