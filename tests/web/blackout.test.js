// The watch page, when the match's territories change under it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually, openPage, startPatientCluster } from "./support.js";

/** Of the play, near its top left corner. The pitch is green, and a slate is grey. */
function colourOnScreen() {
  const context = new window.OffscreenCanvas(1, 1).getContext("2d");
  context.drawImage(document.getElementById("video"), 300, 100, 8, 8, 0, 0, 1, 1);
  const [red, green, blue] = context.getImageData(0, 0, 1, 1).data;
  return green > red + 20 && green > blue + 20 ? "pitch" : "slate";
}

test("a blackout hides the match, says why, earns nothing and ends", async (t) => {
  const cluster = await startPatientCluster(t, 3);
  const page = await openPage(t, cluster.watchLink);
  const shows = (what) => eventually(what, async () => (await page.evaluate(colourOnScreen)) === what);
  await shows("pitch");

  await cluster.command("rights", "final", "--allow", "GB,IE");
  const ruledAt = Date.now();
  await page.waitForSelector('#notice:text("may not be shown in your country")');
  t.diagnostic(`the picture was hidden after ${Date.now() - ruledAt} ms`);
  assert.equal(await page.isVisible("#video"), false);
  assert.equal(await page.evaluate(() => document.getElementById("video").volume), 0);

  const late = await page.context().browser().newPage();
  late.setDefaultTimeout(60_000);
  const site = await page.textContent("#site");
  const { pathname, hash } = new URL(cluster.watchLink);
  await late.goto(cluster.edges.find((edge) => edge.site !== site).url + pathname + hash);
  await late.waitForSelector('#notice:text("cannot tell which you are in")');

  await shows("slate");
  const [segment, earned] = [await page.textContent("#segment"), await page.textContent("#impressions")];
  process.kill(cluster.edges.find((edge) => edge.site === site).pid, "SIGKILL");
  await eventually(
    "two more slates",
    async () => parseInt(await page.textContent("#segment")) >= parseInt(segment) + 2,
  );
  assert.equal(await page.textContent("#impressions"), earned);

  await cluster.command("rights", "final", "--everywhere");
  await page.waitForSelector("#video", { state: "visible" });
  await shows("pitch");
  await eventually("a receipt", async () => (await page.textContent("#impressions")) !== earned);
  await late.waitForFunction(() => document.getElementById("video").played.length > 0);
});
