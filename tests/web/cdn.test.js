// The player module, with all its video from a real nginx.

import assert from "node:assert/strict";
import { test } from "node:test";
import { startCdnCluster } from "./nginx.js";
import { CHOICES, assertConsecutive, eventually, openBarePage, run } from "./support.js";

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
  await playOn(3);
  const [current] = await page.evaluate(() => window.session.toJSON().urls);
  await run("ffprobe", "-v", "error", `${current}/master.m3u8`);
  await playOn(8);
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
