// The playlists as a session shows them to its player: of whole segments, on one machine that never changes.

/** Edges keep five minutes of segments. */
const MAX_LISTED_S = 270;
/** A segment that a player drops, to fetch it again, must stay listed until it has, through a failover if need be. */
const MAX_REFETCHED_S = MAX_LISTED_S - 10;
/** hls.js starts at least a target duration behind, and only the last few segments before a join have receipts. */
const MAX_TARGET_SEGMENTS = 3;
const END = "#EXT-X-ENDLIST";

/**
 * @typedef {object} Entry
 * @property {number} number
 * @property {string} name What to ask for. It names the rendition if that is a lower one.
 * @property {string} init The EXT-X-KEY lines and the EXT-X-MAP line that it needs.
 * @property {number} discontinuities How many lie before it.
 * @property {number} seconds
 * @property {string[]} tags Its other lines.
 */

/** @typedef {{track: number, bitRate: number, height: number}} Rendition */

/**
 * The whole segments of an edge's media playlist.
 * @param {string} text
 * @param {number} rendition The playlist's track, if it stands in for that of track 0.
 */
function entriesOf(text, rendition = 0) {
  /** @type {Entry[]} */
  const entries = [];
  /** @type {string[]} */
  let tags = [];
  /** @type {Map<string, string>} By KEYFORMAT. */
  const keys = new Map();
  let [map, discontinuities, seconds] = ["", 0, 0];
  for (const line of text.split("\n")) {
    const [tag, value] = line.split(":");
    if (tag === "#EXT-X-DISCONTINUITY-SEQUENCE") discontinuities = Number(value);
    else if (tag === "#EXT-X-DISCONTINUITY") discontinuities++;
    else if (tag === "#EXT-X-MAP") map = line;
    else if (line === "#EXT-X-KEY:METHOD=NONE") keys.clear();
    else if (tag === "#EXT-X-KEY") keys.set(line.match(/KEYFORMAT="(.*?)"/)?.[1] ?? "identity", line);
    else if (tag === "#EXTINF") seconds = parseFloat(value);
    else if (["#EXT-X-GAP", "#EXT-X-PROGRAM-DATE-TIME"].includes(tag)) tags.push(line);
    else if (/^\d/.test(line)) {
      const init = [...keys.values(), map].join("\n");
      const name = rendition && !line.includes("?") ? `${line}?rendition=${rendition}` : line;
      entries.push({ number: parseInt(line), name, init, discontinuities, seconds, tags });
      tags = [];
    }
  }
  return entries;
}

/** @param {Entry} entry */
const isPlayable = ({ tags }) => !tags.includes("#EXT-X-GAP");

/** @param {string} text A media playlist. */
export const hasEnded = (text) => text.includes(END);

/**
 * @param {string} text An edge's media playlist.
 * @param {number} segment
 */
export const reaches = (text, segment) => (entriesOf(text).at(-1)?.number ?? -1) >= segment || hasEnded(text);

/**
 * The first segment from that one on that is not a gap, if there is one.
 * @param {string} text An edge's media playlist.
 * @param {number} segment
 */
export const firstPlayable = (text, segment) =>
  entriesOf(text).find((entry) => entry.number >= segment && isPlayable(entry))?.number;

/**
 * One track's playlist, merged by number from those of any edges. A segment keeps the name and the init with which
 * it was first listed, since edges may differ in the rendition that they offer, and a player remembers the init.
 */
export class MediaPlaylist {
  /** @type {Entry[]} Their numbers are consecutive. */
  #entries = [];
  #targetS = 0;
  ended = false;

  get oldest() {
    return this.#entries.at(0)?.number ?? Infinity;
  }

  get newest() {
    return this.#entries.at(-1)?.number ?? -1;
  }

  get newestPlayable() {
    return this.#entries.filter(isPlayable).at(-1)?.number ?? -1;
  }

  get newestTooOldToRefetch() {
    let behindS = 0;
    const tooOld = [...this.#entries].reverse().find(({ seconds }) => (behindS += seconds) > MAX_REFETCHED_S);
    return tooOld?.number ?? -1;
  }

  get meanS() {
    return this.listedS / this.#entries.length;
  }

  get listedS() {
    return this.#entries.reduce((sum, { seconds }) => sum + seconds, 0);
  }

  /** @param {number} number */
  nameOf(number) {
    return this.#entries[number - this.oldest]?.name ?? `${number}.m4s`;
  }

  /** @param {number} count */
  keepNewest(count) {
    this.#entries = this.#entries.slice(-count);
  }

  /**
   * A player jumps to the live edge once its segment has left the playlist. So segments stay listed while they are
   * needed, for as long as edges have them.
   * @param {string} text An edge's media playlist.
   * @param {number} needed The oldest segment that the player may yet ask for.
   * @param {number} rendition The text's track, if it stands in for that of track 0.
   */
  merge(text, needed, rendition = 0) {
    const latest = entriesOf(text, rendition);
    const first = latest.at(0)?.number ?? -1;
    if (first > this.newest + 1) this.#entries = [];
    for (const entry of this.#entries) entry.init ||= latest.at(0)?.init ?? ""; // it was published late
    this.#entries.push(...latest.filter(({ number }) => number > this.newest));
    this.#targetS = Number(text.match(/^#EXT-X-TARGETDURATION:(.*)/m)?.[1] ?? this.#targetS);
    this.ended ||= hasEnded(text);
    let listedS = this.listedS;
    while (this.oldest < Math.min(first, needed) || listedS > MAX_LISTED_S) {
      listedS -= this.#entries.shift()?.seconds ?? listedS;
    }
  }

  toString() {
    const [first] = this.#entries;
    const longestS = Math.max(0, ...this.#entries.map(({ seconds }) => seconds));
    const targetS = Math.round(Math.min(this.#targetS, MAX_TARGET_SEGMENTS * longestS)) || 1;
    const lines = [
      ...[
        "#EXTM3U",
        "#EXT-X-VERSION:6",
        `#EXT-X-TARGETDURATION:${targetS}`,
        "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES",
      ],
      `#EXT-X-MEDIA-SEQUENCE:${first?.number ?? 0}`,
      `#EXT-X-DISCONTINUITY-SEQUENCE:${first?.discontinuities ?? 0}`,
    ];
    this.#entries.forEach(({ name, init, discontinuities, seconds, tags }, at) => {
      const before = this.#entries[at - 1];
      if (before && before.discontinuities !== discontinuities) lines.push("#EXT-X-DISCONTINUITY");
      if (init && init !== before?.init) lines.push(init);
      lines.push(...tags, `#EXTINF:${seconds},`, name);
    });
    return `${[...lines, ...(this.ended ? [END] : [])].join("\n")}\n`;
  }
}

/** @param {string} text The picture's playlist. */
export const asSubtitles = (text) =>
  text.replace(/^#EXT-X-(MAP|KEY|GAP).*\n/gm, "").replace(/\.m4s.*/g, ".vtt");

/**
 * The session's URLs, as an edge's master playlist has them.
 * @param {string} text
 */
export const urlsIn = (text) => text.match(/^http\S+\/v1\/s\/[^/]+(?=\/live\.m3u8)/gm) ?? [];

/**
 * The folders of its commentaries and subtitles.
 * @param {string} text An edge's master playlist.
 * @returns {string[]}
 */
export const alternativesIn = (text) =>
  text.match(/(?<=^#EXT-X-MEDIA:.*\/)(tracks|subtitles)\/\d+(?=\/)/gm) ?? [];

/**
 * The names of the tracks that it marks as the defaults.
 * @param {string} text An edge's master playlist.
 */
export function defaultsIn(text) {
  const nameOf = (/** @type {string} */ type) =>
    text.match(new RegExp(`^#EXT-X-MEDIA:TYPE=${type}(?=.*,DEFAULT=YES).*?,NAME="(.*?)"`, "m"))?.[1];
  return { commentary: nameOf("AUDIO"), subtitles: nameOf("SUBTITLES") };
}

/**
 * The renditions that can take the first one's place with no change of decoder or sound, from the top.
 * @param {string} text An edge's master playlist.
 * @returns {Rendition[]}
 */
export function ladderOf(text) {
  const variants = [...text.matchAll(/^#EXT-X-STREAM-INF(.*)\n.*?(?:\/tracks\/(\d+))?\/live\.m3u8/gm)];
  const kindOf = (/** @type {string} */ attributes) =>
    String(attributes.match(/(?<=CODECS="(?:[^"]*,)?)[^.,"]+|VIDEO-RANGE=\w+|AUDIO=".*?"/g));
  return variants
    .filter(([, attributes]) => kindOf(attributes) === kindOf(variants[0][1]))
    .map(([, attributes, track = 0]) => ({
      track: Number(track),
      bitRate: Number(attributes.match(/[:,]BANDWIDTH=(\d+)/)?.[1]),
      height: Number(attributes.match(/RESOLUTION=\d+x(\d+)/)?.[1] ?? 0),
    }))
    .sort((a, b) => b.height - a.height || b.bitRate - a.bitRate);
}

/**
 * An edge's master playlist, cut down to the top rendition and its commentaries, with relative names. The session or
 * the edge puts a lower rendition in its place when it must.
 * @param {string} text
 */
export function topRenditionOf(text) {
  const lines = text.split("\n");
  const variant = lines.findIndex((line) => line.startsWith("#EXT-X-STREAM-INF"));
  return `${lines.slice(0, variant + 1).join("\n")}\nlive.m3u8\n`
    .replace(/^#EXT-X-START:.*\n/m, "")
    .replace(/http[^\s"]+\/v1\/s\/[^/]+\/([^\s"?]+)[^\s"]*/g, "$1");
}
