// The page's own behaviour, served by a real node over HTTPS. Statuses that no small cluster gives are made up.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { eventually, openPage, startCluster } from "../web/support.js";

const PHONE = { width: 390, height: 844 };
const DESKTOP = { width: 1400, height: 900 };
const FIGURES = {
  state: "ok",
  machines: 25,
  machines_up: 25,
  viewers: 30000,
  capacity: 37500,
  limit: 37500,
  delay_ms: 90,
  short_of: null,
  wait_p50_ms: 20,
  wait_p99_ms: 80,
  segments_per_s: 15000,
  plain_share: 0,
  joins_per_s: 12,
  refused_per_s: 0,
  feed_lag_ms: 40,
};

/** Forty sites. s0 is down, s1 and a machine of s2 are drained, and thirty flows are larger than s0's. */
function troubledNetwork() {
  const sites = Array.from({ length: 40 }, (_, i) => ({
    ...FIGURES,
    name: `s${i}`,
    x: (i * 37) % 71,
    y: (i * i * 13) % 53,
    silent: [],
    drained: [],
    guests: i >= 10 ? { [`s${i - 1}`]: 900 + i } : {},
  }));
  const machines = (site) => Array.from({ length: 25 }, (_, i) => `${site}-m${i}`);
  Object.assign(sites[0], { state: "down", machines_up: 0, viewers: 0, silent: machines("s0") });
  Object.assign(sites[1], { state: "draining", machines_up: 0, viewers: 0, drained: machines("s1") });
  Object.assign(sites[2], { drained: ["s2-m7"], guests: { s0: 5 } });
  Object.assign(sites[3], { state: "degraded", machines_up: 24, silent: ["s3-m1"] });
  Object.assign(sites[4], { state: "full" });
  const problem = "This origin's clock is 360.0 s ahead of cluster time. Correct it.";
  return {
    time: Date.now(),
    seen_by: "origin0",
    lost: [],
    network: { ...FIGURES, state: "degraded", machines: 1000, machines_up: 949 },
    sites,
    origins: [{ state: "ok" }, { state: "unhealthy", problem }, { state: "down" }].map((origin, i) => ({
      ...origin,
      name: `origin${i}`,
    })),
    matches: [
      { name: "final", segments: 912, ended: false, state: "live", newest_age_ms: 700, lag_ms: 120 },
      { name: "semi", segments: 40, ended: false, state: "stalled", newest_age_ms: 21000 },
    ],
  };
}

test("the control room", async (t) => {
  const cluster = await startCluster(t, 1, "--no-feed", "--https");
  const token = (await cluster.command("token", "monitor")).trim();
  const address = `${cluster.edges[0].url}/ui/control.html`;
  const browser = (await openPage(t, "about:blank")).context().browser();

  async function open(t, viewport, status) {
    const page = await browser.newPage({ viewport, ignoreHTTPSErrors: true });
    page.on("pageerror", (error) => assert.fail(error));
    t.after(() => page.close());
    if (status) await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
    await page.goto(status ? `${address}#token=${token}` : address);
    if (status) await page.locator("#map g").first().waitFor();
    return page;
  }

  await t.test("takes the right link in a tab that shows the form", async (t) => {
    const page = await open(t, DESKTOP);
    await page.locator("#sign-in").waitFor();
    await page.goto(`${address}#token=${token}`);
    await page.getByText("1 of 1 machines up").waitFor();
    assert.equal(page.url(), address);
    assert.equal(await page.locator("#origins .ok").count(), 3);
  });

  await t.test("names an odd character in a token, and ignores invisible ones", async (t) => {
    const page = await open(t, DESKTOP);
    await page.fill("#token", `${token}…`);
    await page.click("button");
    await page.getByText("no token holds “…”").waitFor();
    await page.reload();
    await page.fill("#token", `\u200b${token}\u00a0`);
    await page.click("button");
    await page.getByText("1 of 1 machines up").waitFor();
  });

  await t.test("refuses a token that no request can carry", async (t) => {
    const page = await open(t, DESKTOP);
    await page.fill("#token", "x".repeat(20000));
    await page.click("button");
    await page.getByText("far too long").waitFor();
    assert.ok(await page.locator("#sign-in").isVisible());
  });

  await t.test("names an unhealthy machine, a failed etcd member and the network's problems", async (t) => {
    const status = troubledNetwork();
    status.sites[3].unhealthy = [{ name: "s3-m2", problem: "Its disk is full." }];
    status.etcd = [{ name: "etcd1", state: "down" }];
    status.problems = ["the totals of final are over 20 s old"];
    const page = await open(t, DESKTOP, status);
    assert.match(await page.textContent("#machines"), /unhealthy s3-m2Its disk is full/);
    assert.match(await page.textContent("#origins"), /etcd1 down/);
    assert.match(await page.textContent("#headline"), /etcd1 down.*the totals of final/);
  });

  await t.test("names a slow machine, puts its site before full ones, and says when it ends", async (t) => {
    const status = troubledNetwork();
    status.sites.slice(4).forEach((site) => (site.state = "full"));
    Object.assign(status.sites[30], { state: "slow", slow: [{ name: "s30-m4", problem: "It is starved." }] });
    const page = await open(t, DESKTOP, status);
    assert.match(await page.textContent("#machines"), /slow s30-m4It is starved/);
    assert.match(await page.textContent("#details :is(.slow, .full)"), /^s30slow/);
    status.sites[30].slow = [];
    status.sites[5].draining = [{ name: "s5-m1", shards: 8, viewers: 900 }];
    await page.locator("#change-list li", { hasText: "s30-m4 no longer slow" }).waitFor();
    await page.locator("#change-list li", { hasText: "s5-m1 draining" }).waitFor();
  });

  await t.test("says that a site is drained or at its capacity, and shows deliveries", async (t) => {
    const page = await open(t, DESKTOP, troubledNetwork());
    assert.match(await page.textContent("#details .draining"), /^s1drained/);
    assert.match(await page.textContent("#details .full"), /^s4fullcapacity/);
    const name = "الشركة الوطنية للمشروبات الغازية والمياه المعدنية";
    const delivered = { total: 7, sponsors: { [name]: 7 } };
    await page.route("**/impressions", (route) =>
      route.fulfill({ json: { total: 3, sponsors: { zest: 3 }, delivered, complete_as_of: 0 } }),
    );
    await page.getByText("and 7 delivered").waitFor();
    assert.equal(await page.getByText(name).evaluate((cell) => getComputedStyle(cell).direction), "rtl");
    if (process.env.SCREENSHOTS)
      await page.screenshot({ path: join(process.env.SCREENSHOTS, "sponsors.png"), fullPage: true });
  });

  await t.test("asks another node while its own is frozen", async (t) => {
    const status = troubledNetwork();
    status.origins.forEach((origin, i) => (origin.url = `https://origin${i}.invalid`));
    const page = await open(t, DESKTOP, status);
    const frozen = [];
    let failed = 0;
    page.on("requestfailed", (request) => (failed += frozen.includes(request) ? 1 : 0));
    await page.route(`${cluster.edges[0].url}/v1/status`, (route) => frozen.push(route.request()));
    await page.waitForRequest("https://origin0.invalid/v1/status");
    assert.equal(failed, 0, "it waited until the first request had timed out");
  });

  for (const viewport of [PHONE, DESKTOP]) {
    await t.test(`can be read at ${viewport.width} px`, async (t) => {
      const page = await open(t, viewport, troubledNetwork());
      if (process.env.SCREENSHOTS) {
        await page.screenshot({
          path: join(process.env.SCREENSHOTS, `${viewport.width}.png`),
          fullPage: true,
        });
      }
      const boxes = (selector) =>
        page.$$eval(selector, (all) => all.map((each) => each.getBoundingClientRect().toJSON()));
      assert.ok((await boxes("#map .name")).every((box) => box.height >= 11));
      assert.ok((await boxes("#headline"))[0].height <= 3 * 20);
      assert.equal(await page.evaluate("document.documentElement.scrollWidth"), viewport.width);
      const rings = await boxes("#map .track");
      rings.forEach((a, i) =>
        rings.slice(0, i).forEach((b) => assert.ok(Math.hypot(a.x - b.x, a.y - b.y) > a.width)),
      );
    });
  }

  await t.test("shows origins, feeds and drained machines", async (t) => {
    const page = await open(t, DESKTOP, troubledNetwork());
    assert.match(await page.textContent("#headline"), /^origin2 down · s0 down · semi stalled/);
    assert.match(await page.textContent("#origins .unhealthy"), /origin1.*360.0 s ahead/);
    assert.match(await page.textContent("#matches .stalled"), /semi.*newest 21.0 s ago/);
    assert.deepEqual(await page.locator("#machines .draining").allTextContents(), [
      "drained all of s1",
      "drained s2-m7",
    ]);
  });

  await t.test("names every trouble in its headline", async (t) => {
    const page = await open(t, DESKTOP, troubledNetwork());
    assert.match(await page.textContent("#headline"), /origin1 unhealthy · s3 degraded · s4 full/);
  });

  await t.test("shows a slow site against its real limit, with what is short", async (t) => {
    const status = troubledNetwork();
    const slow = { state: "slow", viewers: 1200, limit: 1500, delay_ms: 640, short_of: "network" };
    Object.assign(status.sites[7], slow);
    status.network.short_of = "network";
    const page = await open(t, DESKTOP, status);
    assert.match(await page.textContent("#headline"), /s7 slow.*short of network/);
    assert.match(await page.textContent("#map g.slow"), /80%.*network/);
    assert.match(await page.innerText("#sites .slow"), /^s7\sslow\snetwork.*1,500\s80%.*640 ms/);
    const colour = (state) => page.$eval(`#map g.${state} .load`, (ring) => getComputedStyle(ring).stroke);
    assert.notEqual(await colour("slow"), await colour("ok"));
  });

  await t.test("says what a machine has left until it is drained", async (t) => {
    const status = troubledNetwork();
    status.sites[5].draining = [{ name: "s5-m0", shards: 34, viewers: 2 }];
    const page = await open(t, DESKTOP, status);
    assert.match(await page.textContent("#machines .warning"), /^draining s5-m0.*34 shards and 2 viewers/);
  });

  await t.test("lists a match with a silent supplier first", async (t) => {
    const live = { segments: 9, ended: false, state: "live" };
    const matches = [
      { ...live, name: "final", viewers: 900 },
      { ...live, name: "cup", viewers: 1, silent_suppliers: 1 },
    ];
    const page = await open(t, DESKTOP, { ...troubledNetwork(), matches });
    assert.match(await page.textContent("#matches li"), /^cup live, with a silent supplier1 viewer ·/);
  });

  await t.test("gives a change a time only if it saw it happen", async (t) => {
    const status = troubledNetwork();
    const page = await open(t, DESKTOP, status);
    const when = (text) => page.locator("#change-list li", { hasText: text }).locator("time").textContent();
    assert.equal(await when("s0 down"), "earlier");
    status.sites[9].state = "full";
    assert.match(await when("s9 full"), /\d\d:\d\d:\d\d$/);
  });

  await t.test("goes stale while its request still waits, and recovers", async (t) => {
    const status = troubledNetwork();
    const page = await open(t, DESKTOP, status);
    const held = [];
    await page.evaluate("AbortSignal.timeout = () => new AbortController().signal");
    const hold = (route) => held.push(route);
    await page.route("**/v1/status", hold);
    await eventually("a request that waits", () => held.length === 1);
    await page.locator("#headline.down", { hasText: "No origin answers" }).waitFor();
    assert.doesNotMatch(await page.textContent("#matches"), /live/);
    status.sites[9].state = "full";
    await held[0].fulfill({ json: status });
    await page.unroute("**/v1/status", hold);
    assert.match(await page.locator("#change-list li", { hasText: "s9 full" }).textContent(), /^by \d/);
    await page.locator("#matches", { hasText: "live" }).waitFor();
  });

  await t.test("puts lost impressions before everything else", async (t) => {
    const lost = [{ match: "final", shard: 3, impressions: 1200 }];
    const page = await open(t, DESKTOP, { ...troubledNetwork(), lost });
    assert.match(await page.textContent("#headline.down"), /^at least 1,200 impressions lost/);
  });

  await t.test("keeps a dead site's arrow and line, whatever else happens", async (t) => {
    const status = troubledNetwork();
    const page = await open(t, DESKTOP, status);
    assert.equal(await page.locator("#map .spill").count(), 24);
    assert.equal(await page.locator("#map .spill.displaced").count(), 1);
    status.sites.slice(10).forEach((site) => (site.state = "full"));
    await page.locator("#change-list").getByText("s39").waitFor();
    const lines = await page.locator("#change-list li").allTextContents();
    assert.ok(lines.some((line) => line.includes("s0 down")));
    assert.ok(!lines.some((line) => line.includes("s3 degraded")));
  });

  await t.test("shows the same match's totals after a reload", async (t) => {
    const page = await open(t, DESKTOP, troubledNetwork());
    await page.selectOption("#match", "semi");
    await page.reload();
    await page.locator("#map g").first().waitFor();
    assert.equal(await page.inputValue("#match"), "semi");
  });

  await t.test("never shows one match's totals under another's name", async (t) => {
    const page = await open(t, DESKTOP, troubledNetwork());
    const held = [];
    let holding = false;
    const answer = (route) => {
      const total = route.request().url().includes("/final/") ? 111 : 222;
      return route.fulfill({ json: { total, sponsors: { aurora: total }, complete_as_of: Date.now() } });
    };
    await page.route("**/impressions", (route) => (holding ? held.push(route) : answer(route)));
    await page.locator("#total", { hasText: "111" }).waitFor();
    holding = true;
    await eventually("a request for the old match", () => held.length === 1);
    await page.selectOption("#match", "semi");
    assert.equal(await page.textContent("#total"), "–");
    await answer(held[0]);
    await eventually("a request for the new match", () => held.length === 2);
    assert.equal(await page.textContent("#total"), "–");
    await answer(held[1]);
    await page.locator("#total", { hasText: "222" }).waitFor();
  });
});
