// A match of real video that is published in parts, and a stock player of it.
/* global Hls */

import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { assertConsecutive, openBarePage, run } from "./support.js";

export const PARTS = 4;

/** H.264 in 2 s segments, each of four CMAF chunks. */
async function encode(folder, seconds, more) {
  mkdirSync(folder);
  const settings = `-v error -f lavfi -i testsrc=size=160x90:rate=24 -t ${seconds} -c:v libx264 -pix_fmt yuv420p ${more}
    -tune zerolatency -g 48 -sc_threshold 0 -f dash -seg_duration 2 -frag_type duration -frag_duration 0.5
    -streaming 1 -init_seg_name init.mp4 -media_seg_name $Number$.m4s`;
  await run("ffmpeg", ...settings.split(/\s+/), join(folder, "own.mpd"));
  return folder;
}

/** `more` has options for ffmpeg. */
export async function joinMatchInParts(cluster, match = "fast", more = "") {
  const video = await encode(join(cluster.dir, `video-${match}`), 120, more);
  cluster.startFeed("--match", match, "--video", video, "--parts", PARTS, "--feed-lead-ms", 500);
  const { playlist, urls } = await cluster.join(match);
  await fetch(`${urls[0]}/1.m4s`);
  return { playlist, urls };
}

/** With stock hls.js, which must skip and repeat no segment. */
export async function playThroughALostSite(t, cluster, { playlist, urls }) {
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
