// The player module in Chromium, with sound of its own track, long pauses and a picture that is out of sight.
/* global Hls */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { callOrigin, createMatch, encode } from "./publisher.js";
import { CHOICES, assertConsecutive, eventually, openBarePage, run, startPatientCluster } from "./support.js";

async function startPlaying(t, cluster, match, choices = CHOICES, prepare = () => {}) {
  const page = await openBarePage(t, cluster.edges[0]);
  await prepare(page);
  await page.evaluate(
    async (options) => {
      const { join, play } = await import("/ui/player.js");
      const video = document.querySelector("video");
      const [session, played, confirmed] = [await join(options), [], []];
      session.onConfirmed = (segment) => confirmed.push(segment);
      const { hls } = play({ Hls, video, session, onSegment: ({ overlay }) => played.push(overlay) });
      const heard = [];
      hls.on(Hls.Events.FRAG_BUFFERED, (_, { frag }) => {
        if (frag.type === "audio") heard.push(hls.audioTracks[frag.level].lang);
      });
      Object.assign(window, { session, video, hls, played, confirmed, heard });
    },
    { edge: cluster.edges[0].url, match, token: cluster.token, choices },
  );
  return page;
}

const played = (page) => page.evaluate(() => window.played);
const plays = (page, number) =>
  page.waitForFunction((least) => window.played.at(-1)?.segment >= least, number);
const buffers = (page, seconds) =>
  page.waitForFunction(
    (least) => window.video.buffered.end(window.video.buffered.length - 1) > least,
    seconds,
  );
async function fallsBehind(page, seconds) {
  await page.evaluate(() => window.video.pause());
  await page.waitForFunction(
    (least) => window.video.buffered.end(0) - window.video.currentTime > least,
    seconds,
  );
}

async function changeElsewhere(page, choices) {
  const { urls } = await page.evaluate(() => window.session.toJSON());
  const body = JSON.stringify({ ...CHOICES, ...choices, sender: "another device", attempt: 1 });
  assert.ok((await fetch(`${urls[0]}/preferences`, { method: "PUT", body })).ok);
}

test("the player module", async (t) => {
  const cluster = await startPatientCluster(t, 3, "--no-feed");
  const video = await encode(cluster, "video", Array(212).fill(1));
  const runsOf = async (page, match) => {
    const id = await page.evaluate(() => window.session.id);
    return (await cluster.impressions(cluster.edges[1], `${match}/impressions/${id}`))?.runs;
  };
  async function pausedMatch(t, name, segments) {
    const match = await createMatch(cluster, name, video);
    await match.publish(2);
    const page = await startPlaying(t, cluster, name);
    await plays(page, 0);
    await page.evaluate(() => window.video.pause());
    await match.publish(segments);
    await buffers(page, segments + 1);
    return Object.assign(page, { match });
  }

  const input = join(cluster.dir, "match.mp4");
  const settings = `-v error -f lavfi -i testsrc=size=320x180:rate=10[out0];sine=440[out1];sine=880[out2] -t 90 -map 0
    -c:v libx264 -preset ultrafast -pix_fmt yuv420p -c:a aac -metadata:s:a:0 language=eng -metadata:s:a:1 language=spa`;
  await run("ffmpeg", ...settings.split(/\s+/), input);
  /** The viewer has chosen Spanish. */
  async function withCommentaries(t, name, prepare) {
    const catalogue = { languages: ["en", "es"], stats: ["score"], sponsors: ["aurora"], cost: 10 };
    assert.ok((await callOrigin(cluster, "operator", "PUT", name, JSON.stringify(catalogue))).ok);
    await cluster.join(name);
    const page = await startPlaying(t, cluster, name, { ...CHOICES, language: "es" }, prepare);
    const ingest = cluster.start("ingest", "--match", name, "--input", input);
    t.after(() => ingest.kill());
    await plays(page, 1);
    return page;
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
    await page.waitForFunction(() => window.calls.length === 2);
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

  await t.test("plays the commentary in the viewer's language, and follows a change", async (t) => {
    const page = await withCommentaries(t, "sound");
    assert.ok(await page.evaluate(() => window.video.webkitAudioDecodedByteCount > 0));
    assert.deepEqual(await page.evaluate(() => [...new Set(window.heard)]), ["es"]);
    await page.evaluate((choices) => window.session.setPreferences(choices), CHOICES);
    await page.waitForFunction(() => window.heard.at(-1) === "en");
    await plays(page, (await played(page)).at(-1).segment + 3);
    assertConsecutive((await played(page)).map(({ segment }) => segment));

    // A change from elsewhere, while it is well behind.
    await fallsBehind(page, 12);
    await changeElsewhere(page, { language: "es" });
    await page.evaluate(() => window.video.play());
    await page.waitForFunction(() => window.heard.at(-1) === "es");
    await plays(page, (await played(page)).at(-1).segment + 4);
    assertConsecutive((await played(page)).map(({ segment }) => segment));
  });

  await t.test("plays on from well behind in a commentary that it has not heard yet", async (t) => {
    const page = await withCommentaries(t, "unheard");
    await fallsBehind(page, 18);
    await page.evaluate(() => {
      window.hls.on(Hls.Events.FRAG_LOADING, (_, { frag }) => {
        if (frag.type === "audio" && window.hls.audioTracks[frag.level].lang === "en" && frag.duration > 0)
          window.beginsAheadS ??= frag.start - window.video.currentTime;
      });
    });
    await page.evaluate((choices) => window.session.setPreferences(choices), CHOICES);
    await page.evaluate(() => window.video.play());
    await plays(page, (await played(page)).at(-1).segment + 4);
    const aheadS = await page.evaluate(() => window.beginsAheadS);
    assert.ok(aheadS < 7, `the commentary began ${aheadS} s ahead of the picture`);
    assertConsecutive((await played(page)).map(({ segment }) => segment));
  });

  await t.test("lets no sound play on past a picture that is late", async (t) => {
    const page = await withCommentaries(t, "late");
    await fallsBehind(page, 10);
    await page.route(/\/v1\/s\/[^/]+\/\d+\.m4s/, () => {});
    await page.evaluate((choices) => window.session.setPreferences(choices), { ...CHOICES, language: "es" });
    await page.evaluate(() => window.video.play());
    await page.waitForFunction(() => window.video.readyState < window.video.HAVE_FUTURE_DATA);
    const pastS = await page.evaluate(() => window.video.currentTime - window.video.buffered.end(0));
    assert.ok(pastS < 0.5, `it played ${pastS} s with no picture`);
  });

  await t.test(
    "starts at its usual place if the language changes while the first picture loads",
    async (t) => {
      await plays(await withCommentaries(t, "early"), 5);
      let release;
      const changed = new Promise((resolve) => (release = resolve));
      const holdPicture = (page) =>
        page.route(/\/v1\/s\/[^/]+\/init\.mp4/, (route) =>
          changed.then(() => route.continue()).catch(() => {}),
        );
      const page = await startPlaying(t, cluster, "early", CHOICES, holdPicture);
      await page.waitForFunction(() => window.hls.inFlightFragments.main.frag);
      await page.evaluate((choices) => window.session.setPreferences(choices), {
        ...CHOICES,
        language: "es",
      });
      release();
      await plays(page, 0);
      const [{ segment }] = await played(page);
      assert.ok(segment >= 3, `it started at ${segment}`);
      await page.waitForFunction(() => window.heard.at(-1) === "es");
      await plays(page, segment + 2);
      assertConsecutive((await played(page)).map(({ segment }) => segment));
    },
  );

  await t.test(
    "changes the commentary from the oldest that is listed, if it is further behind",
    async (t) => {
      const listLess = (page) =>
        page.route("**/playlist.js", async (route) => {
          const response = await route.fetch();
          const body = (await response.text()).replace("MAX_LISTED_S = 270", "MAX_LISTED_S = 6");
          await route.fulfill({ response, body });
        });
      const page = await withCommentaries(t, "far", listLess);
      await fallsBehind(page, 14);
      await page.evaluate(() => window.video.play());
      // The second change is to a commentary that hls.js has had before, which it treats differently.
      for (const language of ["en", "es"]) {
        await page.evaluate((choices) => window.session.setPreferences(choices), { ...CHOICES, language });
        await page.waitForFunction((wanted) => window.heard.at(-1) === wanted, language);
      }
      const newest = await page.evaluate(() => window.hls.latestLevelDetails.endSN);
      await plays(page, newest + 1);
      assertConsecutive((await played(page)).map(({ segment }) => segment));
    },
  );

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
    await eventually("the edge", async () => (await cluster.join("order")).next_segment === 6);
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
