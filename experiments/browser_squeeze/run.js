// Plays the browser module in Chromium behind a rehearsal's shared queue, beside the rehearsal's own viewers. The
// browsers watch a second match, which has real video. It needs root.
// Usage: node experiments/browser_squeeze/run.js [--scenario FILE] [--browsers 6] [--web FOLDER,...]
// Browsers take the modules in those folders in turn, so that versions meet the same network.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { chmodSync, chownSync, mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { chromium } from "playwright-core";
import { encode, readClusterFile } from "../../tests/web/publisher.js";
import { CHOICES, FEED_LEAD_MS, eventually, run } from "../../tests/web/support.js";

const text = (fallback) => ({ type: "string", default: fallback });
const { values: options } = parseArgs({
  options: {
    program: text("build/release/touchline"),
    scenario: text("scenarios/squeeze.toml"),
    browsers: text("6"),
    seconds: text("140"),
    web: text("web"),
  },
});
const FIRST_UID = 61000;
const LATE_MS = 2300;

const folder = mkdtempSync(join(tmpdir(), "touchline-browser-squeeze-"));
chmodSync(folder, 0o755);
await encode({ dir: folder }, "video", Array(100).fill(2));
const dir = join(folder, "cluster");
const report = join(folder, "report.json");
const rehearsal = spawn(options.program, ["rehearse", options.scenario, "--dir", dir, "--report", report], {
  stdio: ["ignore", "pipe", "inherit"],
});
const rehearsed = once(rehearsal, "exit");
const enter = `--net=/proc/${rehearsal.pid}/ns/net`;
const inside = (command) => run("nsenter", enter, ...command.split(" "));
let printed = "";
rehearsal.stdout.on("data", (chunk) => (printed += chunk));

/** Runs in the page. */
async function watch(joining) {
  const { join, play } = await import("/ui/player.js");
  const log = (window.log = { played: [], loaded: [], asked: [], sites: [], errors: [], loads: [] });
  const { fetch } = window;
  window.fetch = (url, init) => (log.asked.push(url), fetch(url, init));
  const session = await join(joining);
  session.onServer = ({ site }) => log.sites.push(site);
  session.onLoad = (load) => log.loads.push(load);
  const { hls } = play({
    Hls: window.Hls,
    video: document.querySelector("video"),
    session,
    onSegment: ({ overlay }) => log.played.push({ ...overlay, at: Date.now() }),
    onError: ({ message }) => log.errors.push(message),
  });
  hls.on(window.Hls.Events.FRAG_LOADED, (_, { frag }) => log.loaded.push([frag.sn, Date.now()]));
}

/** A browser has a user of its own, whose packets get a viewer's address and so pass the queue. */
async function startBrowser(index, edges, token) {
  const uid = FIRST_UID + index;
  const modules = options.web.split(",");
  const web = modules[index % modules.length];
  const site = Math.floor(index / modules.length) % edges.length;
  const address = `127.200.${2 * site + 1}.${200 + index}`;
  const [, device] = (await inside("ip route show table 10")).match(/dev (\S+)/);
  await inside(`ip route add default dev ${device} src ${address} table ${uid}`);
  await inside(`ip rule add pref 5 iif lo uidrange ${uid}-${uid} lookup ${uid}`);
  const home = join(folder, String(uid));
  mkdirSync(home);
  chownSync(home, uid, uid);
  const executablePath = join(home, "launch");
  const launch = `#!/bin/sh\nHOME=${home} exec nsenter ${enter} -S ${uid} -G ${uid} chromium "$@"\n`;
  writeFileSync(executablePath, launch, { mode: 0o755 });
  const browser = await chromium.launchPersistentContext(home, {
    executablePath,
    args: [
      "--ignore-certificate-errors",
      "--disable-quic",
      "--host-resolver-rules=MAP *.* ~NOTFOUND, EXCLUDE 127.*",
    ],
  });
  const [page] = browser.pages();
  await page.goto(`${edges[site].url}/healthz`);
  await page.setContent('<video autoplay muted></video><script src="/ui/hls.min.js"></script>');
  await page.route("**/ui/*.js", (route) =>
    route.fulfill({ path: join(web, basename(route.request().url())) }),
  );
  await page.evaluate(watch, { edge: edges[site].url, match: "browsers", token, choices: CHOICES });
  await page.unrouteAll();
  return { web, browser, page, address, ports: new Set(), mostAtAHost: 0 };
}

/** A closed connection is listed for a minute more, unless it was reset. */
async function countConnections(viewer) {
  const rows = (await inside(`ss -Htan src ${viewer.address}`)).match(/.+/g) ?? [];
  const open = {};
  for (const [state, , , local, peer] of rows.map((row) => row.split(/\s+/))) {
    viewer.ports.add(`${local} ${peer}`);
    if (state === "ESTAB")
      viewer.mostAtAHost = Math.max(viewer.mostAtAHost, (open[peer] = (open[peer] ?? 0) + 1));
  }
}

function summarise({ played, loaded, asked, sites, errors, loads }, viewer, beganAt) {
  const publishedAt = (number) => played[0].time + FEED_LEAD_MS + 2000 * (number - played[0].segment);
  const waits = loaded
    .filter(([number]) => publishedAt(number) > played[0].at)
    .map(([number, at]) => ({ at, ms: at - publishedAt(number) }));
  const late = waits.filter(({ ms }) => ms > LATE_MS);
  const behindS = ({ segment, at }) => Math.round((at - publishedAt(segment)) / 100) / 10;
  return {
    web: viewer.web,
    played: played.length,
    inOrder: played.every(({ segment }, index) => segment === played[0].segment + index),
    errors: errors.length,
    late: late.length,
    worstMs: Math.max(...waits.map(({ ms }) => ms)),
    lastLateS: late.length && Math.round((late.at(-1).at - beganAt) / 1000),
    lastMs: waits.at(-1).ms,
    pictureS: [played[2], played.at(-1)].map(behindS).join(" to "),
    hedges: asked.filter((url) => url.includes("hedge=")).length,
    moves: sites.length - 1,
    connections: viewer.ports.size,
    atAHost: viewer.mostAtAHost,
    told: [...new Set(loads)].filter(Boolean).join(),
  };
}

const viewers = [];
let feed;
try {
  const began = await eventually(
    "the rehearsal",
    () => printed.match(/second 0 is at Unix ms (\d+)/),
    180_000,
  );
  const beganAt = Number(began[1]);
  const edges = readClusterFile({ dir }).nodes.filter(({ role }) => role === "edge");
  feed = spawn("nsenter", [
    enter,
    options.program,
    "feed",
    "--cluster",
    dir,
    "--match",
    "browsers",
    "--video",
    join(folder, "video"),
  ]);
  await sleep(4000);
  await Promise.all(
    Array.from({ length: Number(options.browsers) }, async (_, index) => {
      const token = await run(options.program, "token", "--cluster", dir);
      viewers.push(await startBrowser(index, edges, token.trim()));
    }),
  );
  for (; Date.now() < beganAt + 1000 * options.seconds; await sleep(500)) {
    await Promise.all(viewers.map(countConnections));
  }
  const rows = await Promise.all(
    viewers.map(async (viewer) => summarise(await viewer.page.evaluate(() => window.log), viewer, beganAt)),
  );
  console.table(rows);
  process.exitCode = rows.every(({ inOrder, errors, lastMs }) => inOrder && !errors && lastMs < LATE_MS)
    ? 0
    : 1;
  await rehearsed;
  const { late, last_late_s, connections, hedges, shared_queue } = JSON.parse(readFileSync(report, "utf8"));
  console.log("The rehearsal's viewers:", { late, last_late_s, connections, hedges, shared_queue });
} finally {
  await Promise.all(viewers.map(({ browser }) => browser.close()));
  feed?.kill();
  rehearsal.kill();
  await rehearsed;
  rmSync(folder, { recursive: true });
}
