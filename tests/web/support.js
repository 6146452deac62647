// A real cluster, started as a user would start it, and headless Chromium.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const PROGRAM =
  process.env.TOUCHLINE_PROGRAM ?? fileURLToPath(new URL("../../build/release/touchline", import.meta.url));
export const CHOICES = { language: "en", stats: "score", sponsor: "aurora" };
/** `touchline feed` publishes each segment this long after its own time. */
export const FEED_LEAD_MS = 3000;

/**
 * A node that is short of processor time soon sends plain overlays, closes segments short and replaces late tracks.
 * Tests that judge pictures share their cores with browsers and encoders, and expect none of that.
 */
const PATIENT_TUNABLES = [
  "render_deadline_ms=20000",
  "old_render_ms=20000",
  "min_render_ms=2000",
  "old_work_ms=2000",
  "lease_timeout_ms=2000",
  "abandoned_after_ms=10000",
  "late_track_ms=20000",
].join();

export const run = async (program, ...args) => (await promisify(execFile)(program, args)).stdout;

export async function eventually(what, condition, timeoutMs = 60_000) {
  for (const deadline = Date.now() + timeoutMs; Date.now() < deadline; await sleep(100)) {
    const result = await condition();
    if (result) return result;
  }
  assert.fail(`timed out waiting for ${what}`);
}

export function assertConsecutive(numbers) {
  assert.deepEqual(
    numbers,
    numbers.map((_, index) => numbers[0] + index),
  );
}

/** Runs `touchline up`, with one machine a site, until the test ends. */
export const startCluster = (t, sites, ...options) =>
  launch(t, process.env, sites, ["--no-balancer", ...options]);

/** The same, with nodes that wait longer before they degrade. */
export const startPatientCluster = (t, sites, ...options) =>
  launch(t, { ...process.env, TOUCHLINE_TUNABLES: PATIENT_TUNABLES }, sites, ["--no-balancer", ...options]);

/** A patient one with the balancer that `up` runs by default. */
export const startBalancedCluster = (t, sites, ...options) =>
  launch(t, { ...process.env, TOUCHLINE_TUNABLES: PATIENT_TUNABLES }, sites, options);

async function launch(t, env, sites, options) {
  const dir = mkdtempSync(join(tmpdir(), "touchline-web-"));
  // Node.js reads extra authorities only as it starts, and this cluster's does not exist yet.
  if (options.includes("--https")) process.env.NODE_TLS_REJECT_UNAUTHORIZED = "0";
  const children = [];
  const start = (...args) => {
    children.unshift(spawn(PROGRAM, args, { env, stdio: ["ignore", "pipe", "inherit"] }));
    return children[0];
  };
  t.after(async () => {
    for (const child of children) {
      if (child.kill("SIGTERM")) await once(child, "exit");
    }
    rmSync(dir, { recursive: true });
  });

  const shape = ["--sites", sites, "--machines", 1, "--threads", 1, "--capacity", 100];
  let printed = "";
  start("up", "--dir", dir, "--own-addresses", ...shape, ...options).stdout.on(
    "data",
    (text) => (printed += text),
  );
  await eventually("the cluster", () => printed.includes("Logs"));
  const file = JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8"));
  const edges = file.nodes.filter(({ role }) => role === "edge");
  const token = (await run(PROGRAM, "token", "--cluster", dir)).trim();

  return {
    dir,
    edges,
    token,
    watchLink: printed.match(/http\S+watch\.html\S+/)?.[0],
    command: (name, ...args) => run(PROGRAM, name, "--cluster", dir, ...args),
    start: (name, ...args) => start(name, "--cluster", dir, ...args),
    startFeed: (...args) => start("feed", "--cluster", dir, ...args),
    async join(match, choices = {}, member = token) {
      const init = {
        method: "POST",
        headers: { Authorization: `Bearer ${member}` },
        body: JSON.stringify({ ...CHOICES, ...choices }),
      };
      return eventually("a join", async () => {
        const answer = await fetch(`${edges[0].url}/v1/matches/${match}/sessions`, init);
        return answer.status === 201 && answer.json();
      });
    },
    /** Null while that edge cannot tell. */
    async impressions(edge, path) {
      const headers = { Authorization: `Bearer ${file.operator_token}` };
      const answer = await fetch(`${edge.url}/v1/matches/${path}`, { headers });
      return answer.ok ? answer.json() : null;
    },
  };
}

/** A page in a new browser. An uncaught exception in it fails the test. */
export async function openPage(t, url, args = []) {
  const onPath = process.env.PATH.split(delimiter).map((folder) => join(folder, "chromium"));
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? onPath.find(existsSync),
    args,
  });
  const page = await browser.newPage({ viewport: { width: 1400, height: 680 }, ignoreHTTPSErrors: true });
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.message));
  t.after(async () => {
    await browser.close();
    assert.deepEqual(errors, []);
  });
  page.setDefaultTimeout(60_000);
  await page.goto(url);
  return page;
}

/** A page with nothing but hls.js and a <video>, as someone else's app would begin. */
export async function openBarePage(t, edge) {
  const page = await openPage(t, `${edge.url}/healthz`);
  await page.setContent('<video autoplay muted></video><script src="/ui/hls.min.js"></script>');
  return page;
}

/** For a bug in docs/known-issues.md: `assertion` states the right value, and must be what fails. */
export const knownIssue = (assertion) => assert.throws(assertion, assert.AssertionError, "the bug is gone");
