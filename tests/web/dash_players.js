// Stock players on a bare page, each with a record of what it shows. The DASH ones start as docs/dash.md has it.
/* global Hls */

import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { openBarePage } from "./support.js";

const guide = readFileSync(new URL("../../docs/dash.md", import.meta.url), "utf8");
const example = (word) => [...guide.matchAll(/```js\n(.*?)```/gs)].find(([code]) => code.includes(word))[1];

const SHAKA = {
  script: "shaka-player/dist/shaka-player.compiled.js",
  code: `${example("new shaka.Player")}
    player.addEventListener("error", ({ detail }) => detail.severity === 2 && log.errors.push(detail.code));
    log.heard = player.getAudioTracks().find((each) => each.active)?.language;`,
};

const PLAYERS = {
  "dash.js": {
    script: "dashjs/dist/modern/umd/dash.all.min.js",
    code: `${example("dashjs.MediaPlayer")}
      // It also reports each download that failed at one site.
      player.on("error", ({ error }) => error.message.endsWith("is not available") || log.errors.push(error.message));
      player.on("streamInitialized", () => (log.heard = player.getCurrentTrackFor("audio")?.lang));`,
  },
  Shaka: SHAKA,
  "Shaka with HLS": { ...SHAKA, code: SHAKA.code.replace("joined.manifest", "joined.playlist") },
  "the module": {
    script: "hls.js/dist/hls.min.js",
    code: `const { Session, play } = await import("/ui/player.js");
      const session = new Session(joined);
      session.onConfirmed = (segment) => log.shown.push({ segment });
      play({ Hls, video, session, onError: ({ message }) => log.errors.push(message) });`,
  },
  "hls.js": {
    script: "hls.js/dist/hls.min.js",
    code: `(${(video, joined, log) => {
      const hls = new Hls();
      hls.on(Hls.Events.ERROR, (_, { fatal, details }) => fatal && log.errors.push(details));
      hls.loadSource(joined.playlist);
      hls.attachMedia(video);
    }})(video, joined, log);`,
  },
};

/** Runs in the page. */
function keepRecord() {
  const video = document.querySelector("video");
  const log = (window.log = { shown: [], cues: [], heights: [], errors: [] });
  const note = (list, value) => list.at(-1)?.value === value || list.push({ value, time: video.currentTime });
  setInterval(() => {
    if (video.paused || video.readyState < video.HAVE_FUTURE_DATA) return;
    note(log.heights, video.videoHeight);
    const tracks = [...video.textTracks].filter(({ mode }) => mode === "showing");
    const text = tracks
      .flatMap(({ activeCues }) => [...activeCues])
      .map((cue) => cue.getCueAsHTML().textContent);
    if (text.length > 0) note(log.cues, text.join("|"));
  }, 50);
  window.onViewerBox = (viewer) => log.shown.push({ ...viewer, time: video.currentTime });
}

/** `edit` changes the app's code, and `prepare` gets the page before that runs. */
export async function startPlayer(t, cluster, name, joined, { edit = (code) => code, prepare } = {}) {
  const { script, code } = PLAYERS[name];
  const page = await openBarePage(
    t,
    cluster.edges.findLast((edge) => !edge.lost),
  );
  await page.addScriptTag({ path: fileURLToPath(new URL(`../../node_modules/${script}`, import.meta.url)) });
  await page.evaluate(keepRecord);
  await prepare?.(page);
  await page.evaluate(`(async (joined, video) => {
    const { readTag } = await import("/ui/metadata.js");
    const { followKeys } = await import("/ui/licences.js");
    ${edit(code)}
  })(${JSON.stringify(joined)}, document.querySelector("video"))`);
  const log = () => page.evaluate(() => window.log);
  const until = (condition, argument) =>
    page.waitForFunction(condition, argument).catch(async () => {
      const { shown, ...rest } = await log();
      const record = JSON.stringify({ shown: shown.map(({ segment }) => segment), ...rest });
      throw new Error(`${name} never had ${condition} for ${argument}: ${record}`);
    });
  return {
    name,
    joined,
    page,
    log,
    until,
    shows: (least) => until((n) => window.log.shown.at(-1)?.segment >= n, least),
  };
}

export function loseSite(cluster, url) {
  const edge = cluster.edges.find((each) => url.startsWith(each.url));
  process.kill(edge.pid, "SIGKILL");
  edge.lost = true;
}
