// Every segment that a stock player shows must be able to earn.
/* global Hls, videojs */

import assert from "node:assert/strict";
import { mkdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { eventually, openBarePage, run, startPatientCluster } from "./support.js";

const inRepository = (path) => fileURLToPath(new URL(`../../${path}`, import.meta.url));

/** H.264 in 2 s segments, each of seven CMAF chunks. */
async function encode(folder, seconds) {
  mkdirSync(folder);
  const settings = `-v error -f lavfi -i testsrc=size=160x90:rate=28 -t ${seconds} -c:v libx264 -pix_fmt yuv420p
    -tune zerolatency -g 56 -sc_threshold 0 -f dash -seg_duration 2 -frag_type duration -frag_duration 0.285
    -streaming 1 -init_seg_name init.mp4 -media_seg_name $Number$.m4s`;
  await run("ffmpeg", ...settings.split(/\s+/), join(folder, "own.mpd"));
  return folder;
}

function codeInTheGuide() {
  const section = readFileSync(inRepository("docs/players.md"), "utf8").split("### Acknowledging")[1];
  return section.match(/```js\n(.*?)```/s)[1].replace("./metadata.js", "/ui/metadata.js");
}

test("receipts", async (t) => {
  const cluster = await startPatientCluster(t, 3, "--no-feed");
  const video = await encode(join(cluster.dir, "video"), 120);
  cluster.startFeed("--match", "whole", "--video", video);
  cluster.startFeed("--match", "parts", "--video", video, "--parts", 7, "--feed-lead-ms", 500);

  await t.test("the guide's hls.js code acknowledges every segment that is played in parts", async (t) => {
    const { session, playlist, urls } = await cluster.join("parts");
    await fetch(`${urls[0]}/2.m4s`);
    const page = await openBarePage(t, cluster.edges[1]);
    await page.evaluate((urls) => Object.assign(window, { urls, hls: new Hls(), played: [] }), urls);
    await page.addScriptTag({ type: "module", content: `${codeInTheGuide()}\nwindow.listening = true;` });
    await page.waitForFunction(() => window.listening);
    await page.evaluate((source) => {
      window.hls.on(Hls.Events.FRAG_CHANGED, (_, { frag }) => window.played.push(frag.sn));
      window.hls.loadSource(source);
      window.hls.attachMedia(document.querySelector("video"));
    }, playlist);
    await page.waitForFunction(() => window.played.length >= 8);

    const played = await page.evaluate(() => window.played.slice(0, 7));
    const allCounted = async () => {
      const runs = (await cluster.impressions(cluster.edges[0], `parts/impressions/${session}`))?.runs ?? [];
      return played.every((number) => runs.some(({ first, last }) => first <= number && number <= last));
    };
    await eventually(`impressions for segments ${played}`, allCounted, 15_000);
  });

  await t.test("video.js starts at a segment that has a receipt", async (t) => {
    await eventually("a long playlist", async () => (await cluster.join("whole")).next_segment >= 11);
    const page = await openBarePage(t, cluster.edges[1]);
    await page.addScriptTag({ path: inRepository("node_modules/video.js/dist/video.min.js") });
    const { playlist } = await cluster.join("whole");
    const fetched = [];
    page.on("response", (response) => /\/\d+\.m4s/.test(response.url()) && fetched.push(response));
    await page.evaluate((src) => {
      videojs(document.querySelector("video")).src({ src, type: "application/x-mpegURL" });
    }, playlist);
    await page.waitForFunction(() => {
      const { played } = document.querySelector("video");
      return played.length > 0 && played.end(0) - played.start(0) > 6;
    });

    const whole = fetched.filter((response) => response.status() === 200).map((response) => response.url());
    assert.ok(whole.length > 3);
    for (const url of whole) {
      assert.ok((await (await fetch(url)).text()).includes('"receipt"'), `${url.split("/").at(-1)} has none`);
    }
  });
});
