// Times a live SRT source from its camera to the screen of stock players, with every encoder included. Each frame
// shows its own number, and a page reads that back from each frame that it presents.
// Usage: node experiments/camera_to_screen/run.js [--parts 5] [--segment-seconds 2] [--seconds 60]
//        [--players hls.js,Shaka,video.js]
//        [--rungs 720,480,360] [--fault kill-origin|freeze-origin|kill-site|stall-ingest] [--no-changes]

import { spawn } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { callOrigin, readClusterFile } from "../../tests/web/publisher.js";
import { PLAYERS } from "../../tests/web/stock_adapters.js";
import { eventually, openPage, run, startCluster } from "../../tests/web/support.js";

const text = (fallback) => ({ type: "string", default: fallback });
const { values: options } = parseArgs({
  options: {
    parts: text("5"),
    "segment-seconds": text("2"),
    players: text("hls.js"),
    seconds: text("60"),
    rungs: text("720,480,360"),
    fault: text(""),
    "no-changes": { type: "boolean" },
  },
});
const HEIGHTS = options.rungs.split(",").map(Number);
const FRAME_MS = 40;
const SEGMENT_MS = 1000 * options["segment-seconds"];
const BITS = 16;
const SPONSORS = { red: "#e00000", green: "#00a000", blue: "#0000e0" };
/** A player's first moments are not judged. */
const SETTLING_MS = 4000;

async function freeSrtUrl() {
  const probe = createSocket("udp4").bind(0, "127.0.0.1");
  await once(probe, "listening");
  const url = `srt://127.0.0.1:${probe.address().port}`;
  probe.close();
  return url;
}

/** A contribution encoder, whose picture has a row of bars: white, the frame's number, white. */
function startCamera(t, url) {
  const [height] = HEIGHTS;
  const size = `${Math.round((height * 8) / 9) * 2}x${height}`;
  const command = `-v error -probesize 32 -f rawvideo -pix_fmt gray -s ${BITS + 2}x2 -r ${1000 / FRAME_MS} -i -
    -filter_complex testsrc2=s=${size}:r=25[play];[0]scale=${size.split("x")[0]}:${height / 9}:flags=neighbor[bars];[play][bars]overlay[v];sine=440:r=48000[en];sine=1760:r=48000[es]
    -map [v] -map [en] -map [es] -c:v libx264 -preset ultrafast -tune zerolatency -threads 2 -pix_fmt yuv420p -g 25 -b:v 8M
    -c:a mp2 -metadata:s:a:0 language=eng -metadata:s:a:1 language=spa -pes_payload_size 0 -f mpegts ${url}`;
  const encoder = spawn("ffmpeg", command.split(/\s+/), { stdio: ["pipe", "inherit", "inherit"] });
  encoder.stdin.on("error", () => {});
  const startedMs = Date.now();
  let number = 0;
  const timer = setInterval(() => {
    for (; startedMs + number * FRAME_MS <= Date.now(); number++) {
      const row = [255, ...Array.from({ length: BITS }, (_, bit) => 255 * ((number >> bit) & 1)), 255];
      encoder.stdin.write(Buffer.from([...row, ...row]));
    }
  }, 2);
  t.after(() => {
    clearInterval(timer);
    encoder.kill("SIGKILL");
  });
  return (frame) => startedMs + frame * FRAME_MS;
}

/** Runs in the page. */
function record(bits) {
  Object.assign(window, { shown: [], waits: [], errors: [], metadata: 0 });
  const video = document.querySelector("video");
  video.addEventListener("error", () => window.errors.push(video.error.message));
  video.addEventListener("waiting", () => window.waits.push(Date.now()));
  const [width, height] = [320, 180];
  const canvas = new OffscreenCanvas(width, height).getContext("2d", { willReadFrequently: true });
  const onFrame = (_, frame) => {
    canvas.drawImage(video, 0, 0, width, height);
    const white = [...canvas.getImageData(0, 6, width, 1).data]
      .filter((_, at) => at % 4 === 1)
      .map((level) => level > 127);
    const left = white.indexOf(true);
    const bar = (white.lastIndexOf(true) + 1 - left) / (bits + 2);
    let number = 0;
    for (let bit = 0; bit < bits; bit++) number += white[Math.floor(left + (bit + 1.5) * bar)] << bit;
    const rgb = [...canvas.getImageData(0.985 * width, 0.9 * height, 1, 1).data].slice(0, 3);
    const sponsor = ["red", "green", "blue"][rgb.indexOf(Math.max(...rgb))];
    window.shown.push({
      atMs: performance.timeOrigin + frame.expectedDisplayTime,
      number,
      sponsor,
      height: frame.height,
    });
    video.requestVideoFrameCallback(onFrame);
  };
  video.requestVideoFrameCallback(onFrame);
}

async function watch(t, cluster, name) {
  const session = await cluster.join("live", { sponsor: "red" });
  const page = await openPage(t, `${cluster.edges.at(-1).url}/healthz`);
  const requests = { parts: 0, whole: 0 };
  page.on("request", (request) => {
    if (request.url().includes(".m4s")) requests[request.url().includes("part=") ? "parts" : "whole"]++;
  });
  await page.setContent("<video autoplay muted></video>");
  await page.addScriptTag({
    path: fileURLToPath(new URL(`../../node_modules/${PLAYERS[name].script}`, import.meta.url)),
  });
  await page.evaluate(record, BITS);
  await page.evaluate(PLAYERS[name].start, session.playlist);
  await page.waitForFunction(() => window.shown.length > 0);
  return { name, session, page, requests, changes: [] };
}

async function change({ session, page, changes }, turn) {
  const sponsor = Object.keys(SPONSORS)[(turn + 1) % 3];
  const language = turn % 2 === 0 ? "es" : "en";
  const body = JSON.stringify({ language, stats: "possession", sponsor });
  await fetch(`${session.urls[0]}/preferences`, { method: "PUT", body });
  changes.push({ atMs: Date.now(), sponsor });
  await page.evaluate((height) => window.chooseHeight(height), HEIGHTS[(turn + 1) % HEIGHTS.length]);
  await sleep(4100);
  await page.evaluate((wanted) => window.chooseLanguage(wanted, true), language);
  await sleep(4200);
}

async function strike(cluster, viewers, ingest) {
  const origins = readClusterFile(cluster).nodes.filter(({ role }) => role === "origin");
  if (options.fault === "kill-origin") process.kill(origins[0].pid, "SIGKILL");
  if (options.fault === "kill-site")
    process.kill(cluster.edges.find(({ url }) => viewers[0].session.urls[0].startsWith(url)).pid, "SIGKILL");
  for (const { pid } of { "freeze-origin": origins, "stall-ingest": [ingest] }[options.fault] ?? []) {
    process.kill(pid, "SIGSTOP");
    await sleep(3000);
    process.kill(pid, "SIGCONT");
    await sleep(2300);
  }
}

async function report({ name, page, requests, changes }, filmedMs) {
  const seen = await page.evaluate(() => ({
    shown: window.shown,
    waits: window.waits,
    errors: window.errors,
  }));
  const fromMs = seen.shown[0].atMs + SETTLING_MS;
  const shown = seen.shown.filter(({ atMs }) => atMs > fromMs);
  const delays = shown.map(({ atMs, number }) => Math.round(atMs - filmedMs(number)));
  const sorted = delays.toSorted((a, b) => a - b);
  const steps = (field) => shown.slice(1).map((now, at) => Math.round(now[field] - shown[at][field]));
  const firstWith = ({ atMs, sponsor }) =>
    shown.find((each) => each.atMs > atMs && each.sponsor === sponsor)?.atMs;
  const figures = {
    player: name,
    parts: Number(options.parts),
    frames: shown.length,
    delay_ms: { min: sorted[0], median: sorted[sorted.length >> 1], max: sorted.at(-1), last: delays.at(-1) },
    stalls: seen.waits.filter((atMs) => atMs > fromMs).map((atMs) => Math.round((atMs - fromMs) / 100) / 10),
    longest_still_ms: Math.max(...steps("atMs"), Date.now() - shown.at(-1).atMs),
    longest_jump_frames: Math.max(...steps("number").map(Math.abs)),
    heights: shown.map(({ height }) => height).filter((height, at, all) => height !== all[at - 1]),
    change_on_screen_ms: changes.map((each) => Math.round(firstWith(each) - each.atMs)),
    requests,
    errors: seen.errors,
  };
  console.log(JSON.stringify(figures));
}

test("camera to screen", async (t) => {
  const cluster = await startCluster(t, 4, "--no-feed");
  const operate = (path, body) => callOrigin(cluster, "operator", "PUT", `live${path}`, JSON.stringify(body));
  const sponsors = Object.keys(SPONSORS);
  await operate("", {
    languages: ["en", "es"],
    stats: ["score", "possession"],
    sponsors,
    compositor: "pixels",
  });
  for (const name of sponsors) await operate(`/sponsors/${name}`, { text: name, colour: SPONSORS[name] });

  const url = await freeSrtUrl();
  const settings = ["--match", "live", "--listen", "--rungs", options.rungs, "--parts", options.parts];
  const ingest = cluster.start("ingest", "--input", url, ...settings, "--segment-seconds", SEGMENT_MS / 1000);
  await sleep(2000);
  const filmedMs = startCamera(t, url);
  const { urls } = await cluster.join("live", { sponsor: "red" });
  // A player that joined while ingest was working off what it read to probe the input would stay that far behind.
  await eventually("ingest to catch up", async () => {
    const segment = Math.max(Math.ceil((Date.now() - filmedMs(0)) / SEGMENT_MS), 5);
    await sleep(
      filmedMs(0) + (segment + 1) * SEGMENT_MS + (options.parts === "1" ? 2500 : 1000) - Date.now(),
    );
    return (await (await fetch(`${urls[0]}/live.m3u8`)).text()).includes(`\n${segment}.m4s`);
  });
  await sleep(Math.random() * 2000); // where in a part it joins decides a player's distance

  const viewers = await Promise.all(options.players.split(",").map((name) => watch(t, cluster, name)));
  const endMs = Date.now() + SETTLING_MS + options.seconds * 1000;
  await sleep(2 * SETTLING_MS);
  await strike(cluster, viewers, ingest);
  for (let turn = 0; !options.fault && !options["no-changes"] && Date.now() < endMs - 8000; turn++) {
    await Promise.all(viewers.map((viewer) => change(viewer, turn)));
  }
  await sleep(Math.max(endMs - Date.now(), 0));
  await Promise.all(viewers.map((viewer) => report(viewer, filmedMs)));
  console.log(
    await run(
      "sh",
      "-c",
      `grep -rhE '"level":"(warn|error)"' --exclude=etcd* ${cluster.dir}/logs | sort | head -40`,
    ),
  );
});
