// The player module in Chromium, with long pauses and a picture that is out of sight.
/* global Hls */

import assert from "node:assert/strict";
import { test } from "node:test";
import { changeElsewhere, listsOnly, played, plays, startPlaying } from "./playing.js";
import { createMatch, encode } from "./publisher.js";
import { CHOICES, assertConsecutive, eventually, startPatientCluster } from "./support.js";

const buffers = (page, seconds) =>
  page.waitForFunction(
    (least) => window.video.buffered.end(window.video.buffered.length - 1) > least,
    seconds,
  );

test("the player module", async (t) => {
  const cluster = await startPatientCluster(t, 3, "--no-feed");
  const video = await encode(cluster, "video", Array(212).fill(1));
  const runsOf = async (page, match) => {
    const id = await page.evaluate(() => window.session.id);
    return (await cluster.impressions(cluster.edges[1], `${match}/impressions/${id}`))?.runs;
  };
  async function pausedMatch(t, name, segments, catalogue, prepare) {
    const match = await createMatch(cluster, name, video, catalogue);
    await match.publish(2);
    const page = await startPlaying(t, cluster, name, CHOICES, prepare);
    await plays(page, 0);
    await page.evaluate(() => window.video.pause());
    await match.publish(segments);
    await buffers(page, segments + 1);
    return Object.assign(page, { match });
  }

  await t.test("ends, though the match ends while its last segment is entering the buffer", async (t) => {
    const match = await createMatch(cluster, "ending", video);
    await match.publish(3);
    const page = await startPlaying(t, cluster, "ending");
    await plays(page, 1);
    await buffers(page, 2.5);
    await page.evaluate(() => {
      const calls = [];
      let holding = true;
      const hold = (prototype, name, applies) => {
        const real = prototype[name];
        prototype[name] = function (...args) {
          const call = () => real.apply(this, args);
          return holding && applies(...args) ? calls.push(call) : call();
        };
      };
      hold(window.SourceBuffer.prototype, "appendBuffer", () => true);
      hold(window.Worker.prototype, "postMessage", ({ cmd }) => cmd === "flush");
      const release = () => {
        holding = false;
        calls.forEach((call) => call());
      };
      Object.assign(window, { calls, release });
    });
    await match.publish(1);
    await page.waitForFunction(() => window.calls.length >= 2);
    // The last segment is listed, so the next playlist is the one that has ended.
    await page.evaluate(() =>
      window.session.events.addEventListener("playlist", () => setTimeout(window.release, 500), {
        once: true,
      }),
    );
    await match.end();
    await page.waitForFunction(() => window.video.ended);
    assert.equal((await played(page)).at(-1).segment, 3);
  });

  await t.test("plays on if segments that it needs have expired", async (t) => {
    const page = await pausedMatch(t, "expired", 2);
    const { match } = page;
    await page.route(/\/[5-9]\.m4s\?wait/, (route) =>
      route.fulfill({ status: 410, headers: { "Access-Control-Allow-Origin": "*" } }),
    );
    await page.context().setOffline(true);
    await match.publish(10);
    await page.context().setOffline(false);
    await page.evaluate(() => window.video.play());
    await eventually("a later picture", async () => {
      await match.publish(1);
      await page.waitForTimeout(1000);
      return (await played(page)).at(-1).segment > 9;
    });
    assert.ok((await played(page)).every(({ segment }) => segment < 5 || segment > 9));
  });

  await t.test("buffers no older preferences after newer ones, though it had fetched ahead", async (t) => {
    const page = await pausedMatch(t, "order", 2);
    await page.evaluate(async () => {
      const { readMetadata } = await import("/ui/metadata.js");
      const segment = window.session.segment.bind(window.session);
      const released = new Promise((resolve) => (window.release = resolve));
      window.session.segment = (...args) => released.then(() => segment(...args));
      window.versions = [];
      window.hls.on(Hls.Events.FRAG_PARSING_METADATA, (_, { samples }) =>
        window.versions.push(readMetadata(samples.map(({ data }) => data)).viewer.preferences.version),
      );
    });
    const lists = (number) =>
      page.waitForFunction((last) => window.hls.latestLevelDetails.endSN === last, number);
    // The session's waits bring 4 and 7, but not those between.
    await page.context().setOffline(true);
    await page.match.publish(3);
    for (const url of await page.evaluate(() => window.session.toJSON().urls)) {
      const playlist = async () => (await fetch(`${url}/live.m3u8?movable=1`)).text();
      await eventually("each of its edges", async () => /^6\.m4s/m.test(await playlist()));
    }
    await page.context().setOffline(false);
    await lists(6);
    await page.match.publish(1);
    await lists(7);
    await changeElsewhere(page, { sponsor: "kestrel" });
    await page.waitForTimeout(4000);
    await page.evaluate(() => window.release());
    await buffers(page, 7.5);
    assert.deepEqual(await page.evaluate(() => window.versions.slice(1, 4)), [1, 1, 1]);
  });

  await t.test("starts two segments behind the newest, where there are receipts", async (t) => {
    const match = await createMatch(cluster, "begun", video);
    await match.publish(20);
    await eventually("the edge", async () => (await cluster.join("begun")).next_segment === 19);
    const page = await startPlaying(t, cluster, "begun");
    await plays(page, 0);
    const [{ segment }] = await played(page);
    assert.ok(segment >= 16, `it started at ${segment}`);
  });

  await t.test("shows and counts every segment after a pause of over 200", async (t) => {
    const page = await pausedMatch(t, "long", 210);
    await page.evaluate(() => window.video.play());
    await plays(page, 4);
    assertConsecutive((await played(page)).map(({ segment }) => segment));
    await eventually("the impressions", async () => (await runsOf(page, "long"))?.[0]?.last >= 4);
  });

  await t.test("shows and bills a new sponsor within seconds, however long the pause was", async (t) => {
    const page = await pausedMatch(t, "changed", 40);
    await page.evaluate((choices) => window.session.setPreferences(choices), {
      ...CHOICES,
      sponsor: "kestrel",
    });
    await page.evaluate(() => window.video.play());
    await plays(page, 9);
    const shown = await played(page);
    assertConsecutive(shown.map(({ segment }) => segment));
    const first = shown.find(({ sponsor }) => sponsor === "kestrel")?.segment;
    assert.ok(first <= 7, `the new sponsor came at ${first}`);
    await eventually("the impressions", async () => (await runsOf(page, "changed"))?.at(-1)?.last >= 9);
    assert.deepEqual(
      (await runsOf(page, "changed")).map(({ first, sponsor }) => [first, sponsor]),
      [
        [shown[0].segment, "aurora"],
        [first, "kestrel"],
      ],
    );
  });

  await t.test("takes a new sponsor from the archive, if it is behind the live playlist", async (t) => {
    const page = await pausedMatch(t, "stranded", 12, { rewind_s: 3600 }, listsOnly(14));
    await page.match.publish(12);
    await buffers(page, 25);
    await page.evaluate((choices) => window.session.setPreferences(choices), {
      ...CHOICES,
      sponsor: "kestrel",
    });
    await page.evaluate(() => ((window.video.playbackRate = 1.25), window.video.play()));
    await plays(page, 8);
    assert.equal(await page.evaluate(() => window.video.playbackRate), 1.25);
    const shown = await played(page);
    assertConsecutive(shown.map(({ segment }) => segment));
    assert.equal(shown.find(({ segment }) => segment === 7).sponsor, "kestrel");
  });

  await t.test(
    "refills its buffer after a change before it gives a slow line to live segments",
    async (t) => {
      const page = await pausedMatch(t, "modest", 40);
      let release;
      const released = new Promise((resolve) => (release = resolve));
      await page.route(/\.m4s\?wait/, (route) => released.then(() => route.continue()).catch(() => {}));
      await page.evaluate(
        (choices) => {
          Object.defineProperty(window.session, "refetchS", { value: 20 });
          return window.session.setPreferences(choices);
        },
        { ...CHOICES, sponsor: "kestrel" },
      );
      await page.waitForFunction(() => window.video.buffered.end(0) < 40);
      await page.evaluate(() => (window.video.currentTime = window.video.buffered.end(0) - 1));

      const live = page.waitForRequest(/\/43\.m4s/);
      await page.match.publish(1);
      await page.waitForFunction(() => window.hls.latestLevelDetails.endSN === 42);
      assert.equal(await Promise.race([live.then(() => "asked"), page.waitForTimeout(500)]), undefined);
      release();
      await live;
    },
  );

  await t.test("counts nothing while the picture is not displayed", async (t) => {
    const page = await pausedMatch(t, "hidden", 10);
    await page.evaluate(() => (window.video.style.display = "none"));
    await page.waitForTimeout(500);
    await page.evaluate(() => window.video.play());
    await plays(page, 4);
    await page.evaluate(() => (window.video.style.display = ""));
    await page.waitForFunction(() => window.confirmed.some((segment) => segment > 4));
    assert.deepEqual(
      await page.evaluate(() => window.confirmed.filter((each) => each === 2 || each === 3)),
      [],
    );
  });
});
