// The player module in Chromium, judged by the segment numbers that reach the screen while its site fails.
/* global Hls */

import assert from "node:assert/strict";
import { once } from "node:events";
import { availableParallelism } from "node:os";
import { describe, test } from "node:test";
import {
  CHOICES,
  FEED_LEAD_MS,
  assertConsecutive,
  eventually,
  openBarePage,
  startCluster,
} from "./support.js";

async function startPlaying(t, cluster, match) {
  await cluster.join(match); // waits for the match to exist
  const page = await openBarePage(t, cluster.edges[0]);
  await page.evaluate(
    async (options) => {
      const { join, play } = await import("/ui/player.js");
      const video = document.querySelector("video");
      const session = await join(options);
      const log = { id: session.id, played: [], loadedAt: {}, sites: [], confirmed: [], errors: [] };
      session.onServer = ({ site }) => log.sites.push(site);
      session.onConfirmed = (segment) => log.confirmed.push(segment);
      const onSegment = ({ overlay }) => log.played.push({ ...overlay, at: Date.now() });
      const { hls } = play({
        Hls,
        video,
        session,
        onSegment,
        onError: ({ message }) => log.errors.push(message),
      });
      hls.on(Hls.Events.FRAG_LOADED, (_, { frag }) => (log.loadedAt[frag.sn] = Date.now()));
      Object.assign(window, { log, session, video });
    },
    { edge: cluster.edges[0].url, match, token: cluster.token, choices: CHOICES },
  );
  const log = () => page.evaluate(() => window.log);
  const playMore = async (count) => {
    const wanted = (await log()).played.length + count;
    await page.waitForFunction((length) => window.log.played.length >= length, wanted);
    return log();
  };
  return { page, log, playMore };
}

const faults = {
  "is killed": (_, edge) => process.kill(edge.pid, "SIGKILL"),
  "goes silent": (_, edge) => process.kill(edge.pid, "SIGSTOP"),
  "is drained": (cluster, edge) => cluster.command("drain", edge.site),
  "goes silent with its first fallback": (_, ...edges) =>
    edges.forEach(({ pid }) => process.kill(pid, "SIGSTOP")),
};
faults["goes silent, over HTTPS"] = faults["goes silent"];
faults["goes silent with its first fallback, over HTTPS"] = faults["goes silent with its first fallback"];

describe("the player module", { concurrency: Math.ceil(availableParallelism() / 8) }, () => {
  for (const [fault, apply] of Object.entries(faults)) {
    test(`no segment is skipped, repeated or 2 s late when the site ${fault}`, async (t) => {
      const options = fault.includes("HTTPS") ? ["--https"] : [];
      const cluster = await startCluster(t, fault.includes("fallback") ? 5 : 4, ...options);
      const { page, playMore } = await startPlaying(t, cluster, "final");
      const before = await playMore(3);
      const serving = cluster.edges.find(({ site }) => site === before.sites.at(-1));
      await page.evaluate((choices) => window.session.setPreferences(choices), {
        ...CHOICES,
        language: "de",
      });
      const { urls } = await page.evaluate(() => window.session.toJSON());
      const fallback = cluster.edges.find(({ url }) => urls[1].startsWith(`${url}/`));
      const faultAt = Date.now();
      await apply(cluster, serving, fallback);
      await page.waitForFunction((site) => window.log.sites.at(-1) !== site, serving.site);
      const { id, played, loadedAt, confirmed, errors } = await playMore(6);

      assert.deepEqual(errors, []);
      assertConsecutive(played.map(({ segment }) => segment));
      const since = played.filter(({ time }) => time + FEED_LEAD_MS > faultAt);
      const lateMs = Math.max(...since.map(({ segment, time }) => loadedAt[segment] - time - FEED_LEAD_MS));
      const delaysMs = played.slice(1).map(({ at, time }) => at - time);
      const stalledMs = Math.max(...delaysMs) - delaysMs[0];
      t.diagnostic(`latest segment: ${lateMs} ms after publishing; picture fell behind by ${stalledMs} ms`);
      assert.ok(since.length >= 3 && lateMs < 2000 && stalledMs < 2000);
      assert.ok(since.slice(2).every(({ language }) => language === "de"));

      assert.ok(confirmed.length >= played.length - 3);
      const survivor = cluster.edges.find((edge) => edge !== serving && edge !== fallback);
      const { runs } = await eventually("the runs", () =>
        cluster.impressions(survivor, `final/impressions/${id}`),
      );
      assert.equal(runs.length, 1);
      assert.equal(runs[0].first, played[0].segment);
      assert.ok(runs[0].last >= Math.max(...confirmed));
    });
  }

  test("it waits out a stopped encoder at its own site, plays on through the restart, and ends", async (t) => {
    const cluster = await startCluster(t, 3, "--no-feed");
    const feed = cluster.startFeed("--match", "cup", "--pitch");
    const { page, log, playMore } = await startPlaying(t, cluster, "cup");
    await playMore(2);
    feed.kill("SIGTERM");
    await once(feed, "exit");
    await page.waitForTimeout(7000);
    await cluster.command("feed", "--match", "cup", "--pitch", "--duration", 8);
    await page.waitForFunction(
      () => window.video.ended && window.log.confirmed.length === window.log.played.length,
    );

    const { id, played, sites, errors } = await log();
    assert.deepEqual(errors, []);
    assert.equal(sites.length, 1);
    assertConsecutive(played.map(({ segment }) => segment));
    assert.ok(played.at(-4).time - played.at(-5).time > 7000, "the last four are from after the restart");
    const { runs } = await cluster.impressions(cluster.edges[1], `cup/impressions/${id}`);
    assert.deepEqual(runs, [{ first: played[0].segment, last: played.at(-1).segment, sponsor: "aurora" }]);
  });
});
