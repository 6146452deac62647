// A match that a test publishes by hand, a segment at a time, with real video.

import assert from "node:assert/strict";
import { mkdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { eventually, run } from "./support.js";

const CATALOGUE = { languages: ["en"], stats: ["score"], sponsors: ["aurora", "kestrel"], cost: 10 };

/** H.264 segments of these lengths in seconds, as ffmpeg writes them. */
export async function encode(cluster, name, lengths, sound = "") {
  const folder = join(cluster.dir, name);
  mkdirSync(folder);
  const cuts = lengths.reduce((times, length) => [...times, times.at(-1) + length], [0]);
  const options = `-v error -f lavfi -i testsrc=size=320x180:rate=10 ${sound} -t ${cuts.at(-1)} -c:v libx264 -preset ultrafast
    -pix_fmt yuv420p -g 1000 -force_key_frames ${cuts} -f hls -hls_time 1 -hls_segment_type fmp4 -hls_segment_filename`;
  await run("ffmpeg", ...options.split(/\s+/), join(folder, "%d.m4s"), join(folder, "live.m3u8"));
  const segments = lengths.map((_, number) => readFileSync(join(folder, `${number}.m4s`)));
  return { init: readFileSync(join(folder, "init.mp4")), segments, lengths };
}

export const readClusterFile = (cluster) =>
  JSON.parse(readFileSync(join(cluster.dir, "cluster.json"), "utf8"));

/** Sends a request under /v1/matches/ to an origin, with the `operator` or the `publisher` token. */
export function callOrigin(cluster, role, method, path, body, headers = {}) {
  const file = readClusterFile(cluster);
  const { url } = file.nodes.find((node) => node.role === "origin");
  const init = { method, body, headers: { ...headers, Authorization: `Bearer ${file[`${role}_token`]}` } };
  return eventually("the origin", async () => {
    const answer = await fetch(`${url}/v1/matches/${path}`, init);
    return answer.status !== 503 && answer;
  });
}

/** Its own times start ten minutes ago, so a test may publish faster than real time. */
export async function createMatch(cluster, name, video, catalogue = {}) {
  const call = (role, method, path, ...rest) => callOrigin(cluster, role, method, name + path, ...rest);
  const confirm = async (...request) => {
    const answer = await call(...request);
    assert.ok(answer.ok, await answer.text());
  };
  await confirm("operator", "PUT", "", JSON.stringify({ ...CATALOGUE, ...catalogue }));
  await confirm("publisher", "PUT", "/init", video.init);
  let seq = 0;
  return {
    call,
    next: 0,
    timeMs: Date.now() - 600_000,
    link: `${cluster.edges[0].url}/ui/watch.html#match=${name}&token=${cluster.token}`,
    async publish(count = 1) {
      for (const last = this.next + count; this.next < last; this.next++) {
        const headers = { "Touchline-Time": this.timeMs };
        await confirm("publisher", "PUT", `/segments/${this.next}`, video.segments[this.next], headers);
        this.timeMs += 1000 * video.lengths[this.next];
      }
    },
    /** They show in the next segment. */
    report(...events) {
      const lines = events.map((event) => JSON.stringify({ seq: ++seq, time: this.timeMs, ...event }));
      return confirm("publisher", "POST", "/events", lines.join("\n"));
    },
    end: () => confirm("publisher", "POST", "/end"),
    sponsor: (method, path, body) => confirm("operator", method, `/sponsors/${path}`, body),
  };
}

export const LOGO =
  '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 2 2"><circle cx="1" cy="1" r="1" fill="teal"/></svg>';
