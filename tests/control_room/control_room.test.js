import assert from "node:assert/strict";
import { test } from "node:test";
import { CHOICES, eventually, openPage, startCluster } from "../web/support.js";

const MARKUP = "<script>throw 1</script>";

test("the control room needs the token, keeps names as text, and outlives the site that served it", async (t) => {
  const cluster = await startCluster(t, 3, "--no-feed");
  const [first, second] = cluster.edges;
  const token = async (kind) => (await cluster.command("token", kind)).trim();
  const send = async (url, method, kind, body, headers) =>
    fetch(url, { method, body, headers: { Authorization: `Bearer ${await token(kind)}`, ...headers } });

  const origin = await eventually("a status", async () => {
    const answer = await send(`${second.url}/v1/status`, "GET", "operator");
    return answer.ok && (await answer.json()).origins[0].url;
  });
  const catalogue = { languages: ["en"], stats: ["score"], sponsors: [MARKUP], cost: 1 };
  await send(`${origin}/v1/matches/cup`, "PUT", "operator", JSON.stringify(catalogue));
  await send(`${origin}/v1/matches/cup/segments/0`, "PUT", "publisher", "video", {
    "Touchline-Time": Date.now(),
  });
  const { urls } = await eventually("a join", async () => {
    const choices = JSON.stringify({ ...CHOICES, sponsor: MARKUP });
    const answer = await send(`${second.url}/v1/matches/cup/sessions`, "POST", "member", choices);
    return answer.ok && answer.json();
  });
  const [, receipt] = (await (await fetch(`${urls[0]}/0.m4s`)).text()).match(/"receipt":"([^"]+)"/);
  await fetch(`${urls[0]}/acks`, { method: "POST", body: JSON.stringify({ receipts: [receipt] }) });

  const page = await openPage(t, `${first.url}/ui/control.html#token=wrong`);
  await page.getByText("not this cluster's monitor token").waitFor();
  assert.equal(await page.isVisible("#room"), false);
  await page.fill("#token", await token("operator"));
  await page.click("button");
  await page.getByText("3 of 3 machines up").waitFor();
  await page.getByRole("cell", { name: MARKUP }).waitFor();
  assert.equal(await page.textContent("#total"), "1");

  process.kill(first.pid, "SIGKILL");
  await page.getByText("s0 down · 2 of 3 machines up").waitFor();
  assert.equal(await page.locator("#map g.down").count(), 1);
});
