// ffmpeg and hls.js as they come, with no code of ours in them.
/* global Hls */

import assert from "node:assert/strict";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { readMetadata } from "../../web/metadata.js";
import { assertConsecutive, openBarePage, run, startCluster } from "./support.js";

/** The encoder shows each frame two frames after it is decoded. */
const B_FRAME_DELAY_S = 2 / 25;

const ffmpeg = (...args) => run("ffmpeg", "-v", "error", ...args);

/** H.264 with B-frames, and AAC, in 2 s segments. Returns its playlist. */
async function encode(folder, seconds) {
  mkdirSync(folder);
  const settings = `-f lavfi -i testsrc=size=160x90:rate=25 -f lavfi -i sine -t ${seconds} -c:v libx264 -pix_fmt yuv420p
    -g 50 -sc_threshold 0 -c:a aac -f hls -hls_time 2 -hls_list_size 0 -hls_segment_type fmp4`;
  await ffmpeg(...settings.split(/\s+/), join(folder, "own.m3u8"));
  return join(folder, "own.m3u8");
}

async function frameHashes(playlist) {
  const listing = await ffmpeg(
    "-live_start_index",
    0,
    "-i",
    playlist,
    "-map",
    "0:v:0",
    "-f",
    "framemd5",
    "-",
  );
  return listing.match(/[0-9a-f]{32}$/gm);
}

test("stock players", async (t) => {
  const cluster = await startCluster(t, 4, "--no-feed");

  await t.test("ffmpeg decodes the frames that went in, live and after the end", async () => {
    const expected = await frameHashes(await encode(join(cluster.dir, "short"), 10));
    assert.equal(expected.length, 250);
    cluster.startFeed("--match", "short", "--video", join(cluster.dir, "short"));
    const { playlist, urls } = await cluster.join("short");
    await fetch(`${urls[0]}/0.m4s`);
    assert.deepEqual(await frameHashes(playlist), expected);
    assert.deepEqual(await frameHashes(`${urls[1]}/live.m3u8`), expected);
  });

  await t.test(
    "hls.js gets metadata on the picture’s timeline, and plays on when its site dies",
    async (t) => {
      await encode(join(cluster.dir, "long"), 90);
      cluster.startFeed("--match", "long", "--video", join(cluster.dir, "long"));
      const { playlist, urls } = await cluster.join("long");
      await fetch(`${urls[0]}/2.m4s`);
      const page = await openBarePage(t, cluster.edges[1]);
      await page.evaluate((source) => {
        const hls = new Hls();
        const log = (window.log = { played: [], parsed: [] });
        // hls.js shifts the stream by an amount that depends on the segment at which it starts.
        let shift = NaN;
        hls.on(Hls.Events.INIT_PTS_FOUND, (_, { initPTS, timescale }) => (shift = initPTS / timescale));
        hls.on(Hls.Events.FRAG_CHANGED, (_, { frag }) => log.played.push(frag.sn));
        hls.on(Hls.Events.FRAG_PARSING_METADATA, (_, { frag, samples }) => {
          const tags = samples.map(({ data }) => [...data]);
          log.parsed.push({ sn: frag.sn, date: frag.programDateTime, pts: samples[0].pts, tags, shift });
        });
        hls.loadSource(source);
        hls.attachMedia(document.querySelector("video"));
      }, playlist);
      await page.waitForFunction(() => window.log.played.length >= 3);
      process.kill(cluster.edges.find(({ url }) => urls[0].startsWith(url)).pid, "SIGKILL");
      await page.waitForFunction(() => window.log.played.length >= 10);

      const { played, parsed } = await page.evaluate(() => window.log);
      assertConsecutive(played);
      for (const { sn, date, pts, shift, tags } of parsed) {
        const { viewer, overlay } = readMetadata(tags.map((tag) => Uint8Array.from(tag)));
        assert.deepEqual([viewer.segment, overlay.segment, overlay.time], [sn, sn, date]);
        const picture = 2 * sn + B_FRAME_DELAY_S - shift;
        assert.ok(Math.abs(pts - picture) < 0.001, `metadata at ${pts} s for a first frame at ${picture} s`);
      }
    },
  );
});
