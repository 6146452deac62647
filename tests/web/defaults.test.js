// What `touchline up` gives by default: its balancer, its match with bands, and the link that it prints.

import assert from "node:assert/strict";
import { test } from "node:test";
import { loseSite, startPlayer } from "./dash_players.js";
import { assertConsecutive, eventually, openPage, startBalancedCluster } from "./support.js";

test("stock players and the printed link outlive a site", async (t) => {
  const cluster = await startBalancedCluster(t, 3);
  await eventually("five segments", async () => (await cluster.join("final")).next_segment >= 4);
  const start = async (name) => startPlayer(t, cluster, name, await cluster.join("final"));
  const players = await Promise.all(["hls.js", "dash.js", "Shaka"].map(start));
  assert.equal(new URL(players[0].joined.playlist).origin, new URL(cluster.watchLink).origin);
  const page = await openPage(t, cluster.watchLink);
  const shows = (least) =>
    page.waitForFunction((n) => parseInt(document.getElementById("segment").textContent) >= n, least);
  await Promise.all([shows(0), ...players.map(({ until }) => until(() => window.log.heights.length))]);

  const { next_segment: newest } = await cluster.join("final");
  loseSite(cluster, cluster.edges[0].url);
  await page.reload();
  await shows(newest + 2);
  for (const { name, page: own, until, log } of players) {
    const endS = await own.$eval("video", ({ buffered }) => buffered.end(buffered.length - 1));
    await until((least) => document.querySelector("video").currentTime > least, endS);
    const { shown, errors } = await log();
    assert.deepEqual(errors, [], name);
    assertConsecutive(shown.map(({ segment }) => segment));
  }
});
