// The player module, with all its video from a real nginx.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { CHOICES, assertConsecutive, eventually, openBarePage, startPatientCluster } from "./support.js";

async function startNginx(t, cluster, address) {
  const site = await cluster.command("nginx", "--listen", address, "--cache-dir", join(cluster.dir, "cache"));
  const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
    (kind) => `${kind}_temp_path temp;`,
  );
  writeFileSync(
    join(cluster.dir, "nginx.conf"),
    `daemon off; master_process off; pid nginx.pid; events {} http { access_log off; ${temporary.join(" ")}\n${site} }`,
  );
  const nginx = spawn("/usr/sbin/nginx", ["-p", cluster.dir, "-e", "nginx.log", "-c", "nginx.conf"]);
  t.after(() => nginx.kill("SIGKILL"));
  return nginx;
}

async function playInPage(joined) {
  const { Session, play } = await import("/ui/player.js");
  const session = new Session(joined);
  Object.assign(window, { session, shown: [] });
  const onSegment = ({ overlay }) => window.shown.push(overlay);
  window.player = play({ Hls: window.Hls, video: document.querySelector("video"), session, onSegment });
}

test("the module plays from the CDN with its own overlay, through a lost site and then a frozen CDN", async (t) => {
  const address = `127.251.${randomInt(250)}.${randomInt(1, 250)}:8090`;
  const cluster = await startPatientCluster(
    t,
    3,
    "--no-feed",
    "--cdn",
    `http://${address}`,
    "--cdn-carries",
    "video",
  );
  const nginx = await startNginx(t, cluster, address);
  cluster.startFeed("--match", "final", "--pitch");
  const joined = await cluster.join("final");
  const page = await openBarePage(t, cluster.edges[0]);
  let fromCdn = 0;
  page.on("response", (response) => (fromCdn += response.url().includes(address) && response.ok()));
  await page.evaluate(playInPage, joined);
  const shown = () => page.evaluate(() => window.shown);
  const playOn = async (count) => {
    const { length } = await shown();
    await eventually("more segments", async () => (await shown()).length >= length + count);
  };

  await eventually("video from the CDN", () => fromCdn >= 3);
  const lost = cluster.edges.find(({ url }) => joined.urls[0].startsWith(url));
  process.kill(lost.pid, "SIGKILL");
  const before = fromCdn;
  await page.evaluate((choices) => window.session.setPreferences(choices), { ...CHOICES, language: "es" });
  await eventually("the change", async () => (await shown()).at(-1)?.language === "es");
  await playOn(1);
  assert.ok(fromCdn > before);
  nginx.kill("SIGSTOP");
  await playOn(5);

  await page.evaluate(() => window.player.stop());
  const overlays = await shown();
  assertConsecutive(overlays.map(({ segment }) => segment));
  assert.deepEqual(new Set(overlays.map(({ sponsor }) => sponsor)), new Set([CHOICES.sponsor]));
  const left = cluster.edges.find((edge) => edge !== lost);
  const billed = async () =>
    (await cluster.impressions(left, "final/impressions"))?.sponsors[CHOICES.sponsor];
  await eventually("an exact bill", async () => (await billed()) === overlays.length);
});
