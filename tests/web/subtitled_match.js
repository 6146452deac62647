// A recording with two commentaries and two tracks of subtitles. Each cue names its language and its start.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { run } from "./support.js";

export const CATALOGUE = { languages: ["en", "es"], stats: ["score"], sponsors: ["aurora"] };
export const CUE_EVERY_S = 1.5;

export async function record(folder, seconds) {
  const time = (at) => new Date(1000 * at).toISOString().slice(11, -1).replace(".", ",");
  const starts = Array.from({ length: seconds / CUE_EVERY_S }, (_, index) => index * CUE_EVERY_S);
  for (const [language, word] of Object.entries({ en: "Goal", es: "¡Gol" })) {
    const cues = starts.map(
      (at, index) => `${index + 1}\n${time(at)} --> ${time(at + 1.2)}\n<i>${word}!</i> ${at}\n`,
    );
    writeFileSync(join(folder, `${language}.srt`), cues.join("\n"));
  }
  const options = `-v error -f lavfi -i testsrc=size=426x240:rate=10[out0];sine=440[out1];sine=880[out2]
    -i ${folder}/en.srt -i ${folder}/es.srt -t ${seconds} -map 0 -map 1 -map 2 -preset ultrafast -pix_fmt yuv420p -g 20
    -c:a aac -c:s srt -metadata:s:1 language=eng -metadata:s:2 language=spa -metadata:s:3 language=eng
    -metadata:s:4 language=spa`;
  await run("ffmpeg", ...options.split(/\s+/), join(folder, "match.mkv"));
  return join(folder, "match.mkv");
}
