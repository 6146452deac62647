// What a segment says about itself, read from the ID3 tags that a player reports as timed metadata.

/**
 * @typedef {object} MatchEvent
 * @property {number} seq
 * @property {number} time
 * @property {'goal' | 'card' | 'retract' | 'substitution' | 'shootout_kick'} type
 * @property {string} text In the viewer's language.
 * @property {'home' | 'away'} [team]
 * @property {string} [player]
 * @property {string} [player_name]
 * @property {string} [player_short]
 * @property {string} [colour]
 * @property {boolean} [second_yellow]
 * @property {boolean} [own_goal] `player` is of the other side than `team`.
 * @property {boolean} [scored]
 * @property {number} [ref]
 * @property {string} [off]
 * @property {string} [off_name]
 * @property {string} [on]
 * @property {string} [on_name]
 *
 * @typedef {Partial<Record<'home' | 'away', {name?: string, short?: string, colour?: string, crest?: string}>>} Teams
 * @typedef {{text?: string, colour?: string, click?: string, logo?: string, package?: boolean}} SponsorDetails `logo` is a path on any edge.
 *
 * @typedef {object} Overlay
 * @property {string} match
 * @property {number} segment
 * @property {number} time
 * @property {'pixels'} [compositor] The picture already shows the overlay.
 * @property {boolean} plain
 * @property {number} feed_seq
 * @property {{home: number, away: number}} score
 * @property {MatchEvent[]} events
 * @property {MatchEvent[]} [substitutions]
 * @property {MatchEvent[]} [kicks]
 * @property {MatchEvent} [banner] For an app with room for one event at a time.
 * @property {Teams} [teams]
 * @property {string} [period]
 * @property {string} [period_text]
 * @property {number} [period_seq]
 * @property {number} [clock_s]
 * @property {number} [added_minutes]
 * @property {'cards' | 'clean'} [picture] What this segment shows, in a match that offers a choice.
 * @property {{title?: string, text?: string, team?: 'home' | 'away', players?: {id: string, name?: string}[]}} [lower_third]
 * @property {string} [var_text] A VAR check is running.
 * @property {Partial<Record<'font' | 'panel' | 'label' | 'text' | 'accent', string>>} [theme]
 * @property {{home: number, away: number}} [shootout]
 * @property {{home: boolean[], away: boolean[]}} [shootout_kicks]
 * @property {string} [shootout_text]
 * @property {string} [language]
 * @property {string} [stats]
 * @property {string | null} [sponsor]
 * @property {SponsorDetails} [sponsor_details]
 * @property {string} [title] The stats layer's name, in the viewer's language.
 * @property {unknown} [layer] Its shape depends on `stats`.
 * @property {'none' | 'stopped'} [tracking] The layer's figures are not live.
 * @property {string} [tracking_text]
 *
 * @typedef {Pick<Overlay, 'score' | 'teams' | 'shootout' | 'shootout_kicks'>} Score
 * @typedef {{ended: boolean} & Partial<Score>} Result It has a score only once the match has ended.
 *
 * @typedef {object} Viewer
 * @property {string} session
 * @property {number} segment
 * @property {import('./session.js').Preferences | null} preferences
 * @property {string} [receipt]
 * @property {string[]} [ads] The creatives that the segment shows.
 * @property {{segment: number, receipt: string}} [previous] For a segment in parts that ended early.
 * @property {number} [bytes] In a stream, the length of the part that follows.
 *
 * @typedef {{viewer: Viewer, overlay: Overlay}} Metadata
 */

const HEADER_BYTES = 10;
const UTF_8 = 3;
const EMSG_FIXED_BYTES = 32;
const VIEWER_FRAME = "touchline.viewer";

/**
 * The UTF-8 TXXX frames of an ID3v2.4 tag, as descriptions and values.
 * @param {Uint8Array} tag
 * @returns {[string, string][]}
 */
export function textFrames(tag) {
  const decoder = new TextDecoder();
  /** @type {[string, string][]} */
  const frames = [];
  for (let at = HEADER_BYTES; at + HEADER_BYTES <= tag.length;) {
    const id = decoder.decode(tag.subarray(at, at + 4));
    const size = tag.subarray(at + 4, at + 8).reduce((sum, byte) => sum * 128 + byte, 0);
    const content = tag.subarray(at + HEADER_BYTES, at + HEADER_BYTES + size);
    if (id === "TXXX" && content[0] === UTF_8) {
      const [description, value = ""] = decoder.decode(content.subarray(1)).split("\0");
      frames.push([description, value]);
    }
    at += HEADER_BYTES + size;
  }
  return frames;
}

/**
 * The size of the top-level box with which the bytes begin, and its `touchline.viewer` if it has one.
 * @param {Uint8Array} bytes
 * @returns {{size: number, viewer?: Viewer}}
 */
function firstBoxOf(bytes) {
  const size = bytes.subarray(0, 4).reduce((sum, byte) => sum * 256 + byte, 0);
  const box = bytes.subarray(0, size);
  if (box.length < size || new TextDecoder().decode(box.subarray(4, 8)) !== "emsg") return { size };
  // The tag follows the scheme and the value, which each end with a zero.
  const tag = box.subarray(box.indexOf(0, box.indexOf(0, EMSG_FIXED_BYTES) + 1) + 1);
  return { size, viewer: readTag(tag).viewer };
}

/**
 * The version of the preferences that a segment shows: null if it shows none, and 0 if it does not say.
 * @param {Uint8Array} segment It begins with the viewer's `emsg` box.
 * @returns {number | null}
 */
export function versionShownBy(segment) {
  const { viewer } = firstBoxOf(segment);
  return viewer ? (viewer.preferences?.version ?? null) : 0;
}

/**
 * What the edge wrote, a write at a time: a part with its viewer's box, a filler, or the last box.
 * @param {Uint8Array<ArrayBuffer>} stream
 */
function* writesOf(stream) {
  for (let rest = stream; ;) {
    const { size, viewer } = firstBoxOf(rest);
    if (size === 0) return;
    const end = size + (viewer?.bytes ?? 0);
    yield { viewer, box: rest.subarray(0, size), part: rest.subarray(size, end) };
    rest = rest.subarray(end);
  }
}

/**
 * How many of the edge's writes have begun to arrive.
 * @param {Uint8Array<ArrayBuffer>} stream
 */
export const writesIn = (stream) => [...writesOf(stream)].length;

/**
 * The pieces of a streamed picture as it would have come whole: the viewer's last box, which has the receipt, and
 * then the parts. Null if the preferences changed on the way, or the stream lacks that box.
 * @param {Uint8Array<ArrayBuffer>} stream
 */
export function readStream(stream) {
  const parts = [];
  const versions = new Set();
  for (const { viewer, box, part } of writesOf(stream)) {
    if (!viewer) continue; // a filler
    if (versions.add(viewer.preferences?.version).size > 1) return null;
    if (viewer.bytes === undefined) return [box, ...parts];
    parts.push(part);
  }
  return null;
}

/**
 * Null unless both of Touchline's boxes are there. They come first, so an encoder's own cannot replace them.
 * @param {Uint8Array[]} tags One segment's, in order.
 * @returns {Metadata | null}
 */
export function readMetadata(tags) {
  const frames = tags.flatMap(textFrames);
  const [viewer, overlay] = [VIEWER_FRAME, "touchline.overlay"].map(
    (wanted) => frames.find(([description]) => description === wanted)?.[1],
  );
  return viewer && overlay ? { viewer: JSON.parse(viewer), overlay: JSON.parse(overlay) } : null;
}

/**
 * For a player that gives a segment's boxes one by one, as DASH players do.
 * @param {Uint8Array} tag
 * @returns {Partial<Metadata>}
 */
export function readTag(tag) {
  const frames = new Map(textFrames(tag));
  const [viewer, overlay] = [frames.get(VIEWER_FRAME), frames.get("touchline.overlay")];
  return { viewer: viewer && JSON.parse(viewer), overlay: overlay && JSON.parse(overlay) };
}
