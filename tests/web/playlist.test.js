// The playlists that a session shows its player.

import assert from "node:assert/strict";
import { test } from "node:test";
import { commentaryFor } from "../../web/commentary.js";
import { MediaPlaylist, topRenditionOf, urlsIn, defaultsIn } from "../../web/playlist.js";

/** Thirty segments of 2 s, with a discontinuity before every 50th. */
function listing(first) {
  const entries = Array.from({ length: 30 }, (_, index) => first + index).map(
    (number) =>
      `${number > first && number % 50 === 0 ? "#EXT-X-DISCONTINUITY\n" : ""}#EXTINF:2,\n${number}.m4s\n`,
  );
  return `#EXT-X-DISCONTINUITY-SEQUENCE:${Math.floor(first / 50)}\n#EXT-X-MAP:URI="a"\n${entries.join("")}`;
}

test("a player that stays two minutes behind keeps its place for good", () => {
  const playlist = new MediaPlaylist();
  for (let first = 0; first <= 400; first++) {
    const needed = Math.max(first - 30, 0);
    playlist.merge(listing(first), needed);
    assert.deepEqual([playlist.oldest, playlist.newest], [needed, first + 29]);
  }
  assert.match(String(playlist), /SEQUENCE:370\n#EXT-X-DISCONTINUITY-SEQUENCE:7\n#EXT-X-MAP:URI="a"\n/);
  assert.match(String(playlist), /399.m4s\n#EXT-X-DISCONTINUITY\n/);
});

test("parts and the open segment are left out", () => {
  const playlist = new MediaPlaylist();
  const part = (number) => `#EXT-X-PROGRAM-DATE-TIME:${number}\n#EXT-X-PART:URI="${number}.m4s?part=0"\n`;
  playlist.merge(`${part(4)}#EXTINF:2,\n4.m4s\n${part(5)}#EXT-X-PRELOAD-HINT:URI="5.m4s?part=1"\n`, 0);
  assert.match(String(playlist), /SEQUENCE:0\n#EXT-X-PROGRAM-DATE-TIME:4\n#EXTINF:2,\n4.m4s\n$/);
});

test("the master keeps one rendition and its commentaries, and no credential", () => {
  const urls = ["a", "b"].map((host) => `https://${host}/v1/s/TOKEN`);
  const routes = urls.map(
    (url) => `#EXT-X-MEDIA:TYPE=AUDIO,URI="${url}/tracks/2/live.m3u8?from=3"
#EXT-X-STREAM-INF:BANDWIDTH=2
${url}/live.m3u8?from=3
#EXT-X-STREAM-INF:BANDWIDTH=1
${url}/tracks/1/live.m3u8?from=3
`,
  );
  const master = `#EXTM3U\n#EXT-X-START:TIME-OFFSET=-6\n${routes.join("")}`;
  assert.equal(
    topRenditionOf(master),
    '#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,URI="tracks/2/live.m3u8"\n#EXT-X-STREAM-INF:BANDWIDTH=2\nlive.m3u8\n',
  );
  assert.deepEqual(urlsIn(master), urls);
});

test("a change of language never turns to an audio description", () => {
  const tracks = [
    { lang: "pt-PT", url: "tracks/10/" },
    { lang: "pt-BR", url: "tracks/4/" },
    { lang: "en", url: "tracks/3/" },
    { lang: "es", url: "tracks/2/", characteristics: "public.accessibility.describes-video" },
  ];
  const heard = ["pt-br", "pt", "es"].map((lang) => commentaryFor(tracks, lang).lang);
  assert.deepEqual(heard, ["pt-BR", "pt-PT", "en"]);
  const scripts = ["es", "zh-Hans", "zh-Hant"].map((lang, at) => ({ lang, name: lang, url: String(at) }));
  assert.equal(commentaryFor(scripts, "zh-Hant-TW").lang, "zh-Hant");
  const master = '#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="zh-Hans",DEFAULT=YES\n';
  assert.equal(commentaryFor(scripts, "de", defaultsIn(master).commentary).lang, "zh-Hans");
});
