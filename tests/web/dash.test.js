// DASH and subtitles in real players, through a lost site, an encoder's restart and the end of the match.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { loseSite, startPlayer } from "./dash_players.js";
import { callOrigin, createMatch, encode } from "./publisher.js";
import { CATALOGUE, CUE_EVERY_S, record } from "./subtitled_match.js";
import { assertConsecutive, eventually, knownIssue, run, startPatientCluster } from "./support.js";

const PROTECTED = { compositor: "pixels", protection: { scheme: "cbcs", rotate_s: 6 } };
const FRAMES_A_SEGMENT = 20;

/** Each is in the viewer's language, and was on the screen at its own time, by one of the encoder's starts. */
function assertCuesInTime({ name }, cues, startsS) {
  for (const { value, time } of cues) {
    const at = Number(value.match(/^¡Gol! ([\d.]+)/)?.[1]);
    const fits = (start) => time > start + at - 0.1 && time < start + at + CUE_EVERY_S + 0.1;
    assert.ok(startsS.some(fits), `${name} showed "${value}" at ${time} s`);
  }
  assert.ok(cues.at(-1).time > startsS.at(-1) + CUE_EVERY_S, `${name}'s subtitles stopped`);
}

test("dash.js and Shaka seek forward over more keys than a manifest names", async (t) => {
  const cluster = await startPatientCluster(t, 1, "--no-feed");
  const video = await encode(cluster, "cup", Array(180).fill(6));
  const match = await createMatch(cluster, "cup", video, {
    rewind_s: 3600,
    protection: PROTECTED.protection,
  });
  match.timeMs -= 600_000;
  await match.publish(180);
  const start = async (name) => {
    const joined = await cluster.join("cup");
    const player = await startPlayer(t, cluster, name, { ...joined, manifest: `${joined.manifest}?start=3` });
    await player.shows(0);
    assert.ok((await player.log()).shown[0].segment < 30, `${name} did not start near segment 3`);
    await player.page.waitForRequest(/behind=1$/);
    await player.page.evaluate(() => (document.querySelector("video").currentTime += 6 * 140));
    await player.shows(140);
    const frames = () => document.querySelector("video").getVideoPlaybackQuality().totalVideoFrames;
    await player.until(`(${frames})() > ${(await player.page.evaluate(frames)) + 10}`);
    assert.deepEqual((await player.log()).errors, []);
    return player;
  };
  const [{ joined }] = await Promise.all([start("dash.js"), start("Shaka")]);

  await t.test("known issue: the manifest names every key for dash.js", async () => {
    const [, request] = (await (await fetch(joined.manifest)).text()).match(/<touchline:pssh>(.*?)</);
    knownIssue(() => assert.equal(JSON.parse(atob(request)).kids.length, 177));
  });
});

test("DASH and subtitles", async (t) => {
  const cluster = await startPatientCluster(t, 3, "--no-feed");
  const input = await record(cluster.dir, 300);
  const create = async (match, more) =>
    assert.ok(
      (await callOrigin(cluster, "operator", "PUT", match, JSON.stringify({ ...CATALOGUE, ...more }))).ok,
    );
  const ingest = (match, ...options) =>
    cluster.start("ingest", "--match", match, "--input", input, ...options);
  const newest = async ({ urls }) =>
    Number(
      (await (await fetch(`${urls.at(-1)}/live.m3u8`)).text()).match(/(\d+)\.m4s\n(#.*\n)*$/)?.[1] ?? -1,
    );
  const join = async (match, least) => {
    const joined = await cluster.join(match, { language: "es" });
    await eventually("the first segments", async () => (await newest(joined)) >= least);
    return joined;
  };

  await create("cup");
  await create("locked", PROTECTED);
  await create("parts");
  const encoder = ingest("cup", "--rungs", "240,180");
  ingest("locked", "--rungs", "240");

  await t.test("in parts, hls.js and Shaka show subtitles", async (t) => {
    const inParts = ingest("parts", "--rungs", "180", "--parts", "5");
    const start = async (name) => startPlayer(t, cluster, name, await join("parts", 2));
    const players = await Promise.all([start("hls.js"), start("Shaka with HLS")]);
    for (const player of players) await player.until(() => window.log.cues.length >= 3);
    inParts.kill("SIGTERM");
  });

  await t.test("dash.js, Shaka, hls.js and ffmpeg play to the end", async (t) => {
    const start = async (name, match) => startPlayer(t, cluster, name, await join(match, 3));
    const [clear, locked, ...hls] = await Promise.all([
      ...["cup", "locked"].map((match) => Promise.all([start("dash.js", match), start("Shaka", match)])),
      start("hls.js", "cup"),
      start("the module", "cup"),
    ]);
    const spare = await join("cup", 3);
    const lost = new URL(clear[0].joined.urls[0]).origin;
    spare.urls = spare.urls.filter((url) => !url.startsWith(lost));
    const options = `-v error -i ${spare.urls[0]}/manifest.mpd -map 0:v:0 -c copy -copyts -f framecrc -`;
    const recorded = run("ffmpeg", ...options.split(" "));
    await Promise.all([...clear, ...locked].map((player) => player.shows(0)));

    loseSite(cluster, lost);
    encoder.kill("SIGTERM");
    await once(encoder, "exit");
    const stopped = await (await fetch(`${spare.urls[0]}/live.m3u8?since=0`)).text();
    const lengths = [...stopped.matchAll(/EXTINF:([\d.]+)/g)].map(([, seconds]) => Number(seconds));
    const restartS = lengths.reduce((sum, each) => sum + each);
    await once(ingest("cup", "--rungs", "240,180", "--input-option", "t=12", "--end"), "exit");
    const last = await newest(spare);
    const { segments } = await (await callOrigin(cluster, "publisher", "POST", "locked/end")).json();

    for (const player of [...clear, ...locked]) {
      await player.shows(clear.includes(player) ? last : segments - 1);
      await player.until(() => document.querySelector("video").ended);
      const { shown, errors, heard, cues } = await player.log();
      assert.deepEqual([errors, heard], [[], "es"], player.name);
      assertConsecutive(shown.map(({ segment }) => segment));
      assertCuesInTime(player, cues, clear.includes(player) ? [0, restartS] : [0]);
    }
    for (const player of hls) {
      await player.until(() => document.querySelector("video").ended);
      assert.equal((await player.log()).cues.at(-1)?.value, "¡Gol! 10.5", player.name);
    }

    const times = [...(await recorded).matchAll(/^0, +(\d+),.*?, +(\d+),/gm)].map(
      ([, at, length]) => at / length,
    );
    assertConsecutive(times);
    assert.equal(times.at(-1) + 1, Math.round(((restartS + 12) / 2) * FRAMES_A_SEGMENT));
    assert.equal((await (await fetch(`${spare.urls[0]}/manifest.mpd`)).text()).match(/<Period/g).length, 1);

    let earned = 0;
    for (const { joined, log } of clear) {
      const receipts = (await log()).shown.flatMap(({ receipt }) => receipt ?? []);
      const url = joined.urls.find((each) => !each.startsWith(lost));
      assert.ok((await fetch(`${url}/acks`, { method: "POST", body: JSON.stringify({ receipts }) })).ok);
      assert.ok(receipts.length >= 6);
      earned += receipts.length;
    }
    const byModule = async () => (await hls[1].log()).shown.length;
    const edge = cluster.edges.find((each) => !each.lost);
    await eventually(
      "an exact bill",
      async () => (await cluster.impressions(edge, "cup/impressions"))?.total === earned + (await byModule()),
    );
  });
});
