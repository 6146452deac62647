// The npm package, used from a new Vite app in TypeScript as the manual says.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { build, preview } from "vite";
import { CHOICES, assertConsecutive, eventually, openPage, run, startCluster } from "./support.js";

const ROOT = fileURLToPath(new URL("../..", import.meta.url));

const APP = `
import Hls from "hls.js";
import { join, play, type Choices, type Metadata, type Overlay } from "touchline-player";

const link = new URLSearchParams(location.search);
const choices: Choices = ${JSON.stringify(CHOICES)};
const played: Overlay[] = [];
const video = document.querySelector("video")!;
const session = await join({ edge: link.get("edge")!, match: "final", token: link.get("token")!, choices });
play({ Hls, video, session, onSegment: ({ overlay }) => played.push(overlay) });
Object.assign(window, { played, session });

export const ads = (shown: Metadata): string[] => shown.viewer.ads ?? [];

// The types are real ones, and not "any".
// @ts-expect-error
export const withoutSession = () => play({ Hls, video });
// @ts-expect-error
export const withoutStats = () => session.setPreferences({ language: "fr" });
`;

/** hls.js comes from this checkout, so the test needs no registry. */
async function makeApp(t) {
  const app = mkdtempSync(join(tmpdir(), "touchline-app-"));
  t.after(() => rmSync(app, { recursive: true }));
  const inApp = (program, ...args) => promisify(execFile)(program, args, { cwd: app });
  const packed = (await run(join(ROOT, "scripts/pack-player"), app)).trim();
  writeFileSync(join(app, "package.json"), '{"type": "module"}');
  writeFileSync(join(app, "main.ts"), APP);
  writeFileSync(
    join(app, "index.html"),
    '<video autoplay muted></video><script type="module" src="/main.ts"></script>',
  );
  await inApp("npm", "install", "--offline", "--ignore-scripts", join(ROOT, "node_modules/hls.js"), packed);
  const strictly = "--noEmit --strict --target es2022 --module es2022 --moduleResolution bundler".split(" ");
  await inApp(join(ROOT, "node_modules/.bin/tsc"), ...strictly, "main.ts");
  return app;
}

test("a new app plays a match with the package, and its impressions count", async (t) => {
  const options = { root: await makeApp(t), logLevel: "error" };
  await build({ ...options, build: { target: "es2022" } });
  const server = await preview({ ...options, preview: { host: "127.0.0.1", port: 0 } });
  const cluster = await startCluster(t, 1);
  await cluster.join("final"); // waits for the match to exist

  const [edge] = cluster.edges;
  const link = new URLSearchParams({ edge: edge.url, token: cluster.token });
  const page = await openPage(t, `${server.resolvedUrls.local[0]}?${link}`);
  t.after(() => server.close());
  await page.waitForFunction(() => window.played?.length >= 3);
  const { played, id } = await page.evaluate(() => ({ played: window.played, id: window.session.id }));
  assertConsecutive(played.map(({ segment }) => segment));
  const [counted] = await eventually("an impression", async () => {
    const runs = (await cluster.impressions(edge, `final/impressions/${id}`))?.runs;
    return runs?.length && runs;
  });
  assert.equal(counted.sponsor, CHOICES.sponsor);
});
