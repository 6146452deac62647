// Stock players in Chromium, in the cases where each has a fault of its own. Races are forced.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { startPlayer } from "./dash_players.js";
import { callOrigin, createMatch, encode, readClusterFile } from "./publisher.js";
import { CATALOGUE, record } from "./subtitled_match.js";
import { assertConsecutive, eventually, knownIssue, run, startPatientCluster } from "./support.js";

const PICTURE = "-re -f lavfi -i testsrc=size=320x180:rate=10";
const H264 = "-c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 20";

const textAt = async (url) => (await fetch(url)).text();
const hasEnded = () => document.querySelector("video").ended;

/** Leaves out some of the manual's code. */
const without = (pattern) => (code) => (assert.match(code, pattern), code.replace(pattern, ""));

test("stock players", { concurrency: 3 }, async (t) => {
  const cluster = await startPatientCluster(t, 3, "--no-feed");
  const create = async (match) => {
    assert.ok((await callOrigin(cluster, "operator", "PUT", match, JSON.stringify(CATALOGUE))).ok);
    return cluster.join(match, { language: "es" });
  };
  /** Sends HLS from ffmpeg, as a new encoder. */
  async function encodeFor(match, options, streams) {
    const { path } = await (await callOrigin(cluster, "publisher", "POST", `${match}/encoders`)).json();
    const { nodes, publisher_token: token } = readClusterFile(cluster);
    await run(
      "ffmpeg",
      ...`-v error ${options} ${H264} -f hls -hls_segment_type fmp4 -master_pl_name master.m3u8`.split(" "),
      ...["-var_stream_map", streams, "-method", "PUT", "-headers", `Authorization: Bearer ${token}\r\n`],
      `${nodes.find(({ role }) => role === "origin").url}${path}/stream_%v.m3u8`,
    );
  }
  const subtitled = record(cluster.dir, 90);
  const cases = [];
  const check = (name, body) => cases.push(t.test(name, body));

  /** A match that has ended, and lacks its sound after the first 4 s. It must be sound that gets no silence. */
  async function withGap(match, gapS, sine) {
    const joined = await create(match);
    const loud = [`${PICTURE} -f lavfi -i ${sine} -t 4 -map 0 -map 1`, "v:0,agroup:a a:0,agroup:a"];
    for (const each of [loud, [`${PICTURE} -t ${gapS}`, "v:0"], loud]) await encodeFor(match, ...each);
    const { segments } = await (await callOrigin(cluster, "publisher", "POST", `${match}/end`)).json();
    const sound = `${joined.urls[0]}/tracks/1/live.m3u8`;
    await eventually("the end", async () => (await textAt(sound)).includes("ENDLIST"));
    assert.match(await textAt(sound), /EXT-X-GAP/);
    return { joined, segments };
  }
  const withoutLongerGoal = without(/player\.addEventListener\("buffering".*\n/);

  check("with the manual's code, Shaka goes on past a gap that is longer than its buffer", async (t) => {
    const { joined, segments } = await withGap("long-gap", 14, "sine=r=48000 -c:a libopus");
    const bare = await startPlayer(t, cluster, "Shaka", joined, { edit: withoutLongerGoal });
    await bare.shows(1);
    const guided = await startPlayer(t, cluster, "Shaka", await cluster.join("long-gap"));
    await guided.shows(segments - 1);
    const { shown, errors } = await guided.log();
    assert.deepEqual([shown[0].segment, errors], [0, []]);
    await t.test("known issue: and as it comes", async () => {
      const { segment } = (await bare.log()).shown.at(-1);
      knownIssue(() => assert.ok(segment >= segments - 2));
    });
  });

  check("dash.js and Shaka go on past sound that is missing", async (t) => {
    const { joined, segments } = await withGap("gap", 4, "sine=r=8000");
    const plays = async (name, edit) => {
      const player = await startPlayer(t, cluster, name, joined, { edit });
      await player.shows(segments - 1);
      const { shown, errors } = await player.log();
      assert.deepEqual([shown[0].segment, errors], [0, []], name);
    };
    await Promise.all([plays("dash.js"), plays("Shaka", withoutLongerGoal)]);
  });

  check("with the manual's code, Shaka goes on if the browser ignores its first seek", async (t) => {
    const match = await createMatch(cluster, "young", await encode(cluster, "young", Array(9).fill(2)));
    await match.publish(4);
    const joined = await cluster.join("young");
    const prepare = async (page) => {
      // As a browser does while there is nowhere to seek to. Autoplay then starts from 0.
      await page.evaluate(() => {
        const { get, set } = Object.getOwnPropertyDescriptor(
          window.HTMLMediaElement.prototype,
          "currentTime",
        );
        Object.defineProperty(document.querySelector("video"), "currentTime", {
          get,
          set(to) {
            if (to === get.call(this) || get.call(this) > 0) set.call(this, to);
          },
        });
      });
      // The match is just over 8 s old whenever the page is ready.
      await page.route(/manifest\.mpd$/, async (route) => {
        const response = await route.fetch();
        const text = await response.text();
        const zero = Date.parse(text.match(/availabilityStartTime="(.*?)"/)[1]);
        const body = text.replace(/(?<=direct:2014" value=")[^"]+/, new Date(zero + 8100).toISOString());
        await route.fulfill({ response, body });
      });
    };
    const [guided, bare] = await Promise.all(
      [undefined, without(/.*"loadeddata", seekAgain\);\n/)].map((edit) =>
        startPlayer(t, cluster, "Shaka", joined, { prepare, edit }),
      ),
    );
    await Promise.all([guided.shows(0), bare.shows(0)]);
    await match.publish(5);
    await guided.shows(8);
    assertConsecutive((await guided.log()).shown.map(({ segment }) => segment));
    await t.test("known issue: and as it comes", async (t) => {
      // A page that was over a segment late in starting does not meet the race.
      const { segment } = (await bare.log()).shown.at(-1);
      if (segment >= 7) return t.skip("the race did not happen");
      knownIssue(() => assert.ok(segment >= 7));
    });
  });

  check(
    "with the manual's code, dash.js plays protected video with its sound in the same files",
    async (t) => {
      const video = await encode(cluster, "muxed", Array(6).fill(2), "-f lavfi -i sine");
      const match = await createMatch(cluster, "muxed", video, { protection: { scheme: "cbcs" } });
      await match.publish(6);
      const joined = await cluster.join("muxed");
      const guided = await startPlayer(t, cluster, "dash.js", joined);
      await guided.until(() => {
        const video = document.querySelector("video");
        return video.webkitDecodedFrameCount > 5 && video.webkitAudioDecodedByteCount > 0;
      });
      await t.test("known issue: and as it comes", async (t) => {
        const edit = without(/navigator\.requestMediaKeySystemAccess = .*?\n};\n/s);
        const bare = await startPlayer(t, cluster, "dash.js", joined, { edit });
        await bare.until(() => window.log.errors.length + window.log.shown.length > 0);
        const { errors } = await bare.log();
        knownIssue(() => assert.deepEqual(errors, []));
      });
    },
  );

  check("hls.js ends, though the match is ended while its last segment enters the buffer", async (t) => {
    const match = await createMatch(cluster, "ending", await encode(cluster, "ending", [6, 6, 6, 6]));
    await match.publish(3);
    const player = await startPlayer(t, cluster, "hls.js", await cluster.join("ending"));
    await player.until(
      () =>
        document.querySelector("video").buffered.length > 0 &&
        document.querySelector("video").buffered.end(0) > 17.5,
    );
    await player.page.evaluate(() => {
      const delay = (prototype, name, applies) => {
        const real = prototype[name];
        prototype[name] = function (...args) {
          const call = () => real.apply(this, args);
          return applies(...args) ? setTimeout(call, 400) : call();
        };
      };
      delay(window.SourceBuffer.prototype, "appendBuffer", () => true);
      delay(window.Worker.prototype, "postMessage", ({ cmd }) => cmd === "flush");
    });
    const fetched = player.page.waitForResponse(/\/3\.m4s/);
    await match.publish(1);
    await fetched;
    await match.end();
    await player.page.evaluate(() => (document.querySelector("video").playbackRate = 4));
    await player.until(hasEnded);
  });

  check("known issue: hls.js shows the slate 4 s after a blackout", async (t) => {
    const match = await createMatch(cluster, "barred", await encode(cluster, "barred", Array(5).fill(6)));
    await match.publish(4);
    const other = await cluster.join("barred");
    const { page, until } = await startPlayer(t, cluster, "hls.js", await cluster.join("barred"));
    await until(() => {
      const { buffered, paused } = document.querySelector("video");
      return !paused && buffered.length > 0 && buffered.end(0) > 23.5;
    });
    await cluster.command("rights", "barred", "--allow", "GB");
    const isSlate = async () => (await fetch(`${other.urls[0]}/3.m4s`)).headers.has("Touchline-Blackout");
    await eventually("the blackout", isSlate);
    const playedS = () => page.evaluate(() => document.querySelector("video").currentTime);
    const [ruledAt, fromS, fourSeconds] = [performance.now(), await playedS(), sleep(4000)];
    await match.publish(1);
    await fourSeconds;
    const toS = await playedS();
    if (fromS > 15 || performance.now() - ruledAt > 8000)
      return t.skip("this host is so slow that the buffer ran out");
    knownIssue(() => assert.ok(toS >= 24));
  });

  check("known issue: Shaka plays one commentary in the video's files and one in its own", async (t) => {
    const joined = await create("mixed");
    const options = `${PICTURE} -f lavfi -i sine -t 4 -map 0 -map 1 -map 1`;
    await encodeFor("mixed", options, "v:0,a:0,agroup:a,language:en a:1,agroup:a,language:es");
    assert.ok((await callOrigin(cluster, "publisher", "POST", "mixed/end")).ok);
    const edit = (code) =>
      code.replace(/player\.load\(.*\)/, "$&.catch(({ code }) => log.errors.push(code))");
    const player = await startPlayer(t, cluster, "Shaka with HLS", joined, { edit });
    await player.until(`window.log.errors.length > 0 || (${hasEnded})()`);
    const { errors } = await player.log();
    knownIssue(() => assert.deepEqual(errors, []));
  });

  check("subtitles follow the picture to another site", async (t) => {
    const joined = await create("subtitled");
    const input = await subtitled;
    const ingest = cluster.start("ingest", "--match", "subtitled", "--input", input, "--rungs", "180");
    t.after(() => ingest.kill());
    await eventually("three segments", async () =>
      (await textAt(`${joined.urls[0]}/live.m3u8`)).includes("2.m4s"),
    );
    /** Gives the number of the last subtitles from the lost site, and those of the files from others. */
    const losesSite = async (name) => {
      const { page, until } = await startPlayer(
        t,
        cluster,
        name,
        await cluster.join("subtitled", { language: "es" }),
      );
      await until(() => window.log.cues.length > 0);
      if (name === "hls.js") await page.evaluate(() => document.querySelector("video").pause()); // so cues stay ahead
      const { origin, pathname } = new URL((await page.waitForResponse(/\.vtt/)).url());
      const urls = [];
      page.on("request", (request) => request.url().startsWith(origin) || urls.push(request.url()));
      await page.route(`${origin}/v1/**`, (route) => route.abort());
      const numbers = (pattern) =>
        [...new Set(urls.flatMap((url) => url.match(pattern)?.[1] ?? []))].map(Number);
      await eventually("video from another site", () => numbers(/\/s\/[^/]+\/(\d+)\.m4s/).length >= 3);
      return { last: Number(pathname.match(/(\d+)\.vtt/)[1]), elsewhere: numbers(/(\d+)\.vtt/) };
    };
    const [hls, shaka] = await Promise.all([losesSite("hls.js"), losesSite("Shaka with HLS")]);
    assert.ok(hls.elsewhere.includes(hls.last), "hls.js did not fetch the cues that it had dropped");
    await t.test("known issue: in Shaka too", () =>
      knownIssue(() => assert.notDeepEqual(shaka.elsewhere, [])),
    );
  });

  check("with the manual's code, Shaka keeps its commentary when its site is lost", async (t) => {
    await create("bilingual");
    const input = await subtitled;
    const ingest = cluster.start("ingest", "--match", "bilingual", "--input", input, "--rungs", "240,180");
    t.after(() => ingest.kill());
    const heardAfterLoss = async (edit) => {
      const joined = await cluster.join("bilingual", { language: "es" });
      const listed = () => textAt(`${joined.urls[0]}/live.m3u8`);
      await eventually("three segments", async () => (await listed()).includes("2.m4s"));
      const named = (code) => `${edit(code)}; window.player = player;`;
      const { page, until } = await startPlayer(t, cluster, "Shaka with HLS", joined, { edit: named });
      await until(() => document.querySelector("video").webkitDecodedFrameCount > 0);
      const { origin } = new URL(joined.urls[0]);
      await page.route(`${origin}/v1/**`, (route) => route.abort());
      const lostAtS = await page.evaluate(() => document.querySelector("video").buffered.end(0));
      await until((s) => document.querySelector("video").currentTime > s + 4, lostAtS);
      return page.evaluate(() => window.player.getAudioTracks().find(({ active }) => active).language);
    };
    const edits = [(code) => code, without(/player\.configure\(\{ preferredAudio.*\n/)];
    const [guided, bare] = await Promise.all(edits.map(heardAfterLoss));
    assert.equal(guided, "es");
    await t.test("known issue: and as it comes", (t) =>
      bare === "es"
        ? t.skip("Shaka did not choose again this time")
        : knownIssue(() => assert.equal(bare, "es")),
    );
  });

  check("with the manual's code, Shaka starts in a short playlist of parts", async (t) => {
    const joined = await create("kick-off");
    const options = ["--match", "kick-off", "--input", await subtitled, "--rungs", "180", "--parts", "5"];
    const ingest = cluster.start("ingest", ...options);
    t.after(() => ingest.kill());
    let short = "";
    await eventually("a closed segment and an open one", async () => {
      short = await textAt(`${joined.urls[0]}/live.m3u8`);
      return /\n\d\.m4s\n(.*\n)*#EXT-X-PART:/.test(short);
    });
    if (short.includes("\n2.m4s")) return t.skip("this host is so slow that the playlist has grown");
    const errorsOf = async (edit) => {
      const prepare = (page) =>
        page.route(/\/s\/[^/]+\/live\.m3u8/, (route) => route.fulfill({ body: short }), { times: 1 });
      const caught = (code) =>
        edit(code).replace(/player\.load\(.*\)/, "$&.catch(({ code }) => log.errors.push(code))");
      const player = await startPlayer(t, cluster, "Shaka with HLS", joined, { edit: caught, prepare });
      await player.until(
        () => window.log.errors.length > 0 || document.querySelector("video").webkitDecodedFrameCount > 0,
      );
      return (await player.log()).errors;
    };
    const edits = [(code) => code, without(/player\.configure\("manifest.hls.disableClosed.*\n/)];
    const [guided, bare] = await Promise.all(edits.map(errorsOf));
    assert.deepEqual(guided, []);
    await t.test("known issue: and as it comes", (t) =>
      bare.length === 0
        ? t.skip("Shaka looked at no open segment this time")
        : knownIssue(() => assert.deepEqual(bare, [])),
    );
  });

  check("known issue: Shaka shows subtitles in parts after a change of format", async (t) => {
    const joined = await create("changed");
    await encodeFor("changed", `${PICTURE} -f lavfi -i sine -t 2 -map 0 -map 1`, "v:0,a:0");
    const ingest = cluster.start(
      "ingest",
      "--match",
      "changed",
      "--input",
      await subtitled,
      "--rungs",
      "180",
      "--parts",
      "5",
    );
    t.after(() => ingest.kill());
    const listed = () => textAt(`${joined.urls[0]}/live.m3u8`);
    await eventually("four segments", async () => (await listed()).includes("\n3.m4s"));
    assert.match(await listed(), /^#EXT-X-DISCONTINUITY$/m);
    const player = await startPlayer(t, cluster, "Shaka with HLS", joined);
    await player.page.waitForResponse(/\.vtt/);
    await player.until(() => document.querySelector("video").webkitDecodedFrameCount > 60);
    const { cues } = await player.log();
    knownIssue(() => assert.notDeepEqual(cues, []));
  });

  await Promise.all(cases);
});
