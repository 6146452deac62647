// The watch page through what happens on the pitch, to its sponsors and to its session.

import assert from "node:assert/strict";
import { test } from "node:test";
import { LOGO, createMatch, encode } from "./publisher.js";
import { CHOICES, eventually, openPage, startPatientCluster } from "./support.js";

const WARNING = "Official bank of the Cup Final. Capital at risk. 18+";
const count = (page, selector) => page.locator(selector).count();
const reaches = (page, segment) =>
  page.waitForFunction((least) => parseInt(document.getElementById("segment").textContent) >= least, segment);

test("the watch page in an eventful match", async (t) => {
  const cluster = await startPatientCluster(t, 3, "--no-feed");
  const video = await encode(cluster, "video", Array(16).fill(2));

  await t.test("tells red from yellow, an own goal from a goal, and penalties from the result", async (t) => {
    const match = await createMatch(cluster, "cup", video);
    await match.report(
      { type: "card", team: "away", player: "a4", colour: "red" },
      { type: "card", team: "home", player: "h2" },
      { type: "goal", team: "home", player: "a4" },
      { type: "goal", team: "away", player: "a7" },
      { type: "shootout_kick", team: "home", player: "h9", scored: true },
      { type: "shootout_kick", team: "away", player: "a7", scored: false },
      { type: "period", period: "full_time" },
    );
    await match.publish(2);
    const page = await openPage(t, match.link);
    await page.waitForSelector(".layer");
    assert.equal(await page.textContent(".scorebug"), "1 – 1");
    assert.equal(await page.textContent(".period"), "Full timePenalties1 – 0");
    assert.equal(await count(page, ".period .missed"), 1);
    assert.equal(await count(page, ".layer .red.card"), 1);
    assert.equal(await count(page, "#events .yellow"), 0);
    assert.equal(await page.textContent("#events li"), "Missed");
    assert.equal(await page.textContent('#events li.away:has-text("Own goal")'), "Own goal");
    await match.publish(5);
    await page.waitForSelector('.banner:has-text("Missed")'); // once the first three have had their turn
  });

  await t.test("shows no figure as live that is not", async (t) => {
    const match = await createMatch(cluster, "untracked", video, { stats: ["possession", "radar"] });
    const players = [{ id: "h9", team: "home", x: 30, y: 8 }];
    await match.report({ type: "tracking", players, time: match.timeMs - 60_000 });
    await match.publish(2);
    for (const stats of ["possession", "radar"]) {
      const page = await openPage(t, `${match.link}&stats=${stats}`);
      await page.waitForSelector('.layer:has-text("No live data")');
      assert.equal(await count(page, ".bar, .radar .home"), 0);
    }
  });

  await t.test("draws the far touchline at the top of the radar", async (t) => {
    const match = await createMatch(cluster, "winger", video, { stats: ["radar"] });
    await match.report({ type: "tracking", players: [{ id: "h3", team: "home", x: -30, y: 25 }] });
    await match.publish(2);
    const page = await openPage(t, match.link);
    const [player, pitch] = await Promise.all(
      [".radar .home", ".radar"].map((each) => page.locator(each).boundingBox()),
    );
    assert.ok(player.x < pitch.x + pitch.width / 4 && player.y < pitch.y + pitch.height / 4);
  });

  await t.test("keeps the viewer's sponsor through a withdrawal, with no valid token", async (t) => {
    const match = await createMatch(cluster, "restored", video, { languages: ["en", "es", "de"] });
    await match.publish(2);
    const page = await openPage(t, match.link);
    await reaches(page, 0);
    await page.route(/\/v1\/matches\/restored(\/sponsors)?$/, (route) => route.fulfill({ status: 401 }));
    const shows = async (sponsor) => {
      await match.publish(2);
      await page.waitForSelector(`.sponsor:has-text("${sponsor}")`);
      assert.equal(await page.inputValue("#sponsor"), sponsor);
    };
    const changeLanguage = async (language) => {
      const isChange = (answer) =>
        answer.request().method() === "PUT" && [200, 422].includes(answer.status());
      const [answer] = await Promise.all([
        page.waitForResponse(isChange),
        page.selectOption("#language", language),
      ]);
      assert.equal(answer.status(), 200);
      assert.equal(answer.request().postDataJSON().sponsor, "aurora");
    };
    await match.sponsor("DELETE", "aurora");
    await shows("kestrel");
    await changeLanguage("es");

    const { urls } = await cluster.join("restored", { sponsor: "kestrel" });
    const choose = () => fetch(`${urls[0]}/preferences`, { method: "PUT", body: JSON.stringify(CHOICES) });
    const refusal = await eventually("an answer", () =>
      choose().then((answer) => answer.status !== 503 && answer),
    );
    assert.equal(refusal.status, 422, "nobody else may choose it");

    await match.sponsor("PUT", "aurora", "{}");
    await shows("aurora");
    await changeLanguage("de");
  });

  await t.test("shows all of a sponsor's text on a phone, and refuses what cannot be shown", async (t) => {
    const long = JSON.stringify({ text: `${WARNING} ${WARNING}` });
    const match = await createMatch(cluster, "bank", video);
    await match.sponsor("PUT", "aurora", long);
    await match.sponsor("PUT", "aurora/logo", LOGO);
    assert.equal(
      (await match.call("operator", "PUT", "/sponsors/aurora/logo", LOGO.slice(0, -9))).status,
      422,
    );
    await match.publish(2);
    const page = await openPage(t, match.link);
    await page.setViewportSize({ width: 360, height: 640 });
    await page.waitForFunction(() => document.querySelector(".sponsor img")?.naturalWidth > 0);
    assert.ok(await page.$eval(".sponsor bdi", (text) => text.scrollHeight <= text.clientHeight + 1));

    const catalogue = { languages: ["en"], stats: ["none"], sponsors: ["aurora"], compositor: "pixels" };
    const put = async (path, body) => (await match.call("operator", "PUT", `-in-bands${path}`, body)).status;
    assert.equal(await put("", JSON.stringify(catalogue)), 201);
    assert.equal(await put("/sponsors/aurora/logo", LOGO.replace("0 0 2 2", "0 0 8 2")), 200);
    assert.equal(await put("/sponsors/aurora", long), 422);
    assert.equal(await put("/sponsors/aurora", JSON.stringify({ text: WARNING })), 200);
  });

  await t.test(
    "joins again after a 403 only when the viewer asks, however often it is reloaded",
    async (t) => {
      const match = await createMatch(cluster, "ended", video);
      await match.publish(2);
      const page = await openPage(t, match.link);
      await reaches(page, 0);
      let joins = 0;
      page.on("request", (request) => (joins += request.url().endsWith("/sessions")));
      await page.reload();
      await reaches(page, 0);
      const [, path] = (await page.evaluate(() => Object.values(window.sessionStorage)[0])).match(
        /(\/v1\/s\/[^"]+)/,
      );
      const headers = { "Access-Control-Allow-Origin": "*" };
      await page.route(
        (url) => url.pathname.startsWith(path),
        (route) => route.fulfill({ status: 403, headers }),
      );
      await page.waitForSelector('#notice:has-text("closed")');
      await page.reload();
      await page.waitForSelector('#notice:has-text("closed")');
      assert.equal(joins, 0);
      await Promise.all([page.waitForRequest("**/sessions"), page.click("#notice button")]);
      await reaches(page, 0);
    },
  );
});
