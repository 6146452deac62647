// Events, catalogues, playlists and sponsors, as a publisher, an operator and a player see them over HTTP.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { LOGO, callOrigin, createMatch, encode, readClusterFile } from "./publisher.js";
import { CHOICES, eventually, startCluster } from "./support.js";

const text = async (url) => (await fetch(url)).text();

/** A segment's two JSON frames. Asking again is what a player does. */
async function fetchSegment(url, number) {
  const bytes = await eventually(`segment ${number}`, async () => {
    const answer = await fetch(`${url}/${number}.m4s?wait=1000`);
    assert.notEqual(answer.status, 410);
    return answer.status === 200 && Buffer.from(await answer.arrayBuffer());
  });
  const frame = (name) => {
    const at = bytes.indexOf(`${name}\0`);
    const size = bytes.subarray(at - 7, at - 3).reduce((sum, byte) => sum * 128 + byte, 0);
    return JSON.parse(bytes.subarray(at + name.length + 1, at - 1 + size));
  };
  return { viewer: frame("touchline.viewer"), overlay: frame("touchline.overlay"), size: bytes.length };
}

test("a match over HTTP", async (t) => {
  const cluster = await startCluster(t, 3, "--no-feed");
  const video = await encode(cluster, "video", [2, 2, 5, 2, 2, 2]);

  await t.test("understands or refuses a near miss in an event", async () => {
    const match = await createMatch(cluster, "events", video);
    const goal = { seq: 1, time: match.timeMs, type: "goal", team: "home" };
    for (const [status, change] of [
      [400, { type: "gaol" }],
      [422, { time: Math.floor(match.timeMs / 1000) }],
      [422, { time: match.timeMs * 1e6 }],
      [422, { time: 2700 }],
    ]) {
      const answer = await match.call("publisher", "POST", "/events", JSON.stringify({ ...goal, ...change }));
      assert.equal(answer.status, status, JSON.stringify(change));
    }
    await match.report({ type: "Goal", team: "Home", player: 9, time: new Date(match.timeMs).toISOString() });
    await match.publish();
    const { overlay } = await fetchSegment((await cluster.join("events")).urls[0], 0);
    assert.deepEqual(overlay.events, [{ ...goal, player: "9", text: "Goal!" }]);
  });

  await t.test("refuses an unknown key in a catalogue", async () => {
    const catalogue = JSON.stringify({ languages: ["en"], stats: ["none"], sponsors: ["a"], Cost: 5 });
    const answer = await callOrigin(cluster, "operator", "PUT", "keys", catalogue);
    assert.equal(answer.status, 400);
    assert.match((await answer.json()).detail, /"Cost"/);
  });

  await t.test("keeps one target duration, which a long segment fits", async () => {
    const match = await createMatch(cluster, "target", video);
    const [url] = (await cluster.join("target")).urls;
    const targets = new Set();
    while (match.next < 4) {
      await match.publish();
      await fetchSegment(url, match.next - 1);
      targets.add((await text(`${url}/live.m3u8`)).match(/TARGETDURATION:(\d+)/)[1]);
    }
    assert.deepEqual([...targets], ["6"]);
  });

  await t.test("states the true peak bit rate", async () => {
    const match = await createMatch(cluster, "rate", video);
    await match.publish(4);
    const [url] = (await cluster.join("rate")).urls;
    let peak = 0;
    for (const number of [0, 1, 2, 3]) {
      peak = Math.max(peak, (8 * (await fetchSegment(url, number)).size) / video.lengths[number]);
    }
    const stated = Number((await text(`${url}/master.m3u8`)).match(/BANDWIDTH=(\d+)/)[1]);
    assert.ok(stated >= peak && stated < 1.1 * peak, `${stated} for ${peak}`);
  });

  await t.test("serves what it lists after a long stall", async () => {
    const match = await createMatch(cluster, "stall", video);
    await match.publish(2);
    match.timeMs += 400_000;
    await match.publish();
    const [url] = (await cluster.join("stall")).urls;
    await fetchSegment(url, 2);
    assert.match(await text(`${url}/live.m3u8`), /^0\.m4s$/m);
    await fetchSegment(url, 0);
  });

  await t.test("holds a request for as long as a long segment takes", async () => {
    const match = await createMatch(cluster, "long", await encode(cluster, "long", [8, 8]));
    await match.publish();
    const [url] = (await cluster.join("long")).urls;
    await fetchSegment(url, 0);
    const held = [fetch(`${url}/live.m3u8?_HLS_msn=1`), fetch(`${url}/1.m4s`)];
    await sleep(7000);
    await match.publish();
    for (const answer of await Promise.all(held)) assert.equal(answer.status, 200, await answer.text());
  });

  await t.test("adds and withdraws sponsors in mid-match, and bills the one shown", async () => {
    const match = await createMatch(cluster, "sponsors", video);
    await match.publish();
    const { urls, session } = await cluster.join("sponsors");
    const watchNext = async () => {
      await match.publish();
      const { viewer, overlay } = await fetchSegment(urls[0], match.next - 1);
      assert.deepEqual((await fetchSegment(urls[1], match.next - 1)).overlay, overlay);
      const body = JSON.stringify({ receipts: viewer.receipt ? [viewer.receipt] : [] });
      assert.equal((await fetch(`${urls[0]}/acks`, { method: "POST", body })).status, 200);
      return overlay;
    };
    assert.equal((await match.call("publisher", "PUT", "/sponsors/zest", "{}")).status, 401);
    const details = { text: "Zest", colour: "#00aa88", click: "https://zest.example/" };
    assert.equal(
      (await match.call("operator", "PUT", "/sponsors/zest", JSON.stringify(details))).status,
      201,
    );
    assert.equal((await match.call("operator", "PUT", "/sponsors/zest/logo", "not an image")).status, 422);
    await match.sponsor("PUT", "zest/logo", LOGO);
    const change = { method: "PUT", body: JSON.stringify({ ...CHOICES, sponsor: "zest" }) };
    await eventually("the new sponsor", async () => (await fetch(`${urls[0]}/preferences`, change)).ok);
    await sleep(4000);

    const { logo, ...shown } = (await watchNext()).sponsor_details;
    assert.deepEqual(shown, details);
    assert.equal(await text(cluster.edges[2].url + logo), LOGO);
    assert.equal((await match.call("operator", "DELETE", "/sponsors/zest")).status, 204);
    assert.equal((await watchNext()).sponsor, "aurora");
    await match.sponsor("DELETE", "aurora");
    assert.equal((await watchNext()).sponsor, "kestrel");
    await match.sponsor("DELETE", "kestrel");
    assert.equal((await watchNext()).plain, true);

    const billed = (path) => cluster.impressions(cluster.edges[1], `sponsors/impressions${path}`);
    const { runs } = await eventually("the runs", () => billed(`/${session}`));
    assert.deepEqual(
      runs.map(({ first, sponsor }) => `${first} ${sponsor}`),
      ["1 zest", "2 aurora", "3 kestrel"],
    );
    await eventually("the totals", async () => (await billed(""))?.total === 3);
    assert.deepEqual((await billed("")).sponsors, { aurora: 1, kestrel: 1, zest: 1 });
  });

  await t.test("keeps a withdrawal through a frozen origin and a frozen edge", async () => {
    const match = await createMatch(cluster, "frozen", video);
    const { nodes, operator_token } = readClusterFile(cluster);
    const [frozenOrigin, liveOrigin] = nodes.filter(({ role }) => role === "origin");
    const frozenEdge = cluster.edges[2];
    const send = (node, method, path, timeoutMs = 10_000) =>
      fetch(`${node.url}/v1/matches/frozen/sponsors${path}`, {
        method,
        headers: { Authorization: `Bearer ${operator_token}` },
        signal: AbortSignal.timeout(timeoutMs),
      });
    const listedAt = async (node) =>
      Object.keys((await (await send(node, "GET", "")).json()).sponsors ?? {}).join();
    await eventually("the match", async () => (await listedAt(frozenEdge)) === "aurora,kestrel");

    for (const { pid } of [frozenOrigin, frozenEdge]) process.kill(pid, "SIGSTOP");
    try {
      await assert.rejects(send(frozenOrigin, "PUT", "/aurora", 1000));
      await eventually("the withdrawal", async () => (await send(liveOrigin, "DELETE", "/aurora")).ok);
      await eventually("the addition", async () => (await send(liveOrigin, "PUT", "/zest")).ok);
    } finally {
      for (const { pid } of [frozenOrigin, frozenEdge]) process.kill(pid, "SIGCONT");
    }
    await sleep(2000);
    await match.publish();
    for (const node of [frozenOrigin, frozenEdge]) {
      await eventually(`the sponsors at ${node.name}`, async () => (await listedAt(node)) === "kestrel,zest");
    }
  });
});
