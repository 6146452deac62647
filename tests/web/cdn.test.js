// The player module and stock players, with all their video from a real nginx.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { startPlayer } from "./dash_players.js";
import { startCdnCluster } from "./nginx.js";
import { createMatch, encode } from "./publisher.js";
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

const languageIn = (segment) => segment.toString("latin1").match(/"language":"(\w+)"/)?.[1];

/** Runs in the page. */
function showsRed() {
  const pixel = new OffscreenCanvas(1, 1).getContext("2d");
  const video = document.querySelector("video");
  pixel.drawImage(video, video.videoWidth / 2, video.videoHeight / 2, 1, 1, 0, 0, 1, 1);
  const [red, green] = pixel.getImageData(0, 0, 1, 1).data;
  return red > 200 && green < 60;
}

test("stock players show their own bands, and then their ad, from the CDN", async (t) => {
  const { address, cluster } = await startCdnCluster(t, "all");
  cluster.startFeed("--match", "final", "--pitch", "--pixels");
  const ad = join(cluster.dir, "red.mp4");
  await run("ffmpeg", ..."-v error -f lavfi -i color=red:s=320x180:d=10 -pix_fmt yuv420p".split(" "), ad);
  await eventually("three segments", async () => (await cluster.join("final")).next_segment >= 2);
  await cluster.command("ads", "final", "--upload", ad);

  const start = async ([name, language]) => {
    const seen = [];
    const note = async (response) => {
      const body = response.url().includes(address) && (await response.body().catch(() => null));
      if (body && languageIn(body)) seen.push(languageIn(body));
    };
    const joined = await cluster.join("final", { language });
    const player = await startPlayer(t, cluster, name, joined, {
      prepare: (page) => page.on("response", note),
    });
    await eventually(`${name}'s own segments from the CDN`, () => seen.length >= 2);
    return { ...player, seen, language };
  };
  const languages = { "hls.js": "en", Shaka: "es", "dash.js": "fr" };
  const players = await Promise.all(Object.entries(languages).map(start));
  const firstOfBreak = Number(
    (await cluster.command("break", "final", "--seconds", 10)).match(/segments (\d+)/)[1],
  );
  await Promise.all(players.map((player) => player.until(showsRed)));
  for (const { name, seen, language, log } of players) {
    assert.deepEqual(new Set(seen), new Set([language]), name);
    assert.deepEqual((await log()).errors, [], name);
  }

  const { urls } = await cluster.join("final");
  const options = `-v debug -live_start_index 0 -i ${urls[0]}/live.m3u8 -t ${2 * firstOfBreak + 3}
    -vf crop=2:2,scale=1:1 -f rawvideo -pix_fmt rgb24 -`;
  const { stdout, stderr } = await promisify(execFile)("ffmpeg", options.split(/\s+/), {
    encoding: "buffer",
  });
  assert.match(stderr.toString(), /GET \/v1\/shared\/\S+\/c\d+\/0.m4s.*GET \/v1\/shared\/\S+\/a0-0\//s);
  assert.ok(
    stdout[1] > 60 && stdout.at(-3) > 200 && stdout.at(-2) < 60,
    "ffmpeg shows the match, and then its ad",
  );
  const counts = async () => (await cluster.impressions(cluster.edges[0], "final/impressions"))?.redirected;
  await eventually("the sponsor's count", async () => (await counts())?.sponsors[CHOICES.sponsor] >= 6);
});

test("an old encrypted segment is the same from the CDN, and its URL opens no other object", async (t) => {
  const { cluster } = await startCdnCluster(t, "all");
  const video = await encode(cluster, "cup", Array(40).fill(2));
  const match = await createMatch(cluster, "cup", video, { rewind_s: 3600, protection: { scheme: "cbcs" } });
  match.timeMs -= 100_000;
  await match.publish(40);
  const { urls } = await cluster.join("cup");
  const ask = (query = "") => fetch(`${urls[0]}/1.m4s${query}`, { redirect: "manual" });
  const bytesOf = async (answer) => Buffer.from(await (await answer).arrayBuffer());
  const redirect = async () =>
    (await fetch(`${(await cluster.join("cup")).urls[0]}/1.m4s`, { redirect: "manual" })).headers.get(
      "Location",
    );
  const url = await eventually("a redirect", redirect);

  const own = await bytesOf(ask("?wait=5000"));
  assert.deepEqual(await bytesOf(fetch(url)), own.subarray(own.readUInt32BE(0)));
  for (const other of ["/", "/c7/"]) {
    assert.equal((await fetch(url.replace(/\/c\d+\//, other))).status, 403);
  }
});
