// Real video that is published in parts, played by hls.js as it comes and through the project's player.
/* global Hls */

import assert from "node:assert/strict";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { readMetadata } from "../../web/metadata.js";
import {
  CHOICES,
  assertConsecutive,
  openBarePage,
  run,
  startCluster,
  startPatientCluster,
} from "./support.js";

const PARTS = 4;

/** H.264 in 2 s segments, each of four CMAF chunks. */
async function encode(folder, seconds) {
  mkdirSync(folder);
  const settings = `-v error -f lavfi -i testsrc=size=160x90:rate=24 -t ${seconds} -c:v libx264 -pix_fmt yuv420p
    -tune zerolatency -g 48 -sc_threshold 0 -f dash -seg_duration 2 -frag_type duration -frag_duration 0.5
    -streaming 1 -init_seg_name init.mp4 -media_seg_name $Number$.m4s`;
  await run("ffmpeg", ...settings.split(/\s+/), join(folder, "own.mpd"));
  return folder;
}

async function joinMatchInParts(cluster) {
  const video = await encode(join(cluster.dir, "video"), 120);
  cluster.startFeed("--match", "fast", "--video", video, "--parts", PARTS, "--feed-lead-ms", 500);
  const { playlist, urls } = await cluster.join("fast");
  await fetch(`${urls[0]}/1.m4s`);
  return { playlist, urls };
}

/** With stock hls.js, which must skip and repeat no segment. */
async function playThroughALostSite(t, cluster, { playlist, urls }) {
  const page = await openBarePage(t, cluster.edges[1]);
  await page.evaluate((source) => {
    const hls = (window.hls = new Hls());
    const log = (window.log = { played: [], parts: [], tags: [], latency: [] });
    hls.on(Hls.Events.FRAG_CHANGED, (_, { frag }) => {
      log.played.push(frag.sn);
      log.latency.push(Date.now() - hls.playingDate);
    });
    hls.on(Hls.Events.FRAG_LOADED, (_, { frag, part }) => part && log.parts.push([frag.sn, part.index]));
    hls.on(Hls.Events.FRAG_PARSING_METADATA, (_, { samples }) =>
      log.tags.push(samples.map(({ data }) => [...data])),
    );
    hls.loadSource(source);
    hls.attachMedia(document.querySelector("video"));
  }, playlist);
  await page.waitForFunction(() => window.log.played.length >= 5);
  process.kill(cluster.edges.find(({ url }) => urls[0].startsWith(url)).pid, "SIGKILL");
  await page.waitForFunction(() => window.log.played.length >= 10);

  const { played, parts, tags, latency } = await page.evaluate(() => window.log);
  t.diagnostic(`behind the first frame’s own time, in ms: ${latency}`);
  assertConsecutive(played);
  return { parts, tags };
}

test("low latency", async (t) => {
  const cluster = await startPatientCluster(t, 4, "--no-feed");
  const { playlist, urls } = await joinMatchInParts(cluster);

  await t.test("a reload and a request for a part are held until that part comes", async () => {
    const [listing, part] = await Promise.all([
      fetch(`${urls[0]}/live.m3u8?_HLS_msn=3&_HLS_part=1`).then((answer) => answer.text()),
      fetch(`${urls[0]}/3.m4s?part=1`),
    ]);
    assert.match(listing, /PART-HOLD-BACK=1\.650\n#EXT-X-PART-INF:PART-TARGET=0\.550\n/);
    assert.match(listing, /^#EXT-X-PART:DURATION=0\.500,URI="3\.m4s\?part=1"$/m);
    assert.equal(part.status, 200);
    assert.equal((await fetch(`${urls[0]}/3.m4s?part=${PARTS}`)).status, 404);
    assert.equal((await fetch(`${urls[0]}/3.m4s?part=last`)).status, 400);
  });

  await t.test("stock hls.js plays parts, and plays on when its site dies", async (t) => {
    const { parts, tags } = await playThroughALostSite(t, cluster, { playlist, urls });
    assert.ok(parts.length > 2 * PARTS);
    const viewers = tags.map((each) => readMetadata(each.map((tag) => Uint8Array.from(tag))).viewer);
    const withReceipts = viewers.filter(({ receipt }) => receipt);
    assert.ok(withReceipts.length > 0 && withReceipts.length < viewers.length);
  });

  await t.test("the project's player takes whole segments", async (t) => {
    const page = await openBarePage(t, cluster.edges[1]);
    await page.evaluate(
      async (options) => {
        const { join, play } = await import("/ui/player.js");
        const session = await join(options);
        const log = (window.log = { played: [], confirmed: [], parts: 0 });
        session.onConfirmed = (segment) => log.confirmed.push(segment);
        const onSegment = ({ overlay }) => log.played.push(overlay.segment);
        const { hls } = play({ Hls, video: document.querySelector("video"), session, onSegment });
        hls.on(Hls.Events.FRAG_LOADED, (_, { part }) => (log.parts += part ? 1 : 0));
      },
      { edge: cluster.edges[1].url, match: "fast", token: cluster.token, choices: CHOICES },
    );
    await page.waitForFunction(() => window.log.confirmed.length >= 2);
    const { played, parts } = await page.evaluate(() => window.log);
    assertConsecutive(played);
    assert.equal(parts, 0);
  });
});

// A busy host may get plain overlays and short segments here, so neither is judged.
test("on the default deadlines, stock hls.js plays parts and plays on when its site dies", async (t) => {
  const cluster = await startCluster(t, 4, "--no-feed");
  const { parts } = await playThroughALostSite(t, cluster, await joinMatchInParts(cluster));
  assert.ok(parts.length > 0);
});
