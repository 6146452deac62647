// A live SRT source goes through `touchline ingest` to four stock players, which run none of our code. What they
// show is judged from their decoded pictures and sound.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { callOrigin } from "./publisher.js";
import { PLAYERS } from "./stock_adapters.js";
import { eventually, openPage, startPatientCluster } from "./support.js";

const HEIGHTS = [360, 240, 180];
/** Few enough for two cores to encode three rungs, and decode them in four players. */
const FRAMES_A_SECOND = 10;
const TONES_HZ = { en: 440, es: 1760 };
const SPONSORS = { red: [224, 0, 0], green: [0, 160, 0], blue: [0, 0, 224] };
/** A point of the sponsor's band that has no text, in every rung: a share of the width, and lines from the bottom. */
const SPONSOR_AT = { x: 0.93, y: 35 };
/** The longest that a picture may stand still, or that a player may jump. */
const MAX_GAP_S = 1;
/** A segment that is requested this long after a change was confirmed must show it. */
const PROMISED_S = 4;
const SEGMENT_S = 2;

const sponsorOf = (rgb) =>
  Object.keys(SPONSORS).find((name) => SPONSORS[name].every((level, at) => Math.abs(level - rgb[at]) < 48));
const withoutRepeats = (values) => values.filter((value, at) => value !== values[at - 1]);

function startFfmpeg(t, options) {
  const child = spawn("ffmpeg", `-nostdin ${options}`.split(/\s+/));
  child.complaints = "";
  child.stderr.on("data", (text) => (child.complaints += text));
  t.after(() => child.kill("SIGKILL"));
  return child;
}

async function startMatch(t, cluster) {
  const operate = async (path, body) =>
    assert.ok((await callOrigin(cluster, "operator", "PUT", `live${path}`, JSON.stringify(body))).ok);
  const choices = {
    languages: ["en", "es"],
    stats: ["score", "possession"],
    sponsors: Object.keys(SPONSORS),
  };
  await operate("", { ...choices, compositor: "pixels" });
  for (const [name, rgb] of Object.entries(SPONSORS)) {
    await operate(`/sponsors/${name}`, { text: name, colour: `#${Buffer.from(rgb).toString("hex")}` });
  }

  // No other cluster has this address.
  const url = `srt://${new URL(cluster.edges[0].url).hostname}:9000?tlpktdrop=0`;
  cluster.start("ingest", "--match", "live", "--input", url, "--listen");
  startFfmpeg(
    t,
    `-v error -re -f lavfi -i testsrc=size=640x360:rate=${FRAMES_A_SECOND}[out0];sine=${TONES_HZ.en}[out1];sine=${TONES_HZ.es}[out2]
     -t 400 -map 0 -c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -g ${FRAMES_A_SECOND} -c:a mp2
     -metadata:s:a:0 language=eng -metadata:s:a:1 language=spa -f mpegts ${url}&connect_timeout=60000`,
  );
}

async function prefer(session, choices) {
  const answer = await fetch(`${session.urls[0]}/preferences`, {
    method: "PUT",
    body: JSON.stringify(choices),
  });
  assert.equal(answer.status, 200);
}

/** Runs in the page. Five times a second, notes what the <video> shows and the loudest tone that it plays. */
function record({ x, y }) {
  Object.assign(window, { samples: [], errors: [], metadata: 0 });
  const video = document.querySelector("video");
  video.addEventListener("error", () => window.errors.push(video.error.message));
  const canvas = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
  const audio = new AudioContext();
  const analyser = audio.createAnalyser();
  audio.createMediaElementSource(video).connect(analyser).connect(audio.destination);
  const levels = new Float32Array(analyser.frequencyBinCount);
  setInterval(() => {
    if (video.getVideoPlaybackQuality().totalVideoFrames < 10) return;
    const { videoWidth: width, videoHeight: height, currentTime: time, buffered } = video;
    const bufferedS = buffered.length > 0 ? buffered.end(buffered.length - 1) : 0;
    canvas.drawImage(video, x * width, height - y, 1, 1, 0, 0, 1, 1);
    analyser.getFloatFrequencyData(levels);
    const hz = (levels.indexOf(Math.max(...levels)) * audio.sampleRate) / analyser.fftSize;
    const rgb = [...canvas.getImageData(0, 0, 1, 1).data];
    window.samples.push({ at: performance.now() / 1000, time, bufferedS, height, hz, rgb });
  }, 200);
}

async function watchInBrowser(t, cluster, name, session) {
  // The app's page comes from a site other than the viewer's.
  const page = await openPage(t, `${cluster.edges.at(-1).url}/healthz`);
  await page.setContent("<video autoplay></video>");
  await page.addScriptTag({
    path: fileURLToPath(new URL(`../../node_modules/${PLAYERS[name].script}`, import.meta.url)),
  });
  await page.evaluate(record, SPONSOR_AT);
  await page.evaluate(PLAYERS[name].start, session.playlist);
  const read = () =>
    page.evaluate(() => ({ samples: window.samples, errors: window.errors, metadata: window.metadata }));
  const expect = (what, condition) =>
    eventually(`${name} to ${what}`, async () => {
      const { errors, last } = await page.evaluate(() => ({
        errors: window.errors,
        last: window.samples.at(-1),
      }));
      assert.deepEqual(errors, [], name);
      return last && condition(last) && last;
    });
  const expectLanguage = (language) =>
    expect(`speak ${language}`, ({ hz }) => Math.abs(hz - TONES_HZ[language]) < 50);

  const pageTimeS = () => page.evaluate(() => performance.now() / 1000);
  const change = {};

  return {
    async changeEverything(sponsor, languages) {
      await expectLanguage(session.preferences.language);
      for (const language of languages) {
        change.sentS ??= await pageTimeS();
        await prefer(session, { language, stats: "possession", sponsor });
        change.confirmedS ??= await pageTimeS();
        await page.evaluate((wanted) => window.chooseLanguage(wanted), language);
        await expectLanguage(language);
      }
      const { height: first } = await expect("play", () => true);
      for (const wanted of HEIGHTS.filter((height) => height !== first)) {
        await page.evaluate((height) => window.chooseHeight(height), wanted);
        await expect(`show ${wanted} lines`, ({ height }) => height === wanted);
      }
      await expect(`show ${sponsor}`, ({ rgb }) => sponsorOf(rgb) === sponsor);
      await page.evaluate(() => window.chooseAutomatically());
      // That makes video.js discard its buffer, and no player can change site without one.
      const { time: chosenS } = await expect("play", () => true);
      await expect("fill its buffer", ({ time, bufferedS }) => time > chosenS + 1 && bufferedS > time + 2);
    },

    /** For longer than anything that it has buffered. */
    async playOn(language) {
      const { bufferedS } = await expect("play", () => true);
      await expect("play on", ({ time }) => time > bufferedS + 8);
      await expectLanguage(language);
    },

    async assertSmooth([before, after]) {
      const { samples, metadata } = await read();
      assert.ok(metadata > 0, `${name} got no timed metadata`);
      // A player may fetch a segment again, so the two can alternate within what it had by the promised time.
      const mixedUntilS = samples.find(({ at }) => at > change.confirmedS + PROMISED_S).bufferedS + SEGMENT_S;
      const allowed = ({ at, time }) => {
        if (at < change.sentS) return [before];
        return time > mixedUntilS ? [after] : [before, after];
      };
      const wrong = samples.filter((sample) => !allowed(sample).includes(sponsorOf(sample.rgb)));
      assert.deepEqual(wrong, [], `${name} showed another sponsor than its own`);
      assert.ok(
        samples[0].at < change.sentS && samples.at(-1).time > mixedUntilS,
        `${name} played too little`,
      );
      const moving = samples.filter(({ time }, index) => time !== samples[index - 1]?.time);
      moving.slice(1).forEach((now, index) => {
        const lostS = now.at - moving[index].at - (now.time - moving[index].time);
        assert.ok(Math.abs(lostS) < MAX_GAP_S, `${name} lost ${lostS} s at ${now.time} s`);
      });
    },
  };
}

/** ffmpeg never changes rung, so it plays all three at once, and both commentaries. */
async function watchInFfmpeg(t, cluster, session, sponsor) {
  const frames = join(cluster.dir, "frames.txt");
  const corner = `crop=2:2:iw*${SPONSOR_AT.x}:ih-${SPONSOR_AT.y},format=rgb24`;
  const player = startFfmpeg(
    t,
    `-v error -xerror -http_persistent 0 -i ${session.playlist}
     -filter_complex [0:v:0]${corner}[a];[0:v:1]${corner}[b];[0:v:2]${corner}[c];[a][b][c]vstack=3
     -vsync passthrough -flush_packets 1 -f rawvideo -
     -map 0:v:0 -map 0:v:1 -map 0:v:2 -map 0:a:0 -map 0:a:1 -vsync passthrough -flush_packets 1 -f framecrc ${frames}`,
  );
  let output = Buffer.alloc(0);
  player.stdout.on("data", (bytes) => (output = Buffer.concat([output, bytes])));
  const shown = (rung) =>
    Array.from({ length: output.length / 36 }, (_, frame) =>
      sponsorOf(output.subarray(36 * frame + 12 * rung)),
    );
  const expect = (wanted) =>
    eventually(`ffmpeg to show ${wanted}`, () => {
      assert.equal(player.complaints, "");
      return HEIGHTS.every((_, rung) => shown(rung).at(-1) === wanted);
    });
  await expect(session.preferences.sponsor);
  await prefer(session, { language: "es", stats: "possession", sponsor });
  await expect(sponsor);
  await sleep(2000);
  player.kill("SIGKILL");
  await once(player, "close");

  assert.equal(player.complaints, "");
  const listing = readFileSync(frames, "utf8");
  assert.deepEqual(listing.match(/(?<=#dimensions \d: \d+x)\d+/g).map(Number), HEIGHTS);
  assert.equal(listing.match(/#media_type \d: audio/g).length, 2);
  HEIGHTS.forEach((_, rung) =>
    assert.deepEqual(withoutRepeats(shown(rung)), [session.preferences.sponsor, sponsor]),
  );
  for (const stream of [0, 1, 2, 3, 4]) {
    const packets = listing
      .match(new RegExp(`^${stream},.*\n`, "gm"))
      .map((line) => line.split(",").map(Number));
    const missing = packets
      .slice(1)
      .filter(([, , time], index) => time !== packets[index][2] + packets[index][3]);
    assert.deepEqual(missing, [], `frames of ffmpeg's stream ${stream} after a gap`);
  }
}

test("stock players show their own overlays through changes of rung, preferences and site", async (t) => {
  const cluster = await startPatientCluster(t, 4, "--no-feed");
  await startMatch(t, cluster);
  const viewers = [
    { name: "hls.js", languages: ["en", "es"], sponsors: ["red", "green"] },
    { name: "Shaka", languages: ["es", "en"], sponsors: ["green", "blue"] },
    // On any other commentary than its first, video.js stalls when its site dies. stock_players.test.js has that known issue.
    { name: "video.js", languages: ["es", "en", "es"], sponsors: ["blue", "red"] },
  ];
  for (const viewer of viewers) {
    viewer.session = await cluster.join("live", {
      language: viewer.languages[0],
      sponsor: viewer.sponsors[0],
    });
  }
  const [own] = viewers[0].session.urls;
  await eventually("four segments", async () =>
    (await (await fetch(`${own}/live.m3u8`)).text()).includes("3.m4s"),
  );

  const each = (step) => Promise.all(viewers.map(step));
  await each(
    async (viewer) => (viewer.player = await watchInBrowser(t, cluster, viewer.name, viewer.session)),
  );
  await Promise.all([
    each(({ player, sponsors, languages }) => player.changeEverything(sponsors[1], languages.slice(1))),
    watchInFfmpeg(t, cluster, await cluster.join("live", { sponsor: "blue" }), "green"),
  ]);

  const site = cluster.edges.find(({ url }) => own.startsWith(url));
  assert.ok(viewers.every(({ session }) => session.playlist.startsWith(site.url)));
  process.kill(site.pid, "SIGKILL");
  await each(({ player, languages }) => player.playOn(languages.at(-1)));
  await each(({ player, sponsors }) => player.assertSmooth(sponsors));
});
