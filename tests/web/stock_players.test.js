// ffmpeg and hls.js as they come, with no code of ours in them.
/* global Hls */

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { readMetadata } from "../../web/metadata.js";
import { callOrigin } from "./publisher.js";
import { PLAYERS } from "./stock_adapters.js";
import {
  assertConsecutive,
  eventually,
  knownIssue,
  openBarePage,
  run,
  startCluster,
  startPatientCluster,
} from "./support.js";

/** The encoder shows each frame two frames after it is decoded. */
const B_FRAME_DELAY_S = 2 / 25;

const guide = readFileSync(new URL("../../docs/players.md", import.meta.url), "utf8");
const settings = [...guide.matchAll(/```js\n(.*?)```/gs)].find(([code]) => code.includes("new Hls("))[1];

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

test("hls.js through a match", async (t) => {
  const cluster = await startCluster(t, 3, "--no-feed");
  const feed = cluster.startFeed("--match", "cup", "--pitch");
  await eventually("three segments", async () => (await cluster.join("cup")).next_segment >= 2);
  async function start(t, code) {
    const page = await openBarePage(t, cluster.edges[0]);
    await page.addScriptTag({
      content: `${code}
        Object.assign(window, { played: [], fatal: [] });
        hls.on(Hls.Events.FRAG_CHANGED, (_, { frag }) => played.push(frag.sn));
        hls.on(Hls.Events.ERROR, (_, error) => error.fatal && fatal.push(error.details));
        hls.loadSource("${(await cluster.join("cup")).playlist}");
        hls.attachMedia(document.querySelector("video"));`,
    });
    await page.waitForFunction(() => window.played.length > 0);
    return page;
  }
  /** Each edge in turn is down for this page, until the player has left it or given up. */
  async function failEachEdge(page) {
    for (let turn = 0; turn < cluster.edges.length; turn++) {
      const { origin } = new URL((await page.waitForResponse(/\.m4s/)).url());
      await page.route(`${origin}/**`, (route) => route.abort());
      let left = false;
      page.on(
        "response",
        (answer) => (left ||= /\.m4s/.test(answer.url()) && !answer.url().startsWith(origin)),
      );
      await eventually("a move", async () => left || page.evaluate(() => window.fatal.length > 0));
      await page.unrouteAll({ behavior: "wait" });
      if (!left) return;
    }
  }
  const playsOn = async (page) => {
    const { next_segment: newest } = await cluster.join("cup");
    await page.waitForFunction((last) => window.played.at(-1) > last, newest);
  };

  await t.test("as it comes, it plays on after a restart of each edge", async (t) => {
    const page = await start(t, "const hls = new Hls();");
    await failEachEdge(page);
    assert.deepEqual(await page.evaluate(() => window.fatal), []);
    await playsOn(page);

    await t.test("known issue: and after a second of each", async () => {
      let fatal = [];
      // A turn is wasted if it takes a late answer for the present edge's.
      for (let round = 0; round < 2 && fatal.length === 0; round++) {
        await failEachEdge(page);
        fatal = await page.evaluate(() => window.fatal);
      }
      knownIssue(() => assert.deepEqual(fatal, []));
      assert.match(fatal[0], /LoadError/);
    });
  });

  await t.test("with the guide's settings, it plays on after two restarts of each edge", async (t) => {
    const page = await start(t, settings);
    await failEachEdge(page);
    await failEachEdge(page);
    await playsOn(page);
  });

  await t.test("with the guide's settings, it takes a stopped encoder for no site's failure", async (t) => {
    const page = await start(t, settings);
    feed.kill("SIGTERM");
    await once(feed, "exit");
    await page.waitForTimeout(14_000);
    assert.deepEqual(await page.evaluate(() => window.fatal), []);
    cluster.startFeed("--match", "cup", "--pitch");
    await playsOn(page);
  });
});

test("stock players with a ladder and two commentaries", async (t) => {
  const cluster = await startPatientCluster(t, 3, "--no-feed");
  const input = join(cluster.dir, "match.mp4");
  const recording = `-f lavfi -i testsrc=size=426x240:rate=10[out0];sine=440[out1];sine=880[out2] -t 200 -map 0
    -preset ultrafast -pix_fmt yuv420p -metadata:s:a:0 language=eng -metadata:s:a:1 language=spa`;
  await ffmpeg(...recording.split(/\s+/), input);
  const catalogue = { languages: ["en", "es"], stats: ["score"], sponsors: ["aurora"] };
  assert.ok((await callOrigin(cluster, "operator", "PUT", "cup", JSON.stringify(catalogue))).ok);
  cluster.start("ingest", "--match", "cup", "--input", input, "--rungs", "240,180");
  await eventually("three segments", async () => (await cluster.join("cup")).next_segment >= 2);

  await t.test("with the guide's settings, hls.js returns to a rendition that has failed", async (t) => {
    async function loseTheTop(code) {
      const { playlist, urls } = await cluster.join("cup");
      const page = await openBarePage(t, cluster.edges[0]);
      await page.addScriptTag({
        content: `${code}
          window.player = hls;
          hls.loadSource("${playlist}");
          hls.attachMedia(document.querySelector("video"));`,
      });
      const loads = (level) => page.waitForFunction((wanted) => window.player.loadLevel === wanted, level);
      await loads(1);
      await page.route(`${urls[0]}/*.m4s`, (route) => route.abort());
      await loads(0);
      await page.unrouteAll({ behavior: "wait" });
      return Object.assign(page, { loads });
    }
    const stock = await loseTheTop("const hls = new Hls();");
    const guided = await loseTheTop(settings.replace(/(?<=errorPenaltyExpireMs: )\d+/, "5000"));
    await guided.loads(1);

    await t.test("known issue: and as it comes", async () => {
      const level = await stock.evaluate(() => window.player.loadLevel);
      knownIssue(() => assert.equal(level, 1));
    });
  });

  async function openVideoJs(t, playlist) {
    const { script, start } = PLAYERS["video.js"];
    const page = await openBarePage(t, cluster.edges[0]);
    await page.addScriptTag({
      path: fileURLToPath(new URL(`../../node_modules/${script}`, import.meta.url)),
    });
    await page.evaluate(() => Object.assign(window, { errors: [], metadata: 0 }));
    await page.evaluate(start, playlist);
    return page;
  }

  await t.test("known issue: video.js waits for a match's first segment", async (t) => {
    assert.ok((await callOrigin(cluster, "operator", "PUT", "later", JSON.stringify(catalogue))).ok);
    const page = await openVideoJs(t, (await cluster.join("later")).playlist);
    await eventually("video.js to give up", () => page.evaluate(() => window.errors.length > 0));
    const errors = await page.evaluate(() => window.errors);
    knownIssue(() => assert.deepEqual(errors, []));
    assert.match(errors[0], /could not be loaded/);
  });

  await t.test("known issue: video.js keeps the chosen commentary when that fails at its site", async (t) => {
    const { playlist, urls } = await cluster.join("cup");
    const page = await openVideoJs(t, playlist);
    await page.waitForFunction(() => document.querySelector("video").currentTime > 0);
    const nextSound = (track) => page.waitForResponse(new RegExp(`/tracks/${track}/\\d+\\.m4s`));
    const master = await (await fetch(playlist)).text();
    const [en, es] = ["en", "es"].map((tag) => master.match(`LANGUAGE="${tag}".*/tracks/(\\d+)`)[1]);
    await Promise.all([nextSound(es), page.evaluate(() => window.chooseLanguage("es"))]);
    await page.route(`${urls[0]}/tracks/${es}/**`, (route) => route.abort());
    await page.waitForEvent("requestfailed", (request) => request.url().includes(`/tracks/${es}/`));
    const heard = (await nextSound(`(${en}|${es})`)).url().match(/tracks\/(\d+)/)[1];
    knownIssue(() => assert.equal(heard, es));
  });
});
