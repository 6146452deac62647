// Real players go back to video that only the archive has, and play on through the loss of their site.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { createMatch, encode } from "./publisher.js";
import { PLAYERS } from "./stock_adapters.js";
import { assertConsecutive, eventually, openPage, run, startPatientCluster } from "./support.js";

const ALREADY_PLAYED = 200;
const SEGMENTS = 300;

async function frameHashes(playlist) {
  const listing = await run("ffmpeg", "-v", "error", "-i", playlist, "-map", "0:v:0", "-f", "framemd5", "-");
  return listing.match(/[0-9a-f]{32}$/gm);
}

const showsSegment = (page, least, most) =>
  page.waitForFunction(
    ([low, high]) => {
      const segment = parseInt(document.getElementById("segment").textContent);
      return segment >= low && segment <= high;
    },
    [least, most],
  );

async function openStockPlayer(t, cluster, name, playlist) {
  const page = await openPage(t, `${cluster.edges[0].url}/healthz`);
  const [segments, reloads] = [new Set(), []];
  page.on("response", (answer) => {
    const number = answer.url().match(/(\d+)\.m4s/)?.[1];
    // Shaka first looks for captions in the first segment, and in two later ones.
    const probes = name === "Shaka" && segments.size <= 1 && Number(number) >= 50;
    if (answer.ok() && number && !probes) segments.add(Number(number));
    if (answer.ok() && answer.url().includes("live.m3u8")) reloads.push(answer.url());
  });
  await page.setContent("<video autoplay muted></video>");
  const script = new URL(`../../node_modules/${PLAYERS[name].script}`, import.meta.url);
  await page.addScriptTag({ path: fileURLToPath(script) });
  await page.evaluate(() => Object.assign(window, { errors: [], metadata: 0 }));
  await page.evaluate(PLAYERS[name].start, playlist);
  return { name, page, segments, reloads };
}

test("a match that can be rewound", async (t) => {
  const cluster = await startPatientCluster(t, 3, "--no-feed");
  const video = await encode(cluster, "cup", Array(SEGMENTS).fill(2));
  const match = await createMatch(cluster, "cup", video, { rewind_s: 14400 });
  await match.publish(20);
  await match.report({ type: "goal", team: "away" }, { type: "goal", team: "home" });
  await match.publish(40);
  await match.report({ type: "retract", ref: 1 });
  await match.publish(ALREADY_PLAYED - match.next);
  const whistle = new AbortController();
  t.after(() => whistle.abort());
  const publishing = (async () => {
    for (; !whistle.signal.aborted && match.next < SEGMENTS; await sleep(2000)) await match.publish();
  })();

  const page = await openPage(t, match.link);
  await t.test("the watch page marks the goal that stands, and catches the viewer up", async () => {
    await showsSegment(page, ALREADY_PLAYED - 5, SEGMENTS);
    await page.waitForSelector("#goals button.home");
    assert.equal(await page.locator("#goals button").count(), 1);
    await page.click("#catch-up");
    await showsSegment(page, 15, 19);
    assert.match(await page.textContent("#score-slot"), /0\D+0/);
    await page.evaluate(() => (document.querySelector("video").playbackRate = 4));
    await showsSegment(page, ALREADY_PLAYED - 5, SEGMENTS);
    await page.click("#from-start");
    await showsSegment(page, 0, 1);
    await page.getByText("Back to live").click();
    await showsSegment(page, ALREADY_PLAYED - 5, SEGMENTS);
  });

  await t.test(
    "it is still live after an outage, and catches up on a goal that came meanwhile",
    async (t) => {
      const derby = await createMatch(cluster, "derby", video, { rewind_s: 3600 });
      await derby.publish(10);
      await derby.report({ type: "goal", team: "home" });
      await derby.publish(20);
      const own = await openPage(t, derby.link);
      await own.waitForSelector('#notice:has-text("interrupted")');
      await own.evaluate(() => {
        const now = performance.now.bind(performance);
        performance.now = () => now() + 16_000;
      });
      await derby.publish(2);
      await showsSegment(own, 30, 31);
      await own.waitForSelector("#live");
      assert.equal(await own.textContent("#live"), "● Live");

      await own.click("#from-start");
      await showsSegment(own, 0, 1);
      await derby.report({ type: "goal", team: "away" });
      await derby.publish(20);
      await fetch(`${(await cluster.join("derby")).urls[0]}/live.m3u8?_HLS_msn=${derby.next - 1}`);
      await own.click("#catch-up");
      await showsSegment(own, 5, 9);
      await own.evaluate(() => (document.querySelector("video").playbackRate = 8));
      await showsSegment(own, 27, 31);
    },
  );

  await t.test("stock players start where they are told, and take delta updates", async (t) => {
    const { playlist } = await cluster.join("cup");
    const lost = cluster.edges[1];
    const url = `${lost.url}${new URL(playlist).pathname}?start=3`;
    const players = await Promise.all(
      ["hls.js", "Shaka", "video.js"].map((name) => openStockPlayer(t, cluster, name, url)),
    );
    await page.locator("#position").fill("30");
    await showsSegment(page, 30, 31);
    for (const { name, reloads } of players)
      await eventually(`${name}'s delta update`, () => reloads.some((each) => each.includes("_HLS_skip")));
    process.kill(lost.pid, "SIGKILL");
    for (const { name, page: own, segments } of players) {
      await eventually(`${name}'s picture`, () =>
        own.evaluate(() => document.querySelector("video").played.length),
      );
      assertConsecutive([2, ...segments]);
      await own.waitForFunction(() => document.querySelector("video").currentTime > 2);
      assert.equal(await own.evaluate(() => document.querySelector("video").played.length), 1, name);
      assert.ok((await own.evaluate(() => document.querySelector("video").played.start(0))) < 1, name);
      const beyond = Math.max(...segments) + 1;
      await own.evaluate(() => {
        const shown = document.querySelector("video");
        shown.currentTime = shown.buffered.end(0) - 2;
      });
      await eventually(`${name}'s failover`, () => segments.has(beyond));
      assertConsecutive([2, ...segments]);
      assert.deepEqual(await own.evaluate(() => window.errors), []);
    }
    await showsSegment(page, 33, 100);
  });

  await t.test("after the whistle the page offers the replay, and ffmpeg decodes all of it", async (t) => {
    whistle.abort();
    await publishing;
    await match.publish(SEGMENTS - match.next);
    await match.end();
    await eventually("the end", async () => (await cluster.join("cup")).replay);
    const late = await openPage(t, match.link);
    await late.waitForSelector("#notice button");
    assert.match(await late.textContent("#score-slot"), /1\D+0/);
    await late.getByText("Watch the replay").click();
    await showsSegment(late, 0, 1);
    await late.waitForFunction(() => Number(document.getElementById("impressions").textContent) > 0);

    await late.locator("#position").fill("100");
    await showsSegment(late, 100, 101);
    const closed = new URL((await late.waitForRequest(/m4s/)).url()).pathname.split("/")[3];
    const headers = { "Access-Control-Allow-Origin": "*", "Content-Type": "application/problem+json" };
    const body = JSON.stringify({ status: 410, detail: "This session's bill has closed.", rejoin: true });
    const reloaded = late.waitForEvent("load");
    await late.route(`**/${closed}/**`, (route) => route.fulfill({ status: 410, headers, body }));
    await reloaded;
    await showsSegment(late, 100, 110);

    await late.locator("#position").fill(String(SEGMENTS - 2));
    await late.waitForFunction(() => document.querySelector("video").ended);
    await late.click("#pause");
    await showsSegment(late, 0, 1);

    const files = ["init.mp4", ...video.lengths.map((_, number) => `${number}.m4s`)];
    const original = `concat:${files.map((name) => join(cluster.dir, "cup", name)).join("|")}`;
    assert.deepEqual(await frameHashes((await cluster.join("cup")).playlist), await frameHashes(original));

    const { sub } = JSON.parse(Buffer.from(cluster.token.split(".")[1], "base64url"));
    await cluster.command("revoke", "--member", sub);
    await Promise.all([late.waitForEvent("load"), late.getByText("Watch here").click()]);
    await late.getByText("Watch here").waitFor();
    await cluster.command("revoke", "--member", sub, "--undo");
    await eventually("a join", () => cluster.join("cup"));
    await late.getByText("Watch here").click();
    await showsSegment(late, 0, 100);
  });
});
