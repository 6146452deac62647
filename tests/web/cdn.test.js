// The player module, with all its video from a real nginx.

import assert from "node:assert/strict";
import { test } from "node:test";
import { startCdnCluster } from "./nginx.js";
import { CHOICES, assertConsecutive, eventually, openBarePage } from "./support.js";

async function playInPage(joined) {
  const { Session, play } = await import("/ui/player.js");
  const session = new Session(joined);
  Object.assign(window, { session, shown: [] });
  const onSegment = ({ overlay }) => window.shown.push(overlay);
  window.player = play({ Hls: window.Hls, video: document.querySelector("video"), session, onSegment });
}

test("the module plays from the CDN with its own overlay, through a lost site and then a frozen CDN", async (t) => {
  const { address, cluster, nginx } = await startCdnCluster(t, "video");
  cluster.startFeed("--match", "final", "--pitch");
  const joined = await cluster.join("final");
  const page = await openBarePage(t, cluster.edges[0]);
  let fromCdn = 0;
  page.on("response", (response) => (fromCdn += response.url().includes(address) && response.ok()));
  await page.evaluate(playInPage, joined);
  const shown = () => page.evaluate(() => window.shown);
  const playOn = async (count) => {
    const { length } = await shown();
    await eventually("more segments", async () => (await shown()).length >= length + count);
  };

  await eventually("video from the CDN", () => fromCdn >= 3);
  const lost = cluster.edges.find(({ url }) => joined.urls[0].startsWith(url));
  process.kill(lost.pid, "SIGKILL");
  const before = fromCdn;
  await page.evaluate((choices) => window.session.setPreferences(choices), { ...CHOICES, language: "es" });
  await eventually("the change", async () => (await shown()).at(-1)?.language === "es");
  await playOn(1);
  assert.ok(fromCdn > before);
  nginx.kill("SIGSTOP");
  await playOn(5);

  await page.evaluate(() => window.player.stop());
  const overlays = await shown();
  assertConsecutive(overlays.map(({ segment }) => segment));
  assert.deepEqual(new Set(overlays.map(({ sponsor }) => sponsor)), new Set([CHOICES.sponsor]));
  const left = cluster.edges.find((edge) => edge !== lost);
  const billed = async () =>
    (await cluster.impressions(left, "final/impressions"))?.sponsors[CHOICES.sponsor];
  await eventually("an exact bill", async () => (await billed()) === overlays.length);
});

test("the module's playlists have no URL of the CDN, although a stock player has opened the session", async (t) => {
  const { address, cluster } = await startCdnCluster(t, "video");
  cluster.startFeed("--match", "final");
  const joined = await cluster.join("final");
  const get = (path) => fetch(`${joined.urls[0]}/${path}`);
  let number = joined.next_segment;
  const isAtCdn = async () => (await get(`${number++}.m4s?wait=9000&cdn=1`)).headers.has("Touchline-Video");
  await eventually("video from the CDN", isAtCdn);
  await get("master.m3u8");
  for (let count = 0; count < 3; count++) {
    assert.ok(await isAtCdn());
    assert.ok(!(await (await get("live.m3u8?movable=1&cdn=1")).text()).includes(address));
  }
});
