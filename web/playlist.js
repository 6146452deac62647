// The media playlist as a session shows it to its player.

/** Edges keep five minutes of segments. */
const MAX_LISTED_S = 270;
/** A player that has stalled is at the end of the segment before the one that it is waiting for. */
const SEGMENTS_IN_USE = 2;

/** @param {string} playlist */
const listed = (playlist) => playlist.match(/^\d+(?=\.m4s$)/gm)?.map(Number) ?? [];
/** @param {string} playlist */
export const oldestListed = (playlist) => listed(playlist)[0] ?? Infinity;
/** @param {string} playlist */
export const newestListed = (playlist) => listed(playlist).at(-1) ?? -1;

/**
 * @param {string} playlist
 * @param {number} segment
 */
export const reaches = (playlist, segment) =>
  newestListed(playlist) >= segment || playlist.includes("#EXT-X-ENDLIST");

/**
 * A session fetches whole segments, so its player must not be offered parts, or the segment that is still open.
 * @param {string} playlist
 */
export function withoutParts(playlist) {
  const open = playlist.includes("#EXT-X-PRELOAD-HINT");
  const closed = open ? playlist.slice(0, playlist.lastIndexOf(".m4s\n") + ".m4s\n".length) : playlist;
  return closed.replace(/^#EXT-X-PART.*\n|,PART-HOLD-BACK=[\d.]+/gm, "");
}

/**
 * A player jumps to the live edge once its segment has left the playlist. So while that would happen, the
 * playlist that it has is extended instead of replaced.
 * @param {string} shown
 * @param {string} latest
 * @param {number} wanted The segment that the player last asked for.
 */
export function keepingListed(shown, latest, wanted) {
  const added = latest.split(`\n${newestListed(shown)}.m4s\n`)[1];
  const wouldLeave = oldestListed(shown) <= wanted && oldestListed(latest) > wanted - SEGMENTS_IN_USE;
  if (added === undefined || !wouldLeave) return latest;
  const extended = shown + added;
  const lengths = [...extended.matchAll(/^#EXTINF:([\d.]+)/gm)].map(([, seconds]) => Number(seconds));
  return lengths.reduce((sum, seconds) => sum + seconds, 0) <= MAX_LISTED_S ? extended : latest;
}
