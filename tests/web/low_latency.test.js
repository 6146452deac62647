// Real video that is published in parts, played by hls.js as it comes and through the project's player.
/* global Hls */

import assert from "node:assert/strict";
import { test } from "node:test";
import { readMetadata } from "../../web/metadata.js";
import { PARTS, joinMatchInParts, playThroughALostSite } from "./in_parts.js";
import { CHOICES, assertConsecutive, openBarePage, startPatientCluster } from "./support.js";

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

test("the project's player streams large segments, through a change and a lost site", async (t) => {
  const cluster = await startPatientCluster(t, 3, "--no-feed");
  await joinMatchInParts(cluster, "large", "-vf noise=alls=40:allf=t -preset ultrafast -b:v 500k");
  const page = await openBarePage(t, cluster.edges[1]);
  const streams = [];
  page.on(
    "response",
    (answer) => answer.headers()["touchline-stream"] && streams.push(new URL(answer.url()).origin),
  );
  await page.evaluate(
    async (options) => {
      const { join, play } = await import("/ui/player.js");
      const session = (window.session = await join(options));
      const log = (window.log = { played: [], confirmed: [] });
      session.onConfirmed = (segment) => log.confirmed.push(segment);
      const onSegment = ({ overlay }) => log.played.push(overlay);
      play({ Hls, video: document.querySelector("video"), session, onSegment });
    },
    { edge: cluster.edges[1].url, match: "large", token: cluster.token, choices: CHOICES },
  );
  const midStream = () => page.waitForResponse((answer) => "touchline-stream" in answer.headers());
  await page.waitForFunction(() => window.log.played.length >= 1);
  await midStream();
  await page.evaluate((choices) => window.session.setPreferences(choices), {
    ...CHOICES,
    sponsor: "kestrel",
  });
  const serving = new URL((await midStream()).url()).origin;
  process.kill(cluster.edges.find(({ url }) => url === serving).pid, "SIGKILL");
  await page.waitForFunction(() => window.log.confirmed.length >= 7);

  const { played, confirmed } = await page.evaluate(() => window.log);
  assertConsecutive(played.map(({ segment }) => segment));
  assertConsecutive(confirmed.sort((a, b) => a - b));
  assert.equal(played.at(-1).sponsor, "kestrel");
  assert.notEqual(streams.at(-1), serving);
});
