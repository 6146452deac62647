// The player module in Chromium, with commentaries in tracks of their own.
/* global Hls */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { changeElsewhere, listsOnly, played, plays, startPlaying } from "./playing.js";
import { callOrigin } from "./publisher.js";
import { CATALOGUE, record } from "./subtitled_match.js";
import { CHOICES, assertConsecutive, run, startPatientCluster } from "./support.js";

async function fallsBehind(page, seconds) {
  await page.evaluate(() => window.video.pause());
  await page.waitForFunction(
    (least) => window.video.buffered.end(0) - window.video.currentTime > least,
    seconds,
  );
}

test("the player module", async (t) => {
  const cluster = await startPatientCluster(t, 3, "--no-feed");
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

  await t.test("takes up commentaries that begin after it has, and misses no segment", async (t) => {
    const silent = join(cluster.dir, "silent.mp4");
    await run("ffmpeg", "-v", "error", "-i", input, "-an", "-t", "6", "-c", "copy", silent);
    const catalogue = { languages: ["en", "es"], stats: ["score"], sponsors: ["aurora"], cost: 10 };
    assert.ok((await callOrigin(cluster, "operator", "PUT", "gained", JSON.stringify(catalogue))).ok);
    await cluster.join("gained");
    const page = await startPlaying(t, cluster, "gained", { ...CHOICES, language: "es" });
    await cluster.command("ingest", "--match", "gained", "--input", silent);
    const ingest = cluster.start("ingest", "--match", "gained", "--input", input);
    t.after(() => ingest.kill());
    await plays(page, 5);
    assert.deepEqual(await page.evaluate(() => [...new Set(window.heard)]), ["es"]);
    assertConsecutive((await played(page)).map(({ segment }) => segment));
  });

  await t.test("takes up sound that leaves the number of tracks as it was", async (t) => {
    const [card, loud] = ["two-rungs", "one-rung"].map((name) => join(cluster.dir, `${name}.mp4`));
    await run("ffmpeg", ...`-v error -i ${input} -an -t 6 -s 426x240 -preset ultrafast ${card}`.split(" "));
    await run("ffmpeg", ...`-v error -i ${input} -map 0:v -map 0:a:0 -c copy ${loud}`.split(" "));
    assert.ok((await callOrigin(cluster, "operator", "PUT", "swapped", JSON.stringify(CATALOGUE))).ok);
    await cluster.command("ingest", "--match", "swapped", "--input", card, "--rungs", "240,180");
    const page = await startPlaying(t, cluster, "swapped");
    await plays(page, 0);
    const ingest = cluster.start("ingest", "--match", "swapped", "--input", loud, "--rungs", "180");
    t.after(() => ingest.kill());
    await page.waitForFunction(() => window.video.webkitAudioDecodedByteCount > 0);
  });

  const subtitled = await record(cluster.dir, 60);
  /** Plays a clip without subtitles, and then the match until it shows one. */
  async function playedUntilSubtitles(t, match, clipOptions, begun = (page) => plays(page, 0)) {
    const clip = join(cluster.dir, `${match}.mkv`);
    await run("ffmpeg", ...`-v error -i ${subtitled} -map 0 -sn ${clipOptions} ${clip}`.split(" "));
    assert.ok((await callOrigin(cluster, "operator", "PUT", match, JSON.stringify(CATALOGUE))).ok);
    await cluster.command("ingest", "--match", match, "--input", clip, "--rungs", "180");
    const page = await startPlaying(t, cluster, match, { ...CHOICES, language: "es" });
    await begun(page);
    const ingest = cluster.start("ingest", "--match", match, "--input", subtitled, "--rungs", "180");
    t.after(() => ingest.kill());
    const shown = await page.waitForFunction(
      () =>
        [...window.video.textTracks].find(
          ({ mode, activeCues }) => mode === "showing" && activeCues.length > 0,
        )?.language,
    );
    assert.match(await shown.jsonValue(), /^es/);
    return (await played(page)).map(({ segment }) => segment);
  }

  await t.test("takes up subtitles that begin after it has, and misses no segment", async (t) => {
    assertConsecutive(await playedUntilSubtitles(t, "titled", "-t 6 -c copy"));
  });

  await t.test("and does not wait for a last segment before them that is too short to play", async (t) => {
    const numbers = await playedUntilSubtitles(t, "stub", "-t 6.1 -preset ultrafast -c:a aac");
    assert.ok(numbers[0] < 3, String(numbers));
    assertConsecutive(numbers.includes(3) ? numbers : numbers.map((each) => (each > 3 ? each - 1 : each)));
  });

  await t.test("nor for an only segment, with which hls.js does not start", async (t) => {
    const listed = (page) => page.waitForFunction(() => window.hls.latestLevelDetails);
    assertConsecutive(await playedUntilSubtitles(t, "card", "-t 1.5 -preset ultrafast -c:a aac", listed));
  });

  await t.test("joins while the sound is away, and has it in old video and once it is back", async (t) => {
    const [loud, card] = ["loud", "card"].map((name) => join(cluster.dir, `${name}.mp4`));
    await run("ffmpeg", "-v", "error", "-i", input, "-map", "0", "-t", "4", "-c", "copy", loud);
    await run("ffmpeg", "-v", "error", "-i", input, "-an", "-t", "6", "-c", "copy", card);
    const catalogue = { languages: ["en", "es"], stats: ["score"], sponsors: ["aurora"], rewind_s: 3600 };
    assert.ok((await callOrigin(cluster, "operator", "PUT", "away", JSON.stringify(catalogue))).ok);
    for (const each of [loud, card]) await cluster.command("ingest", "--match", "away", "--input", each);
    const [stays, rewinds] = await Promise.all([0, 1].map(() => startPlaying(t, cluster, "away")));
    for (const page of [stays, rewinds]) {
      await plays(page, 0);
      assert.deepEqual(await page.evaluate(() => window.heard), []);
    }
    const hears = (page) => page.waitForFunction(() => window.video.webkitAudioDecodedByteCount > 0);
    await rewinds.evaluate(() => window.player.seek(0));
    await hears(rewinds);
    const ingest = cluster.start("ingest", "--match", "away", "--input", input);
    t.after(() => ingest.kill());
    await hears(stays);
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
      const page = await withCommentaries(t, "far", listsOnly(6));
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

  await t.test(
    "skips nothing where the new commentary begins, after a pause that outlasts the playlist",
    async (t) => {
      const page = await withCommentaries(t, "outlasted", listsOnly(18));
      await fallsBehind(page, 21);
      await page.evaluate((choices) => window.session.setPreferences(choices), CHOICES);
      await page.evaluate(() => ((window.video.playbackRate = 2), window.video.play()));
      await page.waitForFunction(() => window.played.at(-2)?.language === "en");
      assertConsecutive((await played(page)).map(({ segment }) => segment));
      assert.equal(await page.evaluate(() => window.heard.at(-1)), "en");
    },
  );

  await t.test(
    "ends, though the language changes in the last segment, or it resumes after the end",
    async (t) => {
      const page = await withCommentaries(t, "last");
      await plays(page, 2);
      await page.evaluate(() => window.video.pause());
      assert.ok((await callOrigin(cluster, "publisher", "POST", "last/end")).ok);
      await page.waitForFunction(() => !window.hls.latestLevelDetails.live && window.hls.bufferedToEnd);
      await page.evaluate(() => (window.video.currentTime = window.video.duration - 1));
      await page.evaluate((choices) => window.session.setPreferences(choices), CHOICES);
      await page.evaluate(() => window.video.play());
      await page.waitForFunction(() => window.video.ended);

      const last = (await played(page)).at(-1).segment;
      await page.evaluate(async () => {
        const { Session, play } = await import("/ui/player.js");
        window.hls.destroy();
        window.played.length = 0;
        const onSegment = ({ overlay }) => window.played.push(overlay);
        play({ Hls, video: window.video, session: new Session(window.session.toJSON()), onSegment });
      });
      await plays(page, 0);
      assert.ok((await played(page))[0].segment >= last - 2, "it went back further than a live match would");
    },
  );
});
