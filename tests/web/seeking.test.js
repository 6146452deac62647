// The player module through seeks, pauses and gaps: it always goes on, and a seek changes nothing else.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { played, startPlaying } from "./playing.js";
import { callOrigin, createMatch, encode } from "./publisher.js";
import { CATALOGUE, record } from "./subtitled_match.js";
import { CHOICES, eventually, startPatientCluster } from "./support.js";

const LOST = new Set([40, 41, 42, 47, 60, 61, 62, 63, 64, 65, 66, 67, 68, 69, 70, 71]);

/** As an edge answers for segments that the archive has lost. */
async function loseSegments(page) {
  const isLost = (url) => LOST.has(Number(url.pathname.match(/(\d+)\.m4s/)?.[1]));
  const headers = { "Access-Control-Allow-Origin": "*", "Content-Type": "application/problem+json" };
  await page.route(isLost, (route) => route.fulfill({ status: 410, headers, body: '{"status":410}' }));
  const markGaps = async (route) => {
    const response = await route.fetch();
    const asGap = (entry, number) => (LOST.has(Number(number)) ? `#EXT-X-GAP\n${entry}` : entry);
    await route.fulfill({ response, body: (await response.text()).replace(/^(\d+)\.m4s/gm, asGap) });
  };
  await page.route(/live\.m3u8.*start=/, (route) =>
    markGaps(route).catch(() => route.abort().catch(() => {})),
  );
}

const seek = (page, segment) =>
  page.evaluate(async (to) => {
    await window.player.seek(to);
    window.played.length = 0;
  }, segment);

async function expectToPlayOn(page, from, count) {
  await page.waitForFunction((least) => window.played.length >= least, count);
  const due = Array.from({ length: count + LOST.size }, (_, at) => from + at).filter(
    (each) => !LOST.has(each),
  );
  assert.deepEqual((await played(page)).map(({ segment }) => segment).slice(0, count), due.slice(0, count));
}

test("old video", async (t) => {
  const cluster = await startPatientCluster(t, 3, "--no-feed");
  const video = await encode(cluster, "cup", Array(200).fill(2));
  const match = await createMatch(cluster, "cup", video, { rewind_s: 300 });
  await match.publish(100);
  const page = await startPlaying(t, cluster, "cup", CHOICES, loseSegments);
  await match.publish();

  await t.test("plays at its own speed, and a paused viewer stays paused", async () => {
    await seek(page, 0);
    await expectToPlayOn(page, 0, 2);
    assert.equal(await page.evaluate(() => window.video.playbackRate), 1);
    await page.evaluate(() => window.video.pause());
    await seek(page, 0);
    await expectToPlayOn(page, 0, 1);
    await sleep(1000);
    assert.ok(await page.evaluate(() => window.video.paused));
  });

  await t.test("goes on after a pause in the window's oldest minute", async () => {
    await match.publish(40);
    await page.evaluate(() =>
      Object.assign(window.video, { defaultPlaybackRate: 4, playbackRate: 4 }).play(),
    );
    await expectToPlayOn(page, 0, 10);
  });

  await t.test("goes on past gaps, from anywhere near them and through a lost site", async () => {
    for (const from of [33, 39, 41, 46, 58, 65, 33]) {
      await seek(page, from);
      if (from === 58) {
        const { urls } = await page.evaluate(() => window.session.toJSON());
        process.kill(cluster.edges.find(({ url }) => urls[0].startsWith(url)).pid, "SIGKILL");
      }
      await expectToPlayOn(page, from, 9);
    }
  });

  await t.test("goes on from the window's start once the viewer's place has left it", async () => {
    await seek(page, 0);
    await page.waitForFunction(() => window.played.length > 0);
    await page.evaluate(() => window.video.pause());
    await match.publish(59);
    await page.evaluate(() => window.video.play());
    await page.waitForFunction(() => window.played.at(-1).segment > 52);
  });

  await t.test("reports each impression once", async () => {
    const confirmed = await page.evaluate(() => window.confirmed);
    assert.ok(confirmed.includes(35));
    assert.deepEqual(confirmed, [...new Set(confirmed)]);
  });
});

test("subtitles and the commentary outlast a seek, and subtitles follow the language", async (t) => {
  const cluster = await startPatientCluster(t, 1, "--no-feed");
  const catalogue = { ...CATALOGUE, languages: ["en", "es", "ar"] };
  await callOrigin(cluster, "operator", "PUT", "cup", JSON.stringify(catalogue));
  cluster.start("ingest", "--match", "cup", "--input", await record(cluster.dir, 150), "--rungs", "180");
  const page = await startPlaying(t, cluster, "cup");
  const playing = () => page.waitForFunction(() => window.played.length > 0);
  const tracks = () =>
    page.evaluate(({ hls } = window) =>
      String([hls.audioTracks[hls.audioTrack]?.lang, hls.subtitleTracks[hls.subtitleTrack]?.lang]),
    );
  await playing();
  for (const [language, expected] of Object.entries({ es: "es,es", ar: "en,", en: "en,en" })) {
    await page.evaluate((choices) => window.session.setPreferences(choices), { ...CHOICES, language });
    await eventually(expected, async () => (await tracks()) === expected);
  }
  for (const [chosen, expected] of [
    [{ subtitleTrack: 1 }, "en,es"],
    [{ subtitleTrack: -1, audioTrack: 1 }, "es,"],
  ]) {
    await page.evaluate((picks) => void Object.assign(window.hls, picks), chosen);
    assert.equal(await tracks(), expected);
    await seek(page, 1);
    await playing();
    assert.equal(await tracks(), expected);
  }
});
