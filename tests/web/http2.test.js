// A browser keeps one connection of HTTP/2 for all that it asks of a site, and goes on using it when the site freezes.
/* global Hls */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { startPlaying } from "./playing.js";
import { assertConsecutive, eventually, openBarePage, run, startCluster } from "./support.js";

const guide = readFileSync(new URL("../../docs/players.md", import.meta.url), "utf8");
const settings = [...guide.matchAll(/```js\n(.*?)```/gs)].find(([code]) => code.includes("new Hls("))[1];

/** Notes the protocol and the connection of each answer that the page gets for its session. */
async function recordAnswers(page, into) {
  const devtools = await page.context().newCDPSession(page);
  devtools.on("Network.responseReceived", ({ response }) => {
    if (/\.(m4s|m3u8)/.test(response.url) && response.status === 200) into.push(response);
  });
  await devtools.send("Network.enable");
}

const players = {
  "the module": (t, cluster, record) => startPlaying(t, cluster, "cup", undefined, record),
  async "hls.js"(t, cluster, record) {
    const page = await openBarePage(t, cluster.edges[0]);
    await record(page);
    await page.addScriptTag({
      content: `${settings}
        window.hls = hls;
        hls.loadSource("${(await cluster.join("cup")).playlist}");
        hls.attachMedia(document.querySelector("video"));`,
    });
    return page;
  },
};

async function playThroughFaults(t, start) {
  const cluster = await startCluster(t, 5, "--https", "--no-feed");
  cluster.startFeed("--match", "cup", "--pitch");
  await eventually("three segments", async () => (await cluster.join("cup")).next_segment >= 2);
  const { urls } = await cluster.join("cup");
  const curl = ["-ksSo/dev/null", "-w%{http_version} %{http_code}", `${urls[0]}/1.m4s`];
  assert.equal(await run("curl", ...curl), "2 200");

  const answers = [];
  const page = await start(t, cluster, (opened) => recordAnswers(opened, answers));
  await page.evaluate(() => {
    window.shown = [];
    window.hls.on(Hls.Events.FRAG_CHANGED, (_, { frag }) => window.shown.push([frag.sn, Date.now()]));
  });
  const playMore = async (count) => {
    const wanted = count + (await page.evaluate(() => window.shown.length));
    await page.waitForFunction((length) => window.shown.length >= length, wanted);
    return page.evaluate(() => window.shown);
  };
  const serving = () => cluster.edges.find(({ url }) => answers.at(-1).url.startsWith(`${url}/`));
  await playMore(2);
  const atHome = answers.filter(({ url }) => url.startsWith(`${serving().url}/`));
  assert.equal(new Set(atHome.map(({ connectionId }) => connectionId)).size, 1);

  for (const signal of ["SIGKILL", "SIGSTOP"]) {
    const lost = serving();
    process.kill(lost.pid, signal);
    const shown = await playMore(5);
    assert.notEqual(serving(), lost);
    assertConsecutive(shown.map(([number]) => number));
    const delaysMs = shown.slice(-6).map(([number, at]) => at - 2000 * number);
    t.diagnostic(`${signal}: the picture fell behind by ${Math.max(...delaysMs) - delaysMs[0]} ms`);
  }
  assert.deepEqual([...new Set(answers.map(({ protocol }) => protocol))], ["h2"]);
}

test("over HTTP/2, through a killed site and then a frozen one", { concurrency: true }, async (t) => {
  const each = ([name, start]) => t.test(`${name} skips nothing`, (t) => playThroughFaults(t, start));
  await Promise.all(Object.entries(players).map(each));
});
