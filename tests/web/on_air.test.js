// Names, looks and a supplier's own events, changed under a browser while a site is lost.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { LOGO, createMatch, encode } from "./publisher.js";
import { eventually, openPage, startPatientCluster } from "./support.js";

test("line-ups, a theme and an amended goal reach the watch page and a preview", async (t) => {
  const cluster = await startPatientCluster(t, 3, "--no-feed");
  const video = await encode(cluster, "video", Array(12).fill(1));
  const match = await createMatch(cluster, "cup", video, {
    stats: ["figure:xg", "figure:shots_on_target", "player:sr:player:4"],
  });
  const send = async (...request) => {
    const answer = await match.call(...request);
    assert.ok(answer.ok, await answer.clone().text());
    return answer.json();
  };
  const report = (event) =>
    send("publisher", "POST", "/events", JSON.stringify({ source: "scouts", time: match.timeMs, ...event }));
  const preview = async () => {
    await cluster.command(
      "preview",
      "--match",
      "cup",
      "--height",
      360,
      "--out",
      join(cluster.dir, "frame.png"),
    );
    return readFileSync(join(cluster.dir, "frame.png"));
  };

  await report({ id: 1, type: "goal", team: "home", player: "sr:player:9" });
  await match.publish(3);
  const page = await openPage(t, match.link);
  await page.waitForSelector("#events li");
  assert.equal(await page.textContent("#events"), "Goal!");

  const before = await preview();
  assert.deepEqual([before.readUInt32BE(16), before.readUInt32BE(20)], [640, 360]);
  await send("operator", "PUT", "/teams/home/crest", LOGO);
  assert.notDeepEqual(await preview(), before);
  await send("operator", "PUT", "/players", '{"sr:player:4": {"name": "Ana Silva", "short": "Ana"}}');
  await send(
    "operator",
    "PUT",
    "/theme",
    '{"phrases": {"en": {"goal": "In!", "home": "Wales", "away": "Korea"}}}',
  );
  await report({ id: 1, revision: 1, type: "goal", team: "home", player: "sr:player:4" });
  await report({ id: 2, type: "figures", figures: { xg: { home: 1.25, away: 0 } } });
  await report({ id: 3, type: "var" });
  const site = await page.textContent("#site");
  process.kill(cluster.edges.find((edge) => edge.site === site).pid, "SIGKILL");
  await match.publish(8);

  await page.waitForSelector(".var");
  assert.equal(await page.textContent("#events"), "In!Ana Silva");
  assert.equal(await page.textContent(".layer"), "xG1.250");
  await page.waitForFunction(() => document.querySelector(".scorebug img")?.naturalWidth > 0);
  assert.equal(await page.textContent("#match"), "Wales – Korea");
  await page.focus("#stats");
  const layers = "Expected goalsShots on targetPlayer: Ana Silva";
  await eventually("the layers' names", async () => (await page.textContent("#stats")) === layers);
  const { events } = await send("publisher", "GET", "/events");
  assert.deepEqual(
    events.map(({ id, amends }) => [id, amends]),
    [
      ["1", undefined],
      ["1", 1],
      ["2", undefined],
      ["3", undefined],
    ],
  );
});

test("the module tells its edge of its start time, its bit rate and each stall, once", async (t) => {
  const cluster = await startPatientCluster(t, 1, "--no-feed");
  const match = await createMatch(cluster, "cup", await encode(cluster, "video", Array(4).fill(1)));
  await match.publish(3);
  await openPage(t, match.link);
  const { sub } = JSON.parse(atob(cluster.token.split(".")[1]));
  const account = async () => {
    const found = await cluster.command("viewer", sub, "--format", "json").catch(() => undefined);
    return found && JSON.parse(found).sessions[0].edges[0];
  };
  await eventually("a stall", async () => (await account())?.stalls);
  await new Promise((resolve) => setTimeout(resolve, 2500)); // it asks at least once a second meanwhile
  const { start_ms, kbit_s, buffer_ms, stalls } = await account();
  assert.ok(start_ms > 0 && kbit_s > 0 && buffer_ms !== null && buffer_ms < 1000);
  assert.equal(stalls, 1);
});
