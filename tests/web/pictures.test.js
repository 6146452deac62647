// Stock players go from the cards to the clean picture and back, as often as segments allow, and the watch page
// offers the choice. TOUCHLINE_SWITCHES=250 plays that many in each of three players. With it, TOUCHLINE_PARTS=4
// plays in parts, and TOUCHLINE_ENCRYPTED=1 plays a protected match in the two DASH players.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { startPlayer } from "./dash_players.js";
import { callOrigin } from "./publisher.js";
import { assertConsecutive, eventually, openPage, run, startPatientCluster } from "./support.js";

const SWITCHES = Number(process.env.TOUCHLINE_SWITCHES ?? 4);
const PARTS = process.env.TOUCHLINE_PARTS ?? "1";
const ENCRYPTED = Boolean(process.env.TOUCHLINE_ENCRYPTED);
const PLAYERS = [
  ...(ENCRYPTED ? [] : ["hls.js"]),
  ...(process.env.TOUCHLINE_SWITCHES ? ["dash.js", "Shaka"] : []),
];

/**
 * Runs in the page. The source is never black, so the corner is black only beside the cards.
 * An encrypted picture cannot be read back, so there a receipt stands for the cards.
 */
function recordPictures() {
  const video = document.querySelector("video");
  const context = new window.OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
  window.pictures = [];
  window.pauses = 0;
  video.addEventListener("waiting", () => (window.pauses += Number(window.pictures.length > 1)));
  setInterval(() => {
    if (video.readyState < video.HAVE_CURRENT_DATA) return;
    context.drawImage(video, 2, video.videoHeight - 3, 1, 1, 0, 0, 1, 1);
    const isClean = video.mediaKeys
      ? !window.log.shown.at(-1)?.receipt
      : context.getImageData(0, 0, 1, 1).data[1] > 60;
    const now = isClean ? "clean" : "cards";
    if (window.pictures.at(-1) !== now) window.pictures.push(now);
  }, 100);
}

test("a choice of picture", async (t) => {
  const cluster = await startPatientCluster(t, 1, "--no-feed");
  const catalogue = { languages: ["en"], stats: ["score"], sponsors: ["aurora"], compositor: "pixels" };
  const pictures = ["moments", "cards", "clean"];
  const protection = ENCRYPTED ? { scheme: "cbcs" } : undefined;
  await callOrigin(cluster, "operator", "PUT", "cup", JSON.stringify({ ...catalogue, pictures, protection }));
  const source = join(cluster.dir, "source.mp4");
  const sources = "-f lavfi -i color=0x40a040:s=320x180:r=25:d=10,noise=c0s=9:c0f=t -f lavfi -i sine=d=10";
  await run("ffmpeg", "-v", "error", ...sources.split(" "), source);
  const ladder = ["--rungs", "180", "--segment-seconds", "1", "--parts", PARTS, "--delay-ms", "0"];
  cluster.start("ingest", "--match", "cup", "--input", source, "--input-option", "stream_loop=-1", ...ladder);
  await eventually("video", async () => (await cluster.join("cup")).next_segment >= 2);

  let seq = 0;
  const announce = () => {
    const event = { seq: ++seq, time: Date.now(), type: "lower_third", text: `No. ${seq}`, duration_s: 1 };
    return callOrigin(cluster, "publisher", "POST", "cup/events", JSON.stringify(event));
  };

  await t.test("stock players follow every moment", async (t) => {
    const announcer = setInterval(announce, 2000);
    t.after(() => clearInterval(announcer));
    const prepare = (page) => page.evaluate(recordPictures);
    const start = async (name) => startPlayer(t, cluster, name, await cluster.join("cup"), { prepare });
    for (const { name, page, log } of await Promise.all(PLAYERS.map(start))) {
      const timeout = 60_000 + 2000 * SWITCHES;
      await page.waitForFunction((least) => window.pictures.length > least, SWITCHES, { timeout });
      const { shown, errors, heights } = await log();
      assert.deepEqual([errors, heights.length], [[], 1], name);
      assertConsecutive(shown.map(({ segment }) => segment));
      assert.equal(await page.$eval("video", ({ played }) => played.length), 1, `${name} skipped nothing`);
      t.diagnostic(`${name} paused ${await page.evaluate(() => window.pauses)} times`); // a busy host can cause that
    }
  });

  await t.test("the watch page shows what is picked", { skip: ENCRYPTED }, async (t) => {
    const page = await openPage(t, `${cluster.edges[0].url}/ui/watch.html#match=cup&token=${cluster.token}`);
    await page.waitForFunction(() => document.querySelector("video").currentTime > 0);
    await page.evaluate(recordPictures);
    assert.equal(await page.inputValue("#graphics"), "moments");
    for (const picture of ["cards", "clean"]) {
      await page.selectOption("#graphics", picture);
      await page.waitForFunction((wanted) => window.pictures.at(-1) === wanted, picture);
      await page.waitForSelector(picture === "clean" ? "#overlay.clean" : ".sponsor", { state: "attached" });
    }
  });
});
