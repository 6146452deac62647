// What the segments in hls.js's buffer say about themselves. A viewer who has paused may have minutes of them,
// all made with the preferences of the time, so those are fetched again after a change.

import { readMetadata } from "./metadata.js";

/**
 * What a playing viewer keeps in the buffer beyond the time that a download takes. It outlasts the loss of a site,
 * and with the rest of a 2 s segment it is within the 4 s in which a change must show.
 */
const KEPT_S = 1.5;

export class BufferedSegments {
  /** @type {Map<number, {metadata: import('./metadata.js').Metadata, startS: number, taken?: boolean}>} */
  #segments = new Map();
  /** @type {import('./session.js').Preferences | undefined} The newest that any segment has had. */
  #seen;
  #Hls;
  #hls;
  #video;
  #session;

  /**
   * @param {typeof import('hls.js').default} Hls
   * @param {import('hls.js').default} hls
   * @param {HTMLMediaElement} video
   * @param {import('./session.js').Session} session
   */
  constructor(Hls, hls, video, session) {
    this.#Hls = Hls;
    this.#hls = hls;
    this.#video = video;
    this.#session = session;
    hls.on(Hls.Events.FRAG_PARSING_METADATA, (_, { frag, samples }) => {
      const metadata = readMetadata(samples.map((sample) => sample.data));
      if (!metadata) return;
      const { segment, preferences } = metadata.viewer;
      this.#segments.set(segment, { ...this.#segments.get(segment), metadata, startS: frag.start });
      if (!preferences || preferences.version <= (this.#seen?.version ?? -1)) return;
      session.requireVersion(preferences.version); // a later segment may have been fetched before this one
      this.#seen = preferences;
    });
    hls.on(Hls.Events.MANIFEST_LOADING, () => this.#segments.clear());
    hls.on(Hls.Events.BACK_BUFFER_REACHED, (_, { bufferEnd }) => {
      const longestS = hls.latestLevelDetails?.targetduration ?? Infinity;
      for (const [number, { startS }] of this.#segments) {
        if (startS + longestS < bufferEnd) this.#segments.delete(number);
      }
    });
  }

  /** The newest known. Another device may have chosen them. */
  get preferences() {
    const own = this.#session.preferences;
    return this.#seen && this.#seen.version > (own?.version ?? -1) ? this.#seen : own;
  }

  /** @param {number} number */
  metadataOf(number) {
    return this.#segments.get(number)?.metadata;
  }

  /**
   * Gives one receipt for each number, however often that is fetched or shown.
   * @param {number} number
   */
  takeReceipt(number) {
    const segment = this.#segments.get(number);
    if (!segment?.metadata.viewer.receipt || segment.taken) return undefined;
    segment.taken = true;
    return segment.metadata.viewer.receipt;
  }

  /** Empties the buffer from the first segment with old preferences that there is time to fetch again. */
  replaceStale() {
    const version = this.preferences?.version ?? 0;
    const ahead = this.#replaceable();
    const stale = ahead.filter(([number]) => this.#isStale(number));
    if (stale.length === 0) return;
    const startOffset = Math.min(...stale.map(([, { startS }]) => startS));
    for (const [number, { startS, taken }] of ahead) {
      if (startS >= startOffset && !taken) this.#segments.delete(number);
    }
    this.#session.requireVersion(version);
    this.#empty(startOffset, null);
  }

  /** Empties the buffer of all the sound that there is time to fetch again. */
  replaceSound() {
    const startOffset = Math.min(...this.#replaceable().map(([, { startS }]) => startS));
    if (startOffset < Infinity) this.#empty(startOffset, "audio");
  }

  /**
   * Where that segment starts, if it has old preferences and the live playlist can no longer bring it again.
   * @param {number} number
   */
  startIfStranded(number) {
    return number <= this.#newestTooOld && this.#isStale(number)
      ? this.#segments.get(number)?.startS
      : undefined;
  }

  /**
   * The first segment in which another sponsor stands in for the one that this segment shows, if that one has since
   * been withdrawn. A withdrawal does not reach back, so fetching the segments between again would not help.
   * @param {number} number
   */
  firstAfterWithdrawal(number) {
    const sponsor = this.metadataOf(number)?.overlay.sponsor;
    const later = [...this.#segments]
      .filter(([each, { metadata }]) => each > number && metadata.overlay.sponsor)
      .filter(([, { metadata }]) => metadata.viewer.preferences?.sponsor === sponsor)
      .sort(([a], [b]) => a - b);
    const shows = later.map(([, { metadata }]) => metadata.overlay.sponsor);
    const first = later.at(shows.lastIndexOf(sponsor) + 1);
    return first && { number: first[0], startS: first[1].startS };
  }

  /** @param {number} number */
  #isStale(number) {
    const { metadata, taken } = this.#segments.get(number) ?? {};
    const version = this.preferences?.version ?? 0;
    return !taken && !metadata?.overlay.plain && (metadata?.viewer.preferences?.version ?? version) < version;
  }

  get #newestTooOld() {
    return Math.max(this.#hls.latestLevelDetails?.startSN ?? Infinity, this.#session.newestTooOldToRefetch);
  }

  #replaceable() {
    const tooOld = this.#newestTooOld;
    const keptUntilS = this.#video.currentTime + (this.#video.paused ? 0 : KEPT_S) + this.#session.refetchS;
    return [...this.#segments].filter(([number, { startS }]) => number > tooOld && startS > keptUntilS);
  }

  /**
   * @param {number} startOffset
   * @param {'audio' | null} type Null for picture and sound.
   */
  #empty(startOffset, type) {
    this.#hls.trigger(this.#Hls.Events.BUFFER_FLUSHING, { startOffset, endOffset: Infinity, type });
  }
}
