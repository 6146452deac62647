// The watch page through a match's ups and downs, on HTTPS, with each segment published by the test.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { LOGO, createMatch, encode } from "./publisher.js";
import { eventually, openPage, startPatientCluster } from "./support.js";

const MATCH_DAY = {
  languages: ["en", "ar-EG"],
  stats: ["player:h9", "score", "distance"],
  teams: {
    home: { name: "Harbour Town", short: "HAR", colour: "#e11d48" },
    away: { name: "Upland Rovers", short: "UPL", colour: "#f8fafc" },
  },
  players: { h9: "Ana Silva", h14: "Bea Okoro", a4: "Kim Min-seo" },
};

const notice = (page, text) => page.waitForSelector(`#notice:has-text("${text}")`);
const reaches = (page, segment) =>
  page.waitForFunction((least) => parseInt(document.getElementById("segment").textContent) >= least, segment);
const setSpeed = (page, speed) => page.$eval("video", (video, rate) => (video.playbackRate = rate), speed);
const box = (page, selector) => page.locator(selector).first().boundingBox();
const overlaps = (a, b) =>
  a.x < b.x + b.width && b.x < a.x + a.width && a.y < b.y + b.height && b.y < a.y + a.height;

test("the watch page through a match", async (t) => {
  process.env.NODE_TLS_REJECT_UNAUTHORIZED = "0"; // the cluster's authority is made after this process starts
  const cluster = await startPatientCluster(t, 3, "--no-feed", "--https");
  assert.match(cluster.edges[0].url, /^https:/);
  const video = await encode(cluster, "video", Array(44).fill(2));
  const total = async (name) => (await cluster.impressions(cluster.edges[1], `${name}/impressions`))?.total;

  await t.test("counts each segment seen once, through a pause, a reload, the end and closing", async (t) => {
    const match = await createMatch(cluster, "counted", video, { languages: ["en", "es"] });
    await match.publish(2);
    const page = await openPage(t, match.link);
    let joins = 0;
    page.on("request", (request) => (joins += request.url().endsWith("/sessions")));
    await reaches(page, 1);
    await page.selectOption("#language", "es");
    await page.waitForSelector('#change:has-text("Saved")');

    joins = 0;
    await page.reload();
    await reaches(page, 0);
    assert.equal(await page.inputValue("#language"), "es");
    assert.equal(joins, 0);

    await page.$eval("video", (video) => video.pause());
    await match.publish(14);
    await match.end();
    await page.waitForFunction(() => document.querySelector("video").buffered.end(0) > 31);
    await setSpeed(page, 4);
    await page.$eval("video", (video) => video.play());
    await notice(page, "The match has ended");
    await page.close({ runBeforeUnload: true });
    await eventually("16 impressions", async () => (await total("counted")) >= 16, 40_000);
    assert.equal(await total("counted"), 16);
  });

  await t.test("bills nothing for what plays in a hidden tab", async (t) => {
    const match = await createMatch(cluster, "hidden", video);
    const page = await openPage(t, match.link);
    const setHidden = (value) => {
      Object.defineProperty(document, "hidden", { value, configurable: true });
      document.dispatchEvent(new window.Event("visibilitychange"));
    };
    await page.evaluate(setHidden, true);
    await notice(page, "Waiting for the picture");
    await match.publish(2);
    await reaches(page, 1);
    await page.evaluate(setHidden, false);
    await page.close({ runBeforeUnload: true });
    await eventually("an impression", () => total("hidden"), 40_000);
    assert.equal(await total("hidden"), 1);
  });

  await t.test("joins afresh if the session that it saved is refused", async (t) => {
    const match = await createMatch(cluster, "refused", video);
    await match.publish(2);
    const page = await openPage(t, match.link);
    await reaches(page, 0);
    const [, path] = (await page.evaluate(() => Object.values(window.sessionStorage)[0])).match(
      /(\/v1\/s\/[^"]+)/,
    );
    const headers = { "Access-Control-Allow-Origin": "*" };
    await page.route(
      (url) => url.pathname.startsWith(path),
      (route) => route.fulfill({ status: 401, headers }),
    );
    await Promise.all([page.waitForRequest("**/sessions"), page.reload()]);
    await reaches(page, 0);
  });

  await t.test("says that a match is unknown, and then that it has ended", async (t) => {
    const page = await openPage(t, `${cluster.edges[0].url}/ui/watch.html#match=late&token=${cluster.token}`);
    await notice(page, "There is no match called “late”");
    await page.context().setOffline(true);
    await notice(page, "Connection lost");
    const match = await createMatch(cluster, "late", video);
    await match.publish(3);
    await match.end();
    await page.context().setOffline(false);
    await notice(page, "The match has ended");
    assert.equal(await page.textContent("#segment"), "–");
  });

  await t.test("ends on the final score, although no segment has the last goal", async (t) => {
    const match = await createMatch(cluster, "last-kick", video);
    await match.publish(2);
    const page = await openPage(t, match.link);
    await reaches(page, 0);
    await match.report({ type: "goal", team: "home" });
    await match.end();
    await notice(page, "The match has ended");
    await page.waitForSelector('.scorebug:has-text("1 – 0")', { timeout: 20_000 });
    await page.reload();
    await notice(page, "The match has ended");
    assert.equal(await page.textContent(".scorebug"), "1 – 0");
  });

  await t.test("says why the picture has stopped, and offers a way back to live", async (t) => {
    const match = await createMatch(cluster, "stopped", video);
    const page = await openPage(t, match.link);
    await notice(page, "Waiting for the picture");
    await match.publish(2);
    await notice(page, "The broadcast is interrupted");
    await page.context().setOffline(true);
    await notice(page, "Connection lost");
    await page.context().setOffline(false);
    await page.click("#pause");
    await match.publish(20);
    await page.waitForFunction(() => document.querySelector("video").buffered.end(0) > 43);
    await page.click('#live:has-text("Go live")');
    await page.waitForFunction(() => document.querySelector("video").currentTime > 39, null, {
      timeout: 20_000,
    });
    await page.waitForSelector('#live:has-text("● Live")');
  });

  await t.test("calls a full network full, at the join and when the picture stops", async (t) => {
    const match = await createMatch(cluster, "full", video);
    const page = await openPage(t, "about:blank");
    const headers = {
      "Access-Control-Allow-Origin": "*",
      "Access-Control-Expose-Headers": "*",
      "Touchline-Load": "full",
      "Retry-After": "1",
    };
    await page.route("**/sessions", (route) => route.fulfill({ status: 503, headers }));
    await page.goto(match.link);
    await notice(page, "The network is full. Trying again");
    await page.unrouteAll();
    await match.publish(2);
    await notice(page, "The broadcast is interrupted");
    await page.route(/\/2\.m4s/, (route) => route.fulfill({ status: 204, headers }));
    await notice(page, "The network is full. The picture");
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await match.publish(2);
    await reaches(page, 3);
  });

  await t.test("makes up the time that a stall has cost, but not that of a pause", async (t) => {
    const match = await createMatch(cluster, "stalled", video);
    await match.publish(2);
    const page = await openPage(t, match.link);
    await notice(page, "The broadcast is interrupted");
    await match.publish(22);
    await page.waitForFunction(() => document.querySelector("video").playbackRate > 1);
    await page.$eval("video", (video) => (video.pause(), video.play()));
    await page.waitForFunction(() => {
      const { playbackRate, buffered, currentTime } = document.querySelector("video");
      return playbackRate === 1 && buffered.end(0) - currentTime > 10;
    });
  });

  await t.test("skips nothing when a segment is held back for longer than the playlist lasts", async (t) => {
    const match = await createMatch(cluster, "held", video);
    await match.publish(2);
    const page = await openPage(t, match.link);
    await notice(page, "The broadcast is interrupted");
    await page.$eval("video", (video) => video.addEventListener("seeking", () => (window.sought = true)));
    // Once 2 has come, the playlist lists 3 and 4 as well, and the player asks for 3.
    const held = new Set([2, 3]);
    const intercepted = new EventEmitter();
    await page.route(/\/[23]\.m4s/, async (route) => {
      if (
        !held.has(
          Number(
            route
              .request()
              .url()
              .match(/(\d)\.m4s/)[1],
          ),
        )
      )
        return route.continue();
      intercepted.emit("request", route.request().url());
      await sleep(100);
      await route.fulfill({ status: 204, headers: { "Access-Control-Allow-Origin": "*" } });
    });
    const [url] = await once(intercepted, "request");
    await match.publish(3);
    await eventually(
      "the edge",
      async () => (await fetch(new URL("live.m3u8?movable=1&_HLS_msn=4", url))).ok,
    );
    await Promise.all([page.waitForRequest(/\/5\.m4s/), held.delete(2)]);
    while (match.next < 44) {
      await Promise.all([page.waitForRequest(new RegExp(`/${match.next + 13}\\.m4s`)), match.publish(13)]);
    }
    held.delete(3);
    await reaches(page, 4);
    assert.equal(await page.evaluate(() => window.sought), undefined);
  });

  await t.test("shows the match and its sponsor on any screen, in either direction", async (t) => {
    const match = await createMatch(cluster, "shown", video, MATCH_DAY);
    const details = { text: "Aurora Airways", colour: "#14b8a6", click: "https://aurora.example/" };
    await match.sponsor("PUT", "aurora", JSON.stringify(details));
    await match.sponsor("PUT", "aurora/logo", LOGO);
    await match.report(
      { type: "period", period: "second_half", time: match.timeMs - 47 * 60_000 },
      { type: "tracking", players: [{ id: "h9", team: "home", x: 30, y: 8 }] },
      { type: "substitution", team: "home", off: "h14", on: "h9" },
      { type: "goal", team: "home", player: "h9" },
      { type: "card", team: "away", player: "a4", colour: "yellow" },
    );
    await match.publish(2);

    for (const language of MATCH_DAY.languages) {
      const page = await openPage(t, `${match.link}&language=${language}`);
      await page.waitForSelector(".layer");
      await page.$eval("video", (video) => video.pause());
      assert.equal(await page.getAttribute("#overlay", "dir"), language === "en" ? "ltr" : "rtl");
      assert.equal(await page.locator(".banner").count(), 3);
      assert.equal(await page.getAttribute(".sponsor", "href"), details.click);
      await page.waitForFunction(() => document.querySelector(".sponsor img").naturalWidth > 0);
      assert.equal(await page.textContent("#stats option"), "Player: Ana Silva");
      assert.equal(await page.textContent("#sponsor option"), details.text);
      assert.equal(await page.textContent(".period b"), language === "en" ? "90+3′" : "٩٠+٣′");

      for (const [width, height] of [
        [360, 640],
        [640, 320],
        [1400, 800],
      ]) {
        await page.setViewportSize({ width, height });
        const goals = language === "en" ? ["1", "0"] : ["١", "٠"];
        const order = [
          ".scorebug .home",
          ...goals.map((count) => `.scorebug bdi:text-is("${count}")`),
          ".scorebug .away",
        ];
        const lefts = await Promise.all(order.map(async (selector) => (await box(page, selector)).x));
        assert.deepEqual(
          lefts,
          [...lefts].sort((a, b) => a - b),
          "each score is beside its team",
        );
        for (const selector of ["video", ".sponsor", ".layer", "#controls"]) {
          const { x, y, ...size } = await box(page, selector);
          assert.ok(
            x >= 0 && y >= 0 && x + size.width <= width && y + size.height <= height,
            `${selector} at ${width}`,
          );
        }
        for (const selector of [".layer", ".banner", ".scorebug"]) {
          assert.ok(
            !overlaps(await box(page, ".sponsor"), await box(page, selector)),
            `${selector} at ${width}`,
          );
        }
        assert.ok(
          (await page.$eval(".layer h3", (title) => parseFloat(getComputedStyle(title).fontSize))) >= 12,
        );
      }
    }
  });

  await t.test("follows a withdrawn sponsor and a shoot-out", async (t) => {
    const match = await createMatch(cluster, "withdrawn", video);
    await match.publish(2);
    const page = await openPage(t, match.link);
    await page.waitForSelector('.sponsor:has-text("aurora")');
    await match.sponsor("DELETE", "aurora");
    await match.report(
      { type: "period", period: "shootout" },
      { type: "shootout_kick", team: "away", scored: true },
    );
    await match.publish(2);
    await page.waitForSelector('.sponsor:has-text("kestrel")');
    assert.equal(await page.textContent(".period"), "Penalties0 – 1");
    assert.equal(await page.textContent(".scorebug"), "0 – 0");
    await eventually("the picker", async () => (await page.textContent("#sponsor")) === "Kestrel");
  });
});
