// The watch page's pickers and messages must agree with what the service has.

import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { test } from "node:test";
import { createMatch, encode, readClusterFile } from "./publisher.js";
import { eventually, openPage, startPatientCluster } from "./support.js";

const says = (page, id, text) => page.waitForSelector(`#${id}:has-text("${text}")`);
const saved = (page) =>
  page.evaluate(() => {
    document.dispatchEvent(new window.Event("visibilitychange"));
    return JSON.parse(Object.values(window.sessionStorage)[0]);
  });

test("the watch page's choices", async (t) => {
  const cluster = await startPatientCluster(t, 3, "--no-feed");
  const video = await encode(cluster, "video", Array(12).fill(1));
  const tokenWith = (claims) => {
    const [head, body] = cluster.token.split(".");
    const payload = { ...JSON.parse(Buffer.from(body, "base64url")), sub: JSON.stringify(claims), ...claims };
    const signed = `${head}.${Buffer.from(JSON.stringify(payload)).toString("base64url")}`;
    return `${signed}.${createHmac("sha256", readClusterFile(cluster).member_secret).update(signed).digest("base64url")}`;
  };
  async function watching(t, name, claims = { name }) {
    const match = await createMatch(cluster, name, video, { languages: ["en", "es"] });
    await match.publish(2);
    const page = await openPage(t, match.link.replace(cluster.token, tokenWith(claims)));
    await page.waitForSelector(".sponsor");
    const { urls, session } = (await saved(page)).session;
    const stored = async () => (await fetch(`${urls[0]}/preferences`)).json();
    return { match, page, stored, session, url: urls[0] };
  }

  await t.test("offers the sponsors that the token allows, however it says so", async (t) => {
    const any = await watching(t, "any", { sponsors: "*" });
    assert.equal(await any.page.textContent("#sponsor"), "AuroraKestrel");
    const { match, page } = await watching(t, "one", { "custom:sponsors": ["kestrel"] });
    assert.equal(await page.textContent("#sponsor"), "Kestrel");

    await match.sponsor("DELETE", "kestrel");
    await match.sponsor("DELETE", "aurora");
    await match.publish(3);
    await says(page, "change", "once the match has a sponsor");
    assert.equal(await page.textContent("#sponsor"), "");
    await says(await openPage(t, match.link), "notice", "has no sponsor");
  });

  await t.test(
    "keeps a package while its sponsors take turns, and lets an ad-free member watch",
    async (t) => {
      const match = await createMatch(cluster, "sold", video, { languages: ["en", "es"] });
      await match.sponsor("PUT", "../packages/all", JSON.stringify({ sponsors: [{ sponsor: "kestrel" }] }));
      await match.publish(2);
      const adFree = match.link.replace(cluster.token, tokenWith({ sponsors: [] }));
      for (const [link, sponsor] of [
        [`${match.link}&sponsor=all`, "all"],
        [adFree, null],
      ]) {
        const page = await openPage(t, link);
        await page.waitForFunction(() => document.querySelector("video").currentTime > 0);
        await (sponsor ? says(page, "sponsor-slot", "kestrel") : says(page, "sponsor", "No sponsor"));
        await page.selectOption("#language", "es");
        await says(page, "change", "Saved");
        const stored = await (await fetch(`${(await saved(page)).session.urls[0]}/preferences`)).json();
        assert.deepEqual([stored.language, stored.sponsor], ["es", sponsor]);
      }
    },
  );

  await t.test(
    "says that it is saving until the last pick is saved, and sends that after a reload",
    async (t) => {
      const { page, stored } = await watching(t, "unsaved");
      let release;
      const released = new Promise((resolve) => (release = resolve));
      await page.route("**/preferences", async (route) => {
        if (route.request().postDataJSON()?.sponsor === "aurora") return route.abort();
        await released;
        await route.continue();
      });
      await page.selectOption("#sponsor", "kestrel");
      await page.selectOption("#sponsor", "aurora");
      await Promise.all([page.waitForEvent("requestfailed"), release()]);
      assert.equal((await stored()).sponsor, "kestrel");
      assert.equal(await page.textContent("#change"), "Saving…");

      // This time the first pick's answer is lost.
      const lost = await watching(t, "lost");
      await lost.page.route("**/preferences", async (route) => (await route.fetch(), route.abort()));
      await Promise.all([
        lost.page.waitForEvent("requestfailed"),
        lost.page.selectOption("#sponsor", "kestrel"),
      ]);
      await lost.page.selectOption("#sponsor", "aurora");
      const link = lost.page.url();
      await lost.page.goto("about:blank");
      await lost.page.unrouteAll({ behavior: "ignoreErrors" });
      await lost.page.goto(link);
      await eventually("the last pick", async () => (await lost.stored()).sponsor === "aurora", 20_000);
    },
  );

  await t.test("follows another device, and keeps the choices when it joins afresh", async (t) => {
    const { match, page, session, url } = await watching(t, "kept");
    const body = JSON.stringify({ language: "es", stats: "score", sponsor: "kestrel" });
    assert.ok((await fetch(`${url}/preferences`, { method: "PUT", body })).ok);
    await match.publish(3);
    await eventually("the picker", async () => (await page.inputValue("#language")) === "es");

    await cluster.command("revoke", "--session", session);
    await eventually("the end", async () => (await fetch(`${url}/0.m4s`)).status === 403);
    await match.publish(2);
    await says(page, "notice", "has been closed");
    assert.ok(await page.isDisabled("#language"));
    await Promise.all([page.waitForRequest("**/sessions"), page.click("#notice button")]);
    await page.waitForSelector('.sponsor:has-text("kestrel")');
    assert.equal(await page.inputValue("#language"), "es");
  });

  await t.test("keeps the events as a shoot-out begins, and the result across a reload", async (t) => {
    const { match, page } = await watching(t, "over");
    await match.report({ type: "goal", team: "home" }, { type: "period", period: "shootout" });
    await match.publish(2);
    await match.end();
    await says(page, "notice", "The match has ended");
    assert.equal(await page.locator("#events li").count(), 1);
    assert.ok(await page.isDisabled("#language"));
    await page.reload();
    await says(page, "notice", "The match has ended");
    assert.equal(await page.textContent(".scorebug"), "1 – 0");
  });

  await t.test(
    "shows the final score to whoever did not watch the end, with or without a valid token",
    async (t) => {
      const { match, page } = await watching(t, "missed");
      await page.click("#pause");
      await match.report({ type: "goal", team: "home" }, { type: "goal", team: "away" });
      await match.report({ type: "period", period: "shootout" }, { type: "goal", team: "away" });
      await match.publish(2);
      await match.end();
      const showsResult = async (tab) => {
        await says(tab, "notice", "The match has ended");
        assert.equal(await tab.textContent("#score-slot"), "1 – 1Penalties0 – 1");
        assert.equal(await tab.textContent("#segment"), "–", "it played the end again");
      };
      await showsResult(await openPage(t, match.link));

      await page.route("**/v1/matches/**", (route) => route.fulfill({ status: 401 }));
      await page.reload();
      await showsResult(page);

      // An hour after the end, the session has closed too.
      const headers = { "Access-Control-Allow-Origin": "*" };
      await page.route("**/v1/s/**", (route) => route.fulfill({ status: 410, headers }));
      await page.reload();
      await showsResult(page);
    },
  );

  await t.test("says in a viewer's words that a sponsor has just been withdrawn", async (t) => {
    const { match, page, url } = await watching(t, "gone");
    await match.sponsor("DELETE", "kestrel");
    await match.publish(1);
    await eventually("the edge", async () => (await fetch(`${url}/2.m4s`)).status === 200);
    await page.selectOption("#sponsor", "kestrel");
    await says(page, "change", "Not saved");
    assert.equal(await page.textContent("#change"), "Not saved. That sponsor is no longer available.");
    assert.equal(await page.inputValue("#sponsor"), "aurora");
  });
});
