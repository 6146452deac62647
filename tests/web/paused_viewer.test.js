// The watch page and the module in Chromium, when things change while the viewer is not playing.

import assert from "node:assert/strict";
import { test } from "node:test";
import { listsOnly, played, plays, startPlaying } from "./playing.js";
import { createMatch, encode } from "./publisher.js";
import { CHOICES, eventually, openPage, startPatientCluster } from "./support.js";

const buffers = (page, seconds) =>
  page.waitForFunction((least) => {
    const { buffered } = document.querySelector("video");
    return buffered.length > 0 && buffered.end(buffered.length - 1) > least;
  }, seconds);

test("a viewer who is not playing", async (t) => {
  const cluster = await startPatientCluster(t, 3, "--no-feed");
  const video = await encode(cluster, "video", Array(40).fill(1));

  async function paused(t, name, prepare) {
    const match = await createMatch(cluster, name, video);
    await match.publish(2);
    const page = await startPlaying(t, cluster, name, CHOICES, prepare);
    await plays(page, 0);
    await page.evaluate(() => window.video.pause());
    await match.publish(12);
    await buffers(page, 13);
    return { match, page };
  }

  /** Plays on to that segment. Kestrel must be all that was shown or billed after the first two. */
  async function expectOnlyKestrel(page, name, last) {
    await page.evaluate(() => window.video.play());
    await plays(page, last);
    const later = (await played(page)).filter(({ segment }) => segment > 1);
    assert.deepEqual([...new Set(later.map(({ sponsor }) => sponsor))], ["kestrel"]);
    const id = await page.evaluate(() => (window.session.flush(), window.session.id));
    const runs = await eventually("the impressions", async () => {
      const found = (await cluster.impressions(cluster.edges[1], `${name}/impressions/${id}`))?.runs;
      return found?.at(-1)?.last >= last && found;
    });
    assert.ok(
      runs.every(({ sponsor, last }) => sponsor === "kestrel" || last <= 1),
      JSON.stringify(runs),
    );
  }

  await t.test("is not shown a sponsor that was withdrawn meanwhile", async (t) => {
    const { match, page } = await paused(t, "withdrawn");
    await match.sponsor("DELETE", "aurora");
    await match.publish(6);
    await buffers(page, 19);
    await expectOnlyKestrel(page, "withdrawn", 17);
  });

  await t.test("goes to the live edge for a new sponsor, if its own place is gone", async (t) => {
    const { match, page } = await paused(t, "stranded", listsOnly(14));
    await match.publish(12);
    await buffers(page, 25);
    await page.evaluate((choices) => window.session.setPreferences(choices), {
      ...CHOICES,
      sponsor: "kestrel",
    });
    await expectOnlyKestrel(page, "stranded", 25);
  });

  for (const [name, catalogue] of [
    ["lifted", {}],
    ["rewindable", { rewind_s: 3600 }],
  ]) {
    await t.test(`has the picture back when a blackout ends (${name})`, async (t) => {
      const match = await createMatch(cluster, name, video, catalogue);
      await match.publish(2);
      const page = await openPage(t, match.link);
      await page.waitForSelector(".sponsor");
      await page.evaluate(() => document.querySelector("video").pause());
      const publishUntil = (what, visible) =>
        eventually(what, async () => {
          if (match.next < 36) await match.publish(1);
          await page.waitForTimeout(500);
          return (await page.isVisible("#video")) === visible;
        });
      await cluster.command("rights", name, "--allow", "GB,IE");
      await publishUntil("the blackout", false);
      await match.publish(10);
      await buffers(page, match.next - 1);
      await cluster.command("rights", name, "--everywhere");
      await publishUntil("the picture", true);
      await match.publish(3);
      assert.equal(await page.textContent("#pause"), "Play");

      const earned = Number(await page.textContent("#impressions"));
      await page.click("#pause");
      await eventually("impressions", async () => {
        assert.ok(await page.isVisible("#video"));
        return Number(await page.textContent("#impressions")) > earned + 1;
      });
    });
  }

  await t.test("is not paused by the browser for being muted and out of view", async (t) => {
    const match = await createMatch(cluster, "scrolled", video);
    await match.publish(2);
    const page = await openPage(t, match.link, ["--autoplay-policy=user-gesture-required"]);
    const position = () => page.evaluate(() => document.querySelector("video").currentTime);
    await eventually("the picture", async () => (await position()) > 0);
    await page.evaluate(() => {
      document.body.style.paddingBottom = "5000px";
      window.scrollTo(0, 4000);
    });
    await match.publish(6);
    await eventually("it to play on", async () => (await position()) > 5, 20_000);
  });
});
