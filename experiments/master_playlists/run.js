// Plays a live ladder in four players, under several ways of listing its fallback sites, then kills the
// viewers' site. Prints the sites that each player took segments from, before and after.
// Usage: node experiments/master_playlists/run.js NODE_MODULES PORT [FORM...]

import { spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { CHOICES, eventually, startCluster } from "../../tests/web/support.js";

const [modules, port, ...chosen] = process.argv.slice(2);
const PLAYERS = {
  native: ["", "video.src = url"],
  "hls.js": ["hls.js/dist/hls.min.js", "const hls = new Hls(); hls.loadSource(url); hls.attachMedia(video)"],
  shaka: [
    "shaka-player/dist/shaka-player.compiled.js",
    "const player = new shaka.Player(); player.attach(video).then(() => player.load(url))",
  ],
  "video.js": [
    "video.js/dist/video.min.js",
    "videojs(video).src({ src: url, type: 'application/x-mpegURL' })",
  ],
};

/** Each site's part of a master playlist, with no pathway. */
function sitesIn(master, urls) {
  const entries = master.replace(/,PATHWAY-ID="[^"]*"/g, "").match(/#EXT-X-(MEDIA:.*|STREAM-INF:.*\n.*)\n/g);
  return urls.map((url) => entries.filter((entry) => entry.includes(url)).join(""));
}
const withAttribute = (text, attribute) => text.replace(/(STREAM-INF:.*)/g, `$1,${attribute}`);
const pathways = (sites) => sites.map((text, index) => withAttribute(text, `PATHWAY-ID="p${index}"`));
const steering = (manifest) =>
  `#EXT-X-CONTENT-STEERING:SERVER-URI="data:application/json;base64,${btoa(
    JSON.stringify({ VERSION: 1, TTL: 300, "PATHWAY-PRIORITY": ["p0", "p1", "p2"], ...manifest }),
  )}",PATHWAY-ID="p0"\n`;
const clone = (url, index) => ({
  "BASE-ID": "p0",
  ID: `p${index + 1}`,
  "URI-REPLACEMENT": { HOST: new URL(url).host },
});
const FORMS = {
  redundant: (sites) => sites.join(""),
  one_group: (sites) => sites.join("").replace(/audio-\d/g, "audio"),
  steered: (sites) => steering({}) + pathways(sites).join(""),
  steered_home_last: (sites) => steering({}) + pathways(sites).reverse().join(""),
  scored: (sites) => sites.map((text, index) => withAttribute(text, `SCORE=${3 - index}`)).join(""),
  cloned: (sites, urls) => steering({ "PATHWAY-CLONES": urls.slice(1).map(clone) }) + pathways(sites)[0],
  served: null,
};

async function startEncoder(t, cluster) {
  const file = JSON.parse(readFileSync(`${cluster.dir}/cluster.json`, "utf8"));
  const match = `${file.nodes.find(({ role }) => role === "origin").url}/v1/matches/final`;
  const catalogue = { languages: ["en", "es"], stats: [CHOICES.stats], sponsors: [CHOICES.sponsor], cost: 1 };
  const headers = { Authorization: `Bearer ${file.operator_token}` };
  await fetch(match, { method: "PUT", headers, body: JSON.stringify(catalogue) });
  const encoder = spawn("ffmpeg", [
    ...`-v error -re -f lavfi -i testsrc=size=320x180:rate=25 -re -f lavfi -i sine -map 0 -map 0 -map 0 -map 1 -map 1
    -c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -g 50 -s:v:1 256x144 -s:v:2 128x72 -c:a aac
    -f hls -hls_segment_type fmp4 -master_pl_name master.m3u8 -method PUT`.split(/\s+/),
    ...["-headers", `Authorization: Bearer ${file.publisher_token}\r\n`, "-var_stream_map"],
    "v:0,agroup:a v:1,agroup:a v:2,agroup:a a:0,agroup:a,language:en a:1,agroup:a,language:es",
    `${match}/hls/stream_%v.m3u8`,
  ]);
  t.after(() => encoder.kill("SIGKILL"));
}

test("fallback sites in a master playlist", async (t) => {
  const cluster = await startCluster(t, 3, "--no-feed", "--port", port);
  await startEncoder(t, cluster);
  await eventually("video", async () => (await cluster.join("final")).next_segment >= 4);
  const files = new Map();
  const server = createServer((request, response) => response.end(files.get(request.url)));
  server.listen(Number(port) + 99, "127.0.0.1");
  const browser = await chromium.launch({ executablePath: "/usr/bin/chromium" });
  t.after(() => browser.close().then(() => server.close()));

  const watch = async (form, player) => {
    const token = (await cluster.command("token", "--subject", `${form}-${player}`)).trim();
    const joined = await fetch(`${cluster.edges[0].url}/v1/matches/final/sessions`, {
      method: "POST",
      headers: { Authorization: `Bearer ${token}` },
      body: JSON.stringify(CHOICES),
    });
    const { playlist, urls } = await joined.json();
    const master = await (await fetch(playlist)).text();
    const name = `/${form}-${player}`;
    const [script, start] = PLAYERS[player];
    files.set(`${name}.m3u8`, `#EXTM3U\n#EXT-X-VERSION:6\n${FORMS[form]?.(sitesIn(master, urls), urls)}`);
    files.set(`${name}.js`, script && readFileSync(`${modules}/${script}`));
    files.set(
      name,
      `<!doctype html><video id=video muted autoplay width=320></video><script src=${name}.js></script>
       <script>const video = document.querySelector("video"), url = "${FORMS[form] ? `${name}.m3u8` : playlist}";
       ${start}</script>`,
    );
    const page = await browser.newPage();
    const seen = { form, player, sites: [], at: 0 };
    page.on("response", (response) => {
      const site = urls.findIndex((url) => response.url().startsWith(url));
      if (response.url().includes(".m4s") && response.ok()) seen.sites.push(site);
    });
    await page.goto(`http://127.0.0.1:${Number(port) + 99}${name}`);
    return async () => {
      const frames = await page.evaluate("video.getVideoPlaybackQuality().totalVideoFrames");
      const sites = [...new Set(seen.sites.splice(0))].join("+");
      const played = (frames - seen.at) / 25;
      seen.at = frames;
      return `${form} ${player}: sites ${sites}, ${played.toFixed(0)} s played`;
    };
  };
  const forms = chosen.length > 0 ? chosen : Object.keys(FORMS);
  const reports = await Promise.all(
    forms.flatMap((form) => Object.keys(PLAYERS).map((each) => watch(form, each))),
  );
  const report = async (title) =>
    console.log([title, ...(await Promise.all(reports.map((each) => each())))].join("\n"));
  await sleep(20_000);
  await report("All is well for 20 s");
  process.kill(cluster.edges[0].pid, "SIGKILL");
  await sleep(30_000);
  await report("30 s after site 0 was killed");
});
