// Protected matches in real players. What a browser shows is judged from its screen, its frames' times and its decoded sound.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Licences } from "../../web/licences.js";
import { callOrigin, createMatch, encode } from "./publisher.js";
import { PLAYERS } from "./stock_adapters.js";
import { eventually, openBarePage, openPage, run, startPatientCluster } from "./support.js";

const CATALOGUE = { languages: ["en"], stats: ["score"], sponsors: ["aurora"], compositor: "pixels" };
const ROTATE_S = 6;
const PLAY_RGB = [32, 96, 192];
/** The longest that a player may jump. */
const MAX_JUMP_S = 1;

const guide = readFileSync(new URL("../../docs/protection.md", import.meta.url), "utf8");
const hlsSettings = [...guide.matchAll(/```js\n(.*?)```/gs)].find(([code]) => code.includes("new Hls("))[1];

const text = async (url) => (await fetch(url)).text();
const bytes = async (url) => Buffer.from(await (await fetch(url)).arrayBuffer());
const keyIdsIn = (playlist) =>
  [...playlist.matchAll(/^#EXT-X-KEY:.*URI="keys\/(\w+)"/gm)].map(([, id]) => id);
const frameHashes = async (...input) =>
  (await run("ffmpeg", "-v", "error", "-xerror", ...input, "-map", "0:v:0", "-f", "framemd5", "-")).match(
    /\w{32}$/gm,
  );

/** A key service that fills in a SPEKE request, for Widevine, PlayReady and FairPlay. Each key is its own id, backwards. */
async function startKeyService(t) {
  const base64 = (...pieces) => Buffer.concat(pieces.map((each) => Buffer.from(each))).toString("base64");
  const bytesOf = (uuid) => Buffer.from(uuid.replaceAll("-", ""), "hex");
  const pssh = (system) => base64([0, 0, 0, 36], "pssh", [0, 0, 0, 0], bytesOf(system), [0, 0, 0, 4], "data");
  const server = createServer(async (request, response) => {
    const asked = Buffer.concat(await request.toArray()).toString();
    const [, id] = asked.match(/kid="(.*?)"/);
    const secret = `<pskc:Secret><pskc:PlainValue>${base64(bytesOf(id).reverse())}</pskc:PlainValue></pskc:Secret>`;
    response.statusCode = request.headers["x-speke-version"] === "2.0" ? 200 : 400;
    response.end(
      asked
        .replace("</cpix:ContentKey>", `<cpix:Data>${secret}</cpix:Data>$&`)
        .replace(
          /systemId="([^"]*)"><cpix:PSSH\/>/g,
          (_, system) => `systemId="${system}"><cpix:PSSH>${pssh(system)}</cpix:PSSH>`,
        )
        .replace(
          /8ca2"><cpix:HLSSignalingData playlist="media"\/>/,
          `8ca2"><cpix:HLSSignalingData playlist="media">${base64(`#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://${id}"`)}</cpix:HLSSignalingData>`,
        ),
    );
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close());
  return server;
}

/** Runs in the page: notes the time of every picture. */
function recordPictures() {
  const video = document.querySelector("video");
  window.pictures = [];
  const note = (_, { mediaTime }) => {
    window.pictures.push({ time: mediaTime });
    video.requestVideoFrameCallback(note);
  };
  video.requestVideoFrameCallback(note);
}

/** The mean of a patch of the play, by a screenshot: a page that draws a protected picture reads black. */
async function colourShown(page) {
  const input = await page.locator("video").screenshot();
  const options =
    "-v error -i - -vf crop=iw/5:ih/10:iw*0.4:ih*0.3,scale=1:1:flags=area -pix_fmt rgb24 -f rawvideo -";
  return [...execFileSync("ffmpeg", options.split(" "), { input })];
}

async function playsFor(page, seconds) {
  const from = await page.evaluate(() => document.querySelector("video").currentTime);
  await page.waitForFunction(
    (until) => window.errors?.length || document.querySelector("video").currentTime > until,
    from + seconds,
  );
}

async function judge(page) {
  const { errors, pictures, encrypted, soundBytes } = await page.evaluate(() => {
    const { mediaKeys, webkitAudioDecodedByteCount } = document.querySelector("video");
    return {
      ...{ errors: window.errors ?? [], pictures: window.pictures },
      encrypted: Boolean(mediaKeys),
      soundBytes: webkitAudioDecodedByteCount,
    };
  });
  assert.deepEqual(errors, []);
  assert.ok(encrypted && soundBytes > 0 && pictures.length > 0);
  const jumps = pictures.filter(
    ({ time }, at) => at > 1 && Math.abs(time - pictures[at - 1].time) > MAX_JUMP_S,
  );
  assert.deepEqual(jumps, []);
  const rgb = await colourShown(page);
  assert.ok(
    PLAY_RGB.every((level, at) => Math.abs(level - rgb[at]) < 24),
    `the play is ${rgb}`,
  );
}

test("sessions fetch an announced key once each, at moments spread over the notice", async () => {
  const playlist = `#EXT-X-PROGRAM-DATE-TIME:2030-01-01T00:00:00.000Z
#EXT-X-PRELOAD-HINT:TYPE=KEY,DATE-OF-FIRST-USE="2030-01-01T00:00:01.000Z",URI="data:text/plain;base64,+/8=",KEYFORMAT="org.w3.clearkey"`;
  const askedAt = [];
  const sessions = Array.from(
    { length: 100 },
    () => new Licences(async (id) => askedAt.push(performance.now()) && id),
  );
  for (const licences of [...sessions, ...sessions])
    licences.followHint(playlist, new AbortController().signal);
  await eventually("every request", () => askedAt.length === 100);
  assert.ok(askedAt.at(-1) - askedAt[0] > 300);
  assert.deepEqual(
    new Set(await Promise.all(sessions.map((licences) => licences.get("-_8")))),
    new Set(["-_8"]),
  );
  assert.equal(askedAt.length, 100);
});

test("a protected match", async (t) => {
  const cluster = await startPatientCluster(t, 3, "--no-feed");
  const video = await encode(cluster, "video", [2, 2, 2, 2, 2, 2]);
  const expected = await frameHashes("-live_start_index", 0, "-i", join(cluster.dir, "video/live.m3u8"));

  await t.test("ffmpeg decodes the frames that went in", async () => {
    const match = await createMatch(cluster, "one-key", video, { protection: { scheme: "cbcs" } });
    await match.publish(6);
    const { playlist, urls } = await cluster.join("one-key");
    await match.end();
    await eventually("the end", async () => (await text(`${urls[0]}/live.m3u8`)).includes("ENDLIST"));
    const frames = await frameHashes("-i", playlist);
    assert.equal(frames.length, 120);
    assert.deepEqual(frames.slice(-expected.length), expected);
  });

  await t.test(
    "each segment is under the key that its playlist names, which only a live session gets",
    async () => {
      const match = await createMatch(cluster, "rotating", video, {
        protection: { scheme: "cbcs", rotate_s: 4 },
      });
      await match.publish(6);
      const { session, urls } = await cluster.join("rotating");
      const playlist = await text(`${urls[0]}/live.m3u8?_HLS_msn=5`);
      const ids = keyIdsIn(playlist);
      assert.equal(new Set(ids).size, 3);
      assert.match(playlist, /#EXT-X-PRELOAD-HINT:TYPE=KEY,DATE-OF-FIRST-USE=/);
      assert.doesNotMatch(playlist, /#EXT-X-DISCONTINUITY\n/);
      const keys = await Promise.all(ids.map((id) => bytes(`${urls[1]}/keys/${id}`)));
      const maps = [...playlist.matchAll(/#EXT-X-MAP:URI="(.*)"/g)].map(([, name]) => name);
      const frames = [];
      for (let number = 0; number < 6; number++) {
        const file = join(cluster.dir, "video/fetched.mp4");
        const period = Math.floor(number / 2);
        const segment = await bytes(`${urls[0]}/${number}.m4s`);
        assert.ok(!segment.includes(video.segments[number].subarray(-200)));
        writeFileSync(file, Buffer.concat([await bytes(`${urls[0]}/${maps[period]}`), segment]));
        frames.push(...(await frameHashes("-decryption_key", keys[period].toString("hex"), "-i", file)));
      }
      assert.deepEqual(frames.slice(-expected.length), expected);

      await cluster.command("backup", join(cluster.dir, "copy"));
      const forms = keys.flatMap((key) => [
        key,
        ...["hex", "base64", "base64url"].map((form) => key.toString(form)),
      ]);
      for (const file of readdirSync(cluster.dir, { recursive: true, withFileTypes: true })) {
        if (!file.isFile()) continue;
        const stored = readFileSync(join(file.parentPath ?? file.path, file.name));
        assert.ok(!forms.some((form) => stored.includes(form)), `${file.name} has a key`);
      }

      const licence = () =>
        fetch(`${urls[1]}/licence`, {
          method: "POST",
          body: JSON.stringify({ kids: [Buffer.from(ids[0], "hex").toString("base64url")] }),
        });
      assert.equal((await (await licence()).json()).keys[0].k, keys[0].toString("base64url"));
      await cluster.command("revoke", "--session", session);
      await eventually(
        "the revocation",
        async () => (await fetch(`${urls[1]}/keys/${ids[0]}`)).status === 403,
      );
      assert.equal((await licence()).status, 403);
    },
  );

  await t.test(
    "a key service's keys reach no session, and the last stays in use when it is down",
    async (t) => {
      const service = await startKeyService(t);
      const protection = {
        scheme: "cbcs",
        rotate_s: 2,
        cpix_url: `http://127.0.0.1:${service.address().port}/speke`,
      };
      const match = await createMatch(cluster, "drm", video, { protection });
      for (let count = 0; count < 3; count++) await match.publish().then(() => sleep(300));
      service.close();
      await match.publish(3);
      const { playlist, urls } = await cluster.join("drm");
      const listed = await text(`${urls[0]}/live.m3u8?_HLS_msn=5`);
      const formats = [
        "urn:uuid:edef8ba9-79d6-4ace-a3c8-27dcd51d21ed",
        "com.microsoft.playready",
        "com.apple.streamingkeydelivery",
      ];
      const formatsIn = (lines, tag) =>
        [...lines.matchAll(new RegExp(`^${tag}:.*KEYFORMAT="(.*?)"`, "gm"))].map(([, name]) => name);
      assert.deepEqual(formatsIn(await text(playlist), "#EXT-X-SESSION-KEY"), formats);
      assert.deepEqual(formatsIn(listed, "#EXT-X-KEY").slice(0, 6), [...formats, ...formats]);

      const [, map, id] = [...listed.matchAll(/#EXT-X-MAP:URI="(.*key=(\w+).*)"/g)].at(-1);
      assert.equal((await fetch(`${urls[0]}/keys/${id}`)).status, 404);
      const init = await bytes(`${urls[0]}/${map}`);
      assert.equal(init.toString("latin1").match(/pssh/g).length, 2);
      const file = join(cluster.dir, "video/fetched.mp4");
      writeFileSync(file, Buffer.concat([init, await bytes(`${urls[0]}/5.m4s`)]));
      const key = Buffer.from(id, "hex").reverse().toString("hex");
      assert.deepEqual(await frameHashes("-decryption_key", key, "-i", file), expected.slice(-20));
      const refused = await callOrigin(
        cluster,
        "operator",
        "PUT",
        "down",
        JSON.stringify({ ...CATALOGUE, protection }),
      );
      assert.equal(refused.status, 502);
    },
  );

  await t.test("video that its encoder has encrypted is passed on, with the encoder's key tag", async () => {
    // The first match has done the encoder's work.
    const source = await createMatch(cluster, "source", video, { protection: { scheme: "cbcs" } });
    await source.publish(6);
    const [from] = (await cluster.join("source")).urls;
    const [id] = keyIdsIn(await text(`${from}/live.m3u8?_HLS_msn=5`));
    const init = await bytes(`${from}/init.mp4`);
    const upload = async (match, name, body) =>
      (await callOrigin(cluster, "publisher", "PUT", `${match}/hls/${name}`, body)).status;
    assert.equal(await upload("source", "init.mp4", init), 422);

    await callOrigin(
      cluster,
      "operator",
      "PUT",
      "theirs",
      JSON.stringify({ ...CATALOGUE, compositor: "metadata" }),
    );
    assert.equal(await upload("theirs", "init.mp4", init), 201);
    const tag = `#EXT-X-KEY:METHOD=SAMPLE-AES,URI="${from}/keys/${id}",KEYFORMAT="identity"`;
    let own = `#EXTM3U\n#EXT-X-TARGETDURATION:2\n${tag}\n#EXT-X-MAP:URI="init.mp4"\n`;
    await upload("theirs", "live.m3u8", (own += "#EXTINF:2,\n0.m4s\n"));
    for (let number = 0; number < 3; number++) {
      const segment = await bytes(`${from}/${number}.m4s`);
      assert.ok(
        (await upload("theirs", `${number}.m4s`, segment.subarray(segment.indexOf("moof") - 4))) < 300,
      );
      if (number > 0) await upload("theirs", "live.m3u8", (own += `#EXTINF:2,\n${number}.m4s\n`));
      await sleep(2000);
    }
    const { playlist, urls } = await cluster.join("theirs");
    await callOrigin(cluster, "publisher", "POST", "theirs/end");
    await eventually("the end", async () => (await text(`${urls[0]}/live.m3u8`)).includes("ENDLIST"));
    assert.deepEqual((await text(`${urls[0]}/live.m3u8`)).match(/#EXT-X-KEY.*/g), [tag]);
    assert.match(await text(playlist), /CODECS="avc1\./);
    const frames = await frameHashes("-i", playlist);
    assert.equal(frames.length, 60);
    assert.deepEqual(frames.slice(-40), expected.slice(-100, -60));

    const numbered = await createMatch(cluster, "numbered", {
      ...video,
      init,
      segments: [await bytes(`${from}/0.m4s`)],
    });
    await numbered.publish();
    assert.match(
      await text(`${(await cluster.join("numbered")).urls[0]}/live.m3u8`),
      /KEYFORMAT="org.w3.clearkey"/,
    );
  });

  await t.test(
    "browsers play a ladder with bands and sound, through rotations and a lost site",
    async (t) => {
      const input = join(cluster.dir, "match.mp4");
      const colour = Buffer.from(PLAY_RGB).toString("hex");
      const recording = `-v error -f lavfi -i color=0x${colour}:s=426x240:r=10,noise=alls=12:allf=t[out0];sine=440[out1]
      -t 150 -map 0 -preset ultrafast -pix_fmt yuv420p`;
      await run("ffmpeg", ...recording.split(/\s+/), input);
      const catalogue = { ...CATALOGUE, protection: { scheme: "cbcs", rotate_s: ROTATE_S } };
      assert.ok((await callOrigin(cluster, "operator", "PUT", "cup", JSON.stringify(catalogue))).ok);
      cluster.start("ingest", "--match", "cup", "--input", input, "--rungs", "240,180");
      await eventually("four segments", async () => (await cluster.join("cup")).next_segment >= 4);

      await t.test(
        "a key frame has three subsamples, and one for each slice if Apple's player asks",
        async () => {
          const { urls } = await cluster.join("cup");
          const subsamplesFor = async (agent) => {
            const answer = await fetch(`${urls[0]}/2.m4s`, { headers: { "User-Agent": agent } });
            const segment = Buffer.from(await answer.arrayBuffer());
            return segment.readUInt16BE(segment.indexOf("senc") + 12);
          };
          assert.equal(await subsamplesFor("ExoPlayerLib/2.19"), 3);
          assert.equal(await subsamplesFor("AppleCoreMedia/1.0"), 13);
        },
      );

      async function openStock(name, start) {
        const page = await openBarePage(t, cluster.edges[1]);
        await page.addScriptTag({
          path: fileURLToPath(new URL(`../../node_modules/${PLAYERS[name].script}`, import.meta.url)),
        });
        await page.evaluate(() => Object.assign(window, { errors: [], metadata: 0 }));
        await start(page, await cluster.join("cup"));
        return page;
      }
      const pages = {
        Shaka: await openStock("Shaka", (page, { playlist }) => page.evaluate(PLAYERS.Shaka.start, playlist)),
        "hls.js": await openStock("hls.js", (page, joined) =>
          page.addScriptTag({
            content: `const video = document.querySelector("video"), joined = ${JSON.stringify(joined)};
            ${hlsSettings}
            hls.on(Hls.Events.ERROR, (_, { fatal, details }) => fatal && errors.push(details));`,
          }),
        ),
        "the watch page": await openPage(
          t,
          `${cluster.edges[0].url}/ui/watch.html#match=cup&token=${cluster.token}`,
        ),
      };
      const everyPage = (action) => Promise.all(Object.values(pages).map(action));
      await everyPage((page) =>
        page.waitForFunction(() => document.querySelector("video").played.length > 0),
      );
      await everyPage((page) => page.evaluate(recordPictures));
      await sleep(1500 * ROTATE_S);
      process.kill(cluster.edges[0].pid, "SIGKILL");
      for (const page of Object.values(pages)) {
        page.played = playsFor(page, 3 * ROTATE_S).catch((error) => error);
      }
      for (const [name, page] of Object.entries(pages)) {
        await t.test(name, async () => {
          assert.ifError(await page.played);
          await judge(page);
        });
      }
    },
  );
});
