// Prints what each player shows every 4 s. The players are held to the top rung, so only the edge can lower it.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { callOrigin } from "../../tests/web/publisher.js";
import { PLAYERS } from "../../tests/web/stock_adapters.js";
import { eventually, openPage, run, startCluster } from "../../tests/web/support.js";

const [TOP, LOWER] = [540, 270];
/** The players need 7.5 Mbit/s at the top rung. */
const [WIDE, THIN] = ["100mbit", "6mbit"];

const tc = (command) => run("tc", ...command.split(" "));

async function startMatch(cluster) {
  const clip = join(cluster.dir, "clip.mp4");
  const source = "-f lavfi -i testsrc2=size=960x540:rate=25,noise=alls=12:allf=t -f lavfi -i sine=440";
  await run("ffmpeg", ...`-v error ${source} -t 10 -preset ultrafast -pix_fmt yuv420p ${clip}`.split(" "));
  const choices = { languages: ["en"], stats: ["score"], sponsors: ["aurora"], compositor: "pixels" };
  assert.ok((await callOrigin(cluster, "operator", "PUT", "live", JSON.stringify(choices))).ok);
  const options = `--input-option stream_loop=-1 --rungs ${TOP}:2400,${LOWER}:700`.split(" ");
  cluster.start("ingest", "--match", "live", "--input", clip, ...options, ...process.argv.slice(2));
}

async function watch(t, cluster, name) {
  const session = await cluster.join("live");
  await eventually("four segments", async () =>
    (await (await fetch(`${session.urls[0]}/live.m3u8`)).text()).includes("3.m4s"),
  );
  const page = await openPage(t, `${cluster.edges[0].url}/healthz`);
  await page.setContent("<video autoplay muted></video>");
  await page.addScriptTag({
    path: fileURLToPath(new URL(`../../node_modules/${PLAYERS[name].script}`, import.meta.url)),
  });
  await page.evaluate(() => Object.assign(window, { errors: [], metadata: 0 }));
  await page.evaluate(PLAYERS[name].start, session.playlist);
  const read = () =>
    page.evaluate(() => {
      const { videoHeight: height, currentTime: time, error } = document.querySelector("video");
      return {
        height,
        time,
        lag: performance.now() / 1000 - time,
        errors: [...window.errors, ...(error ? [error.message] : [])],
      };
    });
  await eventually(`${name} to play`, async () => (await read()).height > 0);
  await page.evaluate((height) => window.chooseHeight(height), TOP);
  await eventually(`${name} to show the top rung`, async () => (await read()).height === TOP);
  return read;
}

test("a lower rendition stands in while the link is thin", async (t) => {
  await run("ip", ..."link set lo up mtu 1500 txqueuelen 1000".split(" "));
  const cluster = await startCluster(t, 1, "--no-feed");
  const [edge] = cluster.edges;
  await tc("qdisc add dev lo root handle 1: htb");
  await tc(`class add dev lo parent 1: classid 1:1 htb rate ${WIDE} quantum 65536`);
  await tc(
    `filter add dev lo parent 1: protocol ip u32 match ip src ${new URL(edge.url).hostname} flowid 1:1`,
  );
  await startMatch(cluster);
  const names = Object.keys(PLAYERS);
  const players = await Promise.all(names.map((name) => watch(t, cluster, name)));
  const observer = await cluster.join("live");
  await sleep(6000);
  const first = await Promise.all(players.map((read) => read()));

  for (const [rate, seconds, height] of [
    [THIN, 40, LOWER],
    [WIDE, 44, TOP],
  ]) {
    await tc(`class change dev lo parent 1: classid 1:1 htb rate ${rate} quantum 65536`);
    let seen = first;
    for (let second = 4; second <= seconds; second += 4) {
      await sleep(4000);
      seen = await Promise.all(players.map((read) => read()));
      const shown = seen.map(
        (each, at) => `${names[at]} ${each.height}p, lost ${(each.lag - first[at].lag).toFixed(1)} s`,
      );
      const newest = (await (await fetch(`${observer.urls[0]}/live.m3u8`)).text())
        .match(/^\d+\.m4s.*/gm)
        .at(-1);
      console.log(`${rate} +${second} s, newest ${newest}: ${shown.join("; ")}`);
    }
    assert.deepEqual(
      seen.flatMap(({ errors }) => errors),
      [],
    );
    assert.deepEqual(
      seen.map((each) => each.height),
      names.map(() => height),
    );
  }
});
