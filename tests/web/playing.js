// The player module on a bare page, with a record of what it plays.
/* global Hls */

import assert from "node:assert/strict";
import { CHOICES, openBarePage } from "./support.js";

export async function startPlaying(t, cluster, match, choices = CHOICES, prepare = () => {}) {
  const page = await openBarePage(t, cluster.edges[0]);
  await prepare(page);
  await page.evaluate(
    async (options) => {
      const { join, play } = await import("/ui/player.js");
      const video = document.querySelector("video");
      const [session, played, confirmed] = [await join(options), [], []];
      session.onConfirmed = (segment) => confirmed.push(segment);
      const player = play({ Hls, video, session, onSegment: ({ overlay }) => played.push(overlay) });
      const [{ hls }, heard] = [player, []];
      hls.on(Hls.Events.FRAG_BUFFERED, (_, { frag }) => {
        if (frag.type === "audio") heard.push(hls.audioTracks[frag.level].lang);
      });
      Object.assign(window, { session, video, player, hls, played, confirmed, heard });
    },
    { edge: cluster.edges[0].url, match, token: cluster.token, choices },
  );
  return page;
}

export const played = (page) => page.evaluate(() => window.played);
export const plays = (page, number) =>
  page.waitForFunction((least) => window.played.at(-1)?.segment >= least, number);

export async function changeElsewhere(page, choices) {
  const { urls } = await page.evaluate(() => window.session.toJSON());
  const body = JSON.stringify({ ...CHOICES, ...choices, sender: "another device", attempt: 1 });
  assert.ok((await fetch(`${urls[0]}/preferences`, { method: "PUT", body })).ok);
}

/** So that a viewer need not pause for minutes to be further behind than the playlist reaches. */
export const listsOnly = (seconds) => (page) =>
  page.route("**/playlist.js", async (route) => {
    const response = await route.fetch();
    const body = (await response.text()).replace("MAX_LISTED_S = 270", `MAX_LISTED_S = ${seconds}`);
    await route.fulfill({ response, body });
  });
