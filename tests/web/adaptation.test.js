// The player module on a line whose speed changes.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Adaptation, busyMsOf } from "../../web/adaptation.js";
import { ladderOf } from "../../web/playlist.js";
import { startCdnCluster } from "./nginx.js";
import { played, startPlaying } from "./playing.js";
import { callOrigin } from "./publisher.js";
import { CHOICES, assertConsecutive, eventually, run } from "./support.js";

const variant = (track, attributes) =>
  `#EXT-X-STREAM-INF:${attributes}\nhttps://a/v1/s/T${track ? `/tracks/${track}` : ""}/live.m3u8?from=3\n`;
const MASTER = [
  variant(0, 'BANDWIDTH=6000000,CODECS="avc1.640028,mp4a.40.2",RESOLUTION=1920x1080,AUDIO="audio-1"'),
  variant(1, 'BANDWIDTH=3000000,CODECS="hvc1.1.6,mp4a.40.2",RESOLUTION=1920x1080,AUDIO="audio-1"'),
  variant(2, 'BANDWIDTH=600000,CODECS="avc1.64001e,mp4a.40.2",RESOLUTION=640x360,AUDIO="audio-1"'),
  variant(3, 'BANDWIDTH=2000000,CODECS="avc1.64001f,mp4a.40.2",RESOLUTION=1280x720,AUDIO="audio-1"'),
  variant(4, 'BANDWIDTH=64000,CODECS="mp4a.40.2",AUDIO="audio-1"'),
  variant(0, 'BANDWIDTH=6000000,CODECS="avc1.640028,mp4a.40.2",RESOLUTION=1920x1080,AUDIO="audio-2"'),
].join("");

function adaptationAt(bitRate, maxHeight = Infinity) {
  const estimator = { sample() {}, forget() {}, allowed: () => bitRate };
  const adaptation = Object.assign(new Adaptation(), { ladder: ladderOf(MASTER), estimator, maxHeight });
  adaptation.choose();
  return adaptation;
}

test("it chooses the best rendition that fits, of the first one's codec", () => {
  assert.deepEqual(
    [9e6, 4e6, 1e6, 1e5].map((bitRate) => adaptationAt(bitRate).track),
    [0, 3, 2, 2],
  );
  assert.equal(adaptationAt(9e6, 720).track, 3);
});

test("a trickle is given up for a lower rendition, but not one long gap or a late encoder", () => {
  const adaptation = adaptationAt(9e6);
  const whole = (gapsMs) => ({
    headers: new Headers({ "Content-Length": 1.5e6 }),
    pieces: gapsMs.map(() => new Uint8Array(25000)),
    gapsMs,
  });
  const filler = Buffer.from("\0\0\0\x08free");
  const headers = new Headers({ "Touchline-Stream": 1 });
  const late = { headers, pieces: [filler, filler, filler, filler], gapsMs: [0, 400, 800, 1000] };
  assert.equal(busyMsOf(late), 0);
  assert.ok(!adaptation.isHopeless(late, 2000));
  assert.ok(!adaptation.isHopeless(whole([1, 1, 1000, 1]), 2000));
  const trickle = whole([250, 250, 250, 250]);
  assert.ok(adaptation.isHopeless(trickle, 2000));
  adaptation.giveUp(trickle);
  assert.equal(adaptation.track, 3);
  adaptation.giveUp(trickle);
  assert.ok(!adaptation.isHopeless(trickle, 2000));
});

async function followsItsLine(t, carries, usualRequest) {
  const { cluster } = await startCdnCluster(t, carries);
  const catalogue = { languages: ["en"], stats: ["score"], sponsors: ["aurora"] };
  await callOrigin(cluster, "operator", "PUT", "final", JSON.stringify(catalogue));
  const clip = join(cluster.dir, "clip.mp4");
  const options = `-v error -f lavfi -i testsrc2=s=640x360:r=10,noise=alls=20:allf=t -f lavfi -i sine -t 10
    -c:v libx264 -preset ultrafast -pix_fmt yuv420p ${clip}`;
  await run("ffmpeg", ...options.split(/\s+/));
  const input = ["--input", clip, "--input-option", "stream_loop=30"];
  cluster.start(
    "ingest",
    "--match",
    "final",
    ...input,
    "--rungs",
    "360,180",
    "--parts",
    5,
    "--whole-playlists",
  );

  // An edge sends nobody to a CDN until it has had a segment from there itself.
  const hasProbed = ({ name }) =>
    readFileSync(join(cluster.dir, "logs", `${name}.log`), "utf8").includes("the CDN works");
  if (carries === "video") await eventually("the edges' probes", () => cluster.edges.every(hasProbed));

  const requests = [];
  const note = (page) => page.on("request", (request) => requests.push(request.url()));
  const page = await startPlaying(t, cluster, "final", CHOICES, note);
  const browser = await page.context().newCDPSession(page);
  await browser.send("Network.enable");
  const setLine = (kbit) =>
    browser.send("Network.emulateNetworkConditions", {
      ...{ offline: false, latency: 0 },
      ...{ downloadThroughput: kbit * 125, uploadThroughput: kbit * 125 },
    });
  const shows = (height) => page.waitForFunction((wanted) => window.video.videoHeight === wanted, height);

  await setLine(20000);
  await page.waitForFunction(() => window.played.length >= 2);
  await shows(360);
  assert.ok(requests.some((url) => usualRequest.test(url)));
  await setLine(500);
  await shows(180);
  const { urls } = await page.evaluate(() => window.session.toJSON());
  process.kill(cluster.edges.find(({ url }) => urls[0].startsWith(url)).pid, "SIGKILL");
  await setLine(20000);
  await shows(360);
  assertConsecutive((await played(page)).map(({ segment }) => segment));
}

test("the module steps down and up with its line, through a lost site", { concurrency: true }, (t) =>
  Promise.all([
    t.test("with streamed segments", (each) => followsItsLine(each, "overflow", /stream=1/)),
    t.test("with video from the CDN", (each) => followsItsLine(each, "video", /:8090\//)),
  ]),
);
