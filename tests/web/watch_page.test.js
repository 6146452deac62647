// The watch page, used as a viewer uses it.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { openPage, startPatientCluster } from "./support.js";

const MARKUP = "<img src=x onerror=window.ran=1><script>window.ran=1</script>";

/** Where the picture has the ball and where the radar has it, in metres, as the next segment starts. */
async function ballInPictureAndRadar() {
  await new Promise((resolve) => {
    new window.MutationObserver(resolve).observe(document.getElementById("overlay"), {
      childList: true,
      subtree: true,
    });
  });
  const context = new window.OffscreenCanvas(640, 360).getContext("2d");
  context.drawImage(document.getElementById("video"), 115, 0, 1050, 590, 0, 0, 640, 360); // the play, above the bands
  const { data } = context.getImageData(0, 0, 640, 360);
  const whiteness = (pixel) => Math.min(...data.subarray(4 * pixel, 4 * pixel + 3));
  let whitest = 0;
  for (let pixel = 0; pixel < 640 * 360; pixel++) {
    if (whiteness(pixel) > whiteness(whitest)) whitest = pixel;
  }
  const { cx, cy } = document.querySelector(".radar .ball");
  return [((whitest % 640) - 320) / 4.8, (whitest / 640 - 180) / 4.8, cx.baseVal.value, cy.baseVal.value];
}

test("the watch page", async (t) => {
  const cluster = await startPatientCluster(t, 3);

  await t.test("plays from the printed link, with the overlay in time with the picture", async (t) => {
    const page = await openPage(t, cluster.watchLink);
    const origins = new Set();
    page.on("request", (request) => origins.add(new URL(request.url()).origin));
    await page.waitForSelector(".scorebug");
    assert.equal(await page.textContent("#site"), cluster.edges[0].site);
    const opacity = () => window.getComputedStyle(document.getElementById("overlay")).opacity;
    assert.equal(await page.evaluate(opacity), "0", "the picture has the overlay already");

    await page.selectOption("#language", "es");
    await page.selectOption("#sponsor", "kestrel");
    await page.selectOption("#stats", "possession");
    await page.waitForSelector('.layer h3:text("Posesión")');
    assert.equal(await page.textContent(".sponsor"), "kestrel");
    await page.selectOption("#stats", "radar");
    await page.waitForSelector(".radar .ball");

    const apartM = [];
    while (apartM.length < 5) {
      const [x, y, radarX, radarY] = await page.evaluate(ballInPictureAndRadar);
      apartM.push(Math.hypot(x - radarX, y - radarY));
    }
    t.diagnostic(`picture and radar differ by ${apartM.map((metres) => metres.toFixed(1))} m`);
    assert.ok(apartM.sort((a, b) => a - b)[2] < 3, "a segment out of step would be 10 m or more");
    assert.ok(Number(await page.textContent("#impressions")) >= 5);
    const ours = cluster.edges.map(({ url }) => url);
    assert.deepEqual(
      [...origins].filter((origin) => !ours.includes(origin)),
      [],
    );
  });

  await t.test("repeats the bands below the picture on an upright phone", async (t) => {
    const page = await openPage(t, cluster.watchLink);
    await page.setViewportSize({ width: 390, height: 800 });
    await page.waitForSelector(".scorebug");
    const opacity = () => window.getComputedStyle(document.getElementById("overlay")).opacity;
    assert.equal(await page.evaluate(opacity), "1");
    const picture = await page.locator("#video").boundingBox();
    for (const part of [".scorebug", ".sponsor", ".layer"]) {
      const { y } = await page.locator(part).boundingBox();
      assert.ok(y >= picture.y + picture.height, `${part} covers the picture`);
    }
    const bannerEnd = await page.$eval("#banner-slot", (slot) => {
      slot.innerHTML = '<div class="banner">Goal!</div>';
      return slot.firstChild.getBoundingClientRect().bottom;
    });
    assert.ok(bannerEnd <= picture.y + (picture.height * 8) / 9, "a banner covers the bands");
  });

  await t.test("keeps the sponsor's link over its band, though the screen has another shape", async (t) => {
    const page = await openPage(t, cluster.watchLink);
    await page.waitForSelector(".sponsor", { state: "attached" });
    for (const size of [
      { width: 844, height: 390 },
      { width: 610, height: 490 },
      { width: 1400, height: 560 },
    ]) {
      await page.setViewportSize(size);
      const video = await page.locator("#video").boundingBox();
      const link = await page.locator("#sponsor-slot").boundingBox();
      const width = Math.min(video.width, (video.height * 16) / 9);
      const offsets = [
        link.x + link.width - (video.x + (video.width + width) / 2),
        link.y + link.height - (video.y + (video.height + (width * 9) / 16) / 2),
        link.width - width * 0.275,
      ];
      assert.ok(Math.hypot(...offsets) < 2, `off by ${offsets} at ${size.width} x ${size.height}`);
    }
  });

  await t.test("keeps markup in names as text", async (t) => {
    const [catalogue, events] = ["catalogue.json", "events.jsonl"].map((name) => join(cluster.dir, name));
    const lists = { languages: ["x-none"], stats: [`player:${MARKUP}`], sponsors: [MARKUP] };
    writeFileSync(catalogue, JSON.stringify({ ...lists, players: { [MARKUP]: MARKUP } }));
    writeFileSync(events, JSON.stringify({ time: 0, type: "goal", team: "away", player: MARKUP }));
    cluster.startFeed(
      "--match",
      "cup",
      "--pitch",
      "--catalogue",
      catalogue,
      "--events",
      events,
      "--duration",
      60,
    );

    const page = await openPage(t, cluster.watchLink.replace("match=final", "match=cup"));
    await page.waitForSelector("#events li");
    for (const selector of ["#events span", ".sponsor", ".layer .label", "#sponsor option"]) {
      assert.equal(await page.textContent(selector), MARKUP);
    }
    assert.equal(await page.textContent(".scorebug"), "0 – 1");
    assert.equal(await page.evaluate(() => window.ran), undefined);
  });

  await t.test("says what is wrong with a bad token", async (t) => {
    const page = await openPage(t, `${cluster.watchLink}x`);
    await page.waitForSelector('#notice:has-text("token")');
    assert.ok(await page.isDisabled("#language"));
  });
});
