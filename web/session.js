// One viewer's session, with no knowledge of any media player: segments, the playlist, preferences and
// acknowledgements. It waits for the next segment with a `wait`, and reads the playlist only afterwards,
// because a held playlist request cannot tell a frozen site from a late encoder.

import { Adaptation, busyMsOf, isStreamed } from "./adaptation.js";
import { Cdn } from "./cdn.js";
import { HedgedReader } from "./hedging.js";
import { Licences } from "./licences.js";
import { readStream, versionShownBy } from "./metadata.js";
import {
  MediaPlaylist,
  asSubtitles,
  alternativesIn,
  defaultsIn,
  firstPlayable,
  ladderOf,
  reaches,
  topRenditionOf,
  urlsIn,
} from "./playlist.js";
import {
  Refusal,
  RetryBudget,
  Routes,
  attempt,
  concatenate,
  jsonOf,
  problemOf,
  sleep,
  textOf,
} from "./routes.js";
import { SEGMENT_MS, Timeouts } from "./timeouts.js";

/**
 * @typedef {import('./routes.js').Answer} Answer
 * @typedef {import('./routes.js').Download} Download
 * @typedef {{body: Answer['body'], track: number, beganAt: number, endedAt: number}} Held
 * @typedef {{language: string, stats: string, sponsor: string | null, picture?: string}} Choices
 * @typedef {Choices & {version: number}} Preferences
 * @typedef {{session: string, next_segment: number, urls: string[], sites?: string[], preferences: Preferences,
 *   standby_after_ms?: number, cdn?: true, replay?: true}} Joined
 * @typedef {Joined & {receipts?: [number, string][], confirmed?: number[], sender?: string, attempt?: number}} Saved
 * @typedef {{segment: number, team?: 'home' | 'away'}} Goal
 * @typedef {{first: number, newest: number, segment_ms: number, rewind_s?: number, ended: boolean,
 *   goals: Goal[]}} Timeline
 * @typedef {{url: string, site: string | null, node: string | null}} Server
 */

const POLL_MS = 500;
const MAX_PAUSE_MS = 1000;
const WRITE_WAIT_MS = 1500;
const JOIN_SILENCE_MS = 10000;
const NAMED_EDGE_SILENCE_MS = 1000;
const RECEIPTS_A_REQUEST = 8;
const RECEIPTS_A_POST = 256;
/** A slow machine may hold the next segment back. Those after it are still listed. */
const MAX_PLAYLIST_AGE_MS = 20000;
/** Longer than a receipt takes to ride on one segment request and be confirmed in its answer. */
const POST_RECEIPTS_AFTER_MS = 5000;
/** Time to try every URL with the last receipts, if the page stays open. */
const LEAVE_MS = 15000;
/** An edge may still serve the old preferences for this long after a change. */
const CHANGE_MS = 4000;
/** A player that has stalled is at the end of the segment before the one that it is waiting for. */
const SEGMENTS_IN_USE = 2;
/** How far a viewer who has gone back is fetched ahead of the picture. It outlasts a failover. */
const REWOUND_SEGMENTS_AHEAD = 5;
/** A smaller segment costs an edge less in one write than in one for each part. */
const MIN_STREAMED_BYTES = 64 * 1024;

/** @param {number} track */
const pathOf = (track) => (track === 0 ? "" : `/tracks/${track}`);

const newSender = () => crypto.getRandomValues(new Uint32Array(2)).join("-");

/** @param {Answer} answer */
function insist(answer) {
  if (answer.status >= 300) throw new Refusal(answer);
  return answer;
}

/**
 * Joins a match. If there is no room, it tries the edges that the refusal names. Then, or if there was no
 * answer, it waits and starts again.
 * @param {object} options
 * @param {string} options.edge The nearest edge's URL.
 * @param {string} options.match
 * @param {string} options.token The member's JWT.
 * @param {Choices} options.choices
 * @param {AbortSignal} [options.signal]
 * @param {(seconds: number, full: boolean) => void} [options.onWait] `full`: no site has room.
 */
export async function join({ edge, match, token, choices, signal, onWait }) {
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
  const init = { method: "POST", headers, body: JSON.stringify(choices), signal };
  const path = `/v1/matches/${encodeURIComponent(match)}/sessions`;
  /** @type {(at: string, silenceMs: number) => Promise<Answer | null>} */
  const post = (at, silenceMs) => attempt(at.replace(/\/$/, "") + path, init, 0, silenceMs).catch(() => null);
  const budget = new RetryBudget();
  budget.spend("essential", edge);
  for (;;) {
    const answer = await post(edge, JOIN_SILENCE_MS);
    if (answer && answer.status < 500 && answer.status !== 429) return new Session(jsonOf(insist(answer)));
    for (const named of (answer && problemOf(answer)?.edges) ?? []) {
      const other = await post(named, NAMED_EDGE_SILENCE_MS);
      if (other?.status === 201) return new Session(jsonOf(other));
    }
    signal?.throwIfAborted();
    // An edge that has answered has said where to ask, and when.
    const dialS = answer ? 0 : budget.waitMs("essential", edge) / 1000;
    const seconds = Math.max(Number(answer?.headers.get("Retry-After")) || 1 + 4 * Math.random(), dialS);
    onWait?.(seconds, answer?.headers.get("Touchline-Load") === "full");
    await sleep(seconds * 1000, signal);
    if (!answer) await budget.take("essential", () => edge, signal ?? new AbortController().signal);
  }
}

/** @param {Answer} answer A playlist. */
const tracksIn = ({ headers }) => headers.get("Touchline-Tracks") ?? "";

/** Old video does not go on from what has been listed: it has a gap there, or has left the match's window. */
export class Gap extends Error {
  /**
   * @param {number} last The segment before it, or -1 if none is listed.
   * @param {number} next Where to seek once that has played.
   */
  constructor(last, next) {
    super(`The video goes on at segment ${next}.`);
    this.last = last;
    this.next = next;
  }
}

/** The match has gained a commentary or subtitles, which a player takes up only by starting again from the master playlist. */
export class NewTrack extends Gap {}

export class Session {
  /** @type {(server: Server) => void} Told which node serves, at first and when it changes. */
  onServer = () => {};
  /** @type {(segment: number) => void} Told once of each acknowledgement that the service has confirmed. */
  onConfirmed = () => {};
  /** @type {(connected: boolean) => void} Told when none of the session's URLs answers, and when one does again. */
  onConnection = () => {};
  /** @type {(load: string | null) => void} Told when the serving machine becomes "slow" or "full", or on time (null). */
  onLoad = () => {};
  /**
   * Dispatches "playlist" when that of track 0 has been read, "preferences" when a change is confirmed, and "lifted"
   * when the match comes again while slates are still to be played.
   */
  events = new EventTarget();
  /** @type {number | undefined} The segment on the screen, which a player sets. Later ones stay listed. */
  playing;
  /** A player gives it an estimator. */
  adaptation = new Adaptation();
  /** @type {import('./cmcd.js').PlaybackReport | undefined} A player sets it. It rides on requests for live video. */
  report;

  #routes;
  #timeouts = new Timeouts();
  #reader;
  #left = new AbortController();
  #licences = new Licences(async (id) =>
    textOf(insist(await this.#write("POST", "/licence", () => ({ kids: [id] })))),
  );
  #newest;
  /** @type {Map<number, MediaPlaylist>} By track. */
  #playlists = new Map();
  /** The segment that the player last asked for. */
  #wanted = Infinity;
  /** @type {number | undefined} Where the viewer has gone back to, until the session has reached the live edge again. */
  #start;
  /** When the last Touchline-Pause ends. */
  #askAt = 0;
  #servedBy = "";
  /** The newest segment that came as a slate. */
  #lastSlate = -1;
  /** @type {string | null} */
  #load = null;
  /** @type {Map<number, Held>} What the waits brought, until the player gets that far. */
  #held = new Map();
  /** The player takes nothing that was fetched ahead of it with older preferences. */
  #leastVersion = 0;
  /** From then on, every segment that begins to arrive has the newest preferences that the service has. */
  #changeShowsAt = 0;
  /** How long the line took over the last live segment. */
  #downloadMs = 0;
  #wantsStream = false;
  /** Which tracks were live when that was last checked, and the commentaries and subtitles that the player knows of. */
  #offered = { tracks: "", alternatives: alternativesIn("") };
  /** @type {Map<number, string>} Unconfirmed receipts, by segment. */
  #receipts;
  /** With the attempt's number, it keeps a change that was held up from replacing a later one. */
  #sender;
  #attempt;
  /** @type {Promise<unknown>} */
  #changes = Promise.resolve();
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #postTimer;
  #cdn;

  /** @param {Saved} joined The answer to a join, which your own back end may have made, or toJSON()'s. */
  constructor(joined) {
    this.id = joined.session;
    this.preferences = joined.preferences;
    this.#routes = new Routes(joined.urls, joined.sites);
    this.#reader = new HedgedReader(
      this.#routes,
      this.#timeouts,
      (connected) => this.onConnection(connected),
      this.#left.signal,
    );
    this.#reader.standby.postpone(joined.standby_after_ms ?? 0);
    this.#cdn = new Cdn(joined.cdn);
    this.#newest = joined.next_segment - 1;
    if (joined.replay) this.#start = joined.next_segment;
    this.#receipts = new Map(joined.receipts);
    /** The segments whose impressions the service has confirmed. */
    this.confirmed = new Set(joined.confirmed);
    this.#sender = joined.sender ?? newSender();
    this.#attempt = joined.attempt ?? 0;
    this.#postReceiptsLater();
  }

  /**
   * What `new Session` needs to resume, after a reload for instance. It holds the viewer's credential.
   * @returns {Saved}
   */
  toJSON() {
    return {
      session: this.id,
      next_segment: this.#start === undefined ? Math.max(this.#newest, 0) : (this.playing ?? this.#start),
      ...(this.#start !== undefined && { replay: true }),
      ...this.#routes.toJSON(),
      preferences: this.preferences,
      ...(this.#cdn.exists && { cdn: true }),
      receipts: [...this.#receipts],
      confirmed: [...this.confirmed],
      sender: this.#sender,
      attempt: this.#attempt,
    };
  }

  /** The match may not be shown in this country: from when a slate arrives, until the last has been played. */
  get blackedOut() {
    return (this.playing ?? 0) <= this.#lastSlate;
  }

  /** The match's newest segment. It is not known while the viewer has gone back. */
  get liveEdge() {
    return this.#start === undefined ? this.#newest : undefined;
  }

  /** The mean length of the listed segments. NaN if there are none. */
  get segmentS() {
    return this.#playlistOf(0).meanS;
  }

  get listedS() {
    return this.#playlistOf(0).listedS;
  }

  /** It could leave the playlist before it had been fetched again. -1 if no segment is that old. */
  get newestTooOldToRefetch() {
    return this.#playlistOf(0).newestTooOldToRefetch;
  }

  /** How long it takes to fetch a segment again, while the next live one has half of the line. */
  get refetchS() {
    return 2 * Math.min(this.#downloadMs / 1000, this.segmentS || 0);
  }

  /**
   * The master playlist, once the match has a segment, since that shows which tracks there are.
   * @param {AbortSignal} signal
   */
  async master(signal) {
    const early = this.#newest >= 0 ? await this.#readMaster(signal) : undefined;
    await this.#awaitNext(signal);
    const { text, tracks } = early ?? (await this.#readMaster(signal));
    this.#offered = { tracks, alternatives: alternativesIn(text) };
    this.adaptation.choose(); // for the segments before that one, which the player fetches first
    return topRenditionOf(text);
  }

  /** The commentary and the subtitles that a player would start with, in the viewer's present language. */
  async defaults() {
    return defaultsIn((await this.#readMaster(this.#left.signal)).text);
  }

  /**
   * The playlist, once it lists a segment that the last one did not, or has ended, or a slow machine has
   * long held that segment back. Like master(), it throws a Gap if there is no such segment to list.
   * @param {AbortSignal} signal
   */
  async nextPlaylist(signal) {
    const least = (await this.#awaitNext(signal)) ? this.#newest + 1 : this.#newest;
    const playlist = this.#playlistOf(0);
    const usable = (/** @type {Answer} */ got) => got.status !== 200 || reaches(textOf(got), least);
    const isFirst = playlist.newest < 0;
    const answer = await this.#readPlaylist(0, least, signal, usable);
    if (this.#start !== undefined && playlist.oldest > this.#newest + 1) throw new Gap(-1, playlist.oldest);
    if (!isFirst && tracksIn(answer) !== this.#offered.tracks) await this.#checkAlternatives(signal);
    // A player that must skip anyway may go on from the oldest that is listed.
    if (playlist.oldest > this.#newest + 1 && !playlist.ended) playlist.keepNewest(SEGMENTS_IN_USE + 1);
    // A player begins a playlist that has ended at its start, which a resumed session has played.
    if (isFirst && playlist.ended) playlist.keepNewest(playlist.newest - this.#newest + SEGMENTS_IN_USE);
    this.#newest = playlist.newest;
    if (answer.url.startsWith(this.#routes.current)) this.#noteServer(answer.headers);
    this.#dropHeldBefore(playlist.oldest);
    this.events.dispatchEvent(new Event("playlist"));
    return String(playlist);
  }

  /**
   * A commentary's playlist, once it can list more than it last did. It follows that of track 0.
   * @param {number} track
   * @param {AbortSignal} signal
   */
  async nextPlaylistOf(track, signal) {
    const [video, playlist] = [this.#playlistOf(0), this.#playlistOf(track)];
    while (playlist.newest >= video.newest && !video.ended) {
      await new Promise((resolve) => this.events.addEventListener("playlist", resolve, { once: true }));
      signal.throwIfAborted();
    }
    await this.#readPlaylist(track, video.newest, signal);
    return String(playlist);
  }

  /**
   * A file of subtitles, or their playlist, which follows the picture's. Neither ever moves the viewer to another edge.
   * @param {string} path Such as `subtitles/0/17.vtt`.
   * @param {AbortSignal} signal
   */
  async subtitles(path, signal) {
    if (path.endsWith(".vtt")) {
      const question = { path: `/${path}`, waitMs: 1000 * this.segmentS, init: {} }; // it may wait for the next segment
      const answer = await this.#routes.ask(() => question, this.#until(signal), "optional");
      return (answer.status === 200 ? answer.body : new TextEncoder().encode("WEBVTT\n")).buffer;
    }
    const least = Number(path.match(/_HLS_msn=(\d+)/)?.[1] ?? 0);
    while (this.#playlistOf(0).newest < least && !this.#playlistOf(0).ended) {
      await new Promise((resolve) => this.events.addEventListener("playlist", resolve, { once: true }));
      signal.throwIfAborted();
    }
    return asSubtitles(String(this.#playlistOf(0)));
  }

  /**
   * @param {number} number
   * @param {AbortSignal} signal
   * @param {number} track
   */
  async segment(number, signal, track = 0) {
    const name = this.#playlistOf(track).nameOf(number);
    if (track === 0) {
      this.#wanted = number;
      this.#dropHeldBefore(number);
      const held = this.#held.get(number);
      // A copy, since a player may hand the buffer over to a worker.
      if (held && this.#isAsGoodAsNew(held, name)) return held.body.slice();
    }
    const atLiveEdge = track === 0 && number > this.#newest;
    return insist(await this.#awaitSegment(`${pathOf(track)}/${name}`, atLiveEdge, signal)).body;
  }

  /**
   * @param {string} name As the playlist gives it.
   * @param {AbortSignal} signal
   * @param {number} track
   */
  async init(name, signal, track = 0) {
    return insist(await this.#read(`${pathOf(track)}/${name}`, signal)).body;
  }

  /**
   * The answer to a Clear Key licence request, in a match whose keys the cluster makes.
   * @param {Uint8Array} request
   */
  licence(request) {
    return this.#licences.get(JSON.parse(new TextDecoder().decode(request)).kids[0]);
  }

  /**
   * Whether the match has ended, and how. It needs no member's token, which may have expired by then.
   * @returns {Promise<import('./metadata.js').Result>}
   */
  async result() {
    const answer = await this.#read("/result", this.#left.signal);
    return answer.status === 410 ? { ended: true } : jsonOf(insist(answer));
  }

  /**
   * How far the viewer may seek, and where the goals are.
   * @returns {Promise<Timeline>}
   */
  async timeline() {
    return jsonOf(insist(await this.#read("/timeline", this.#left.signal)));
  }

  /**
   * Begins again from that segment. The player must then start from the master playlist.
   * @param {number} segment
   */
  seek(segment) {
    this.#start = segment;
    this.#newest = segment - 1;
    this.#wanted = Infinity;
    this.#lastSlate = -1;
    this.playing = undefined;
    this.#playlists.clear();
    this.#held.clear();
  }

  /**
   * Has each segment that was fetched ahead of the player fetched again, if it shows older preferences.
   * @param {number} version
   */
  requireVersion(version) {
    if (version <= this.#leastVersion) return;
    this.#leastVersion = version;
    this.#changeShowsAt = performance.now() + CHANGE_MS;
  }

  /**
   * Resolves once the change is confirmed. Changes are sent one at a time, so the last one made wins.
   * @param {Choices} choices
   * @returns {Promise<Preferences>}
   */
  setPreferences(choices) {
    const change = this.#changes.then(async () => {
      const numbered = (/** @type {boolean} */ conflict) => {
        // A copy of this session has used the number, and so has outdated every earlier attempt.
        if (conflict) this.#sender = newSender();
        return { ...choices, sender: this.#sender, attempt: ++this.#attempt };
      };
      this.preferences = jsonOf(insist(await this.#write("PUT", "/preferences", numbered)));
      this.#changeShowsAt = performance.now() + CHANGE_MS;
      this.events.dispatchEvent(new Event("preferences"));
      return this.preferences;
    });
    this.#changes = change.catch(() => {});
    return change;
  }

  /**
   * The receipt rides on segment requests, or else is posted, until the service confirms it.
   * @param {number} segment
   * @param {string} receipt
   */
  acknowledge(segment, receipt) {
    if (this.confirmed.has(segment)) return;
    this.#receipts.set(segment, receipt);
    this.#postReceiptsLater();
  }

  /** Posts every unconfirmed receipt now, to two URLs in case one is down. It works while the page is closing. */
  flush() {
    if (this.#receipts.size === 0) return;
    const body = JSON.stringify({ receipts: this.#oldestReceipts(RECEIPTS_A_POST) });
    for (const url of this.#routes.inOrder().slice(0, 2)) {
      fetch(`${url}/acks`, { method: "POST", body, keepalive: true })
        .then(async (response) => this.#confirm((await response.json()).acked ?? []))
        .catch(() => {});
    }
  }

  /** Sends the last receipts and frees the viewer's place. It works while the page is closing. */
  leave() {
    this.#left.abort();
    clearTimeout(this.#postTimer);
    this.flush();
    fetch(this.#routes.current, { method: "DELETE", keepalive: true }).catch(() => {});
    if (this.#receipts.size === 0) return;
    const limit = AbortSignal.timeout(LEAVE_MS);
    sleep(POLL_MS)
      .then(() => this.#postReceipts(limit))
      .catch(() => {});
  }

  /**
   * @param {Held} held
   * @param {string} name The segment's, in the playlist.
   */
  #isAsGoodAsNew({ body, track, beganAt, endedAt }, name) {
    const listed = new URLSearchParams(name.split("?")[1]).get("rendition");
    // One that the player takes at once is as if it had asked for it itself.
    const own = performance.now() - endedAt < POLL_MS ? 0 : (this.preferences?.version ?? 0);
    const current =
      beganAt > this.#changeShowsAt ||
      (versionShownBy(body) ?? Infinity) >= Math.max(own, this.#leastVersion);
    return current && track === Number(listed);
  }

  /** @param {number} track */
  #playlistOf(track) {
    const playlist = this.#playlists.get(track) ?? new MediaPlaylist();
    this.#playlists.set(track, playlist);
    return playlist;
  }

  /**
   * Whether the segment after the newest listed has come. The edge may lower its rendition, as it will in the playlist.
   * @param {AbortSignal} signal
   */
  async #awaitNext(signal) {
    const number = this.#newest + 1;
    if (this.#held.has(number)) return true;
    while (this.#start !== undefined && number > (this.playing ?? this.#start) + REWOUND_SEGMENTS_AHEAD)
      await sleep(POLL_MS, this.#until(signal));
    this.adaptation.choose();
    let segment;
    while (!(segment = await this.#tryLive(number, signal))) {
      if (this.adaptation.ladder.length > 0) continue;
      await this.#readMaster(signal); // that was the match's first segment
      this.adaptation.choose();
    }
    if (segment.status === 200) this.#hold(number, segment);
    else if (segment.status !== 410) insist(segment);
    else if (this.#start !== undefined) await this.#lookPast(number, signal);
    if (segment.status === 200 && this.blackedOut && number > this.#lastSlate)
      this.events.dispatchEvent(new Event("lifted"));
    // Only a segment that was waited for has no age.
    if (segment.status === 200 && !segment.headers.has("Touchline-Age")) this.#start = undefined;
    return segment.status === 200;
  }

  /**
   * Throws a Gap, unless the match ends before that segment.
   * @param {number} gone
   * @param {AbortSignal} signal
   */
  async #lookPast(gone, signal) {
    const rest = insist(await this.#read(`/live.m3u8?movable=1&start=${gone}`, signal));
    const next = firstPlayable(textOf(rest), gone + 1);
    if (next !== undefined) throw new Gap(this.#playlistOf(0).newestPlayable, next);
  }

  /**
   * A live segment, in the rendition that suits the line. Null if it was given up, for a lower one.
   * @param {number} number
   * @param {AbortSignal} signal
   */
  async #tryLive(number, signal) {
    const { adaptation } = this;
    const stream = this.#wantsStream && adaptation.mayStream ? "&stream=1" : "";
    const path = `${pathOf(adaptation.track)}/${number}.m4s?rendition=any${stream}`;
    const segmentMs = this.segmentS * 1000 || SEGMENT_MS;
    const hopeless = new AbortController();
    let judgeAt = 0;
    const judge = (/** @type {Download} */ download) => {
      judgeAt ||= performance.now() + segmentMs / 2;
      if (performance.now() < judgeAt || hopeless.signal.aborted) return;
      judgeAt = performance.now() + segmentMs / 8;
      if (!adaptation.isHopeless(download, segmentMs)) return;
      adaptation.giveUp(download);
      hopeless.abort();
    };
    try {
      const until = AbortSignal.any([signal, hopeless.signal]);
      const segment = await this.#awaitSegment(path, true, until, MAX_PLAYLIST_AGE_MS, judge);
      if (segment.status === 200) adaptation.measure(segment.download, segmentMs);
      return segment;
    } catch (error) {
      if (!hopeless.signal.aborted) throw error;
      return null;
    }
  }

  /**
   * A stream that shows two versions of the preferences is dropped, so the player fetches that segment whole.
   * @param {number} number
   * @param {Answer} segment
   */
  #hold(number, segment) {
    this.#wantsStream = segment.body.length >= MIN_STREAMED_BYTES;
    this.#downloadMs = busyMsOf(segment.download);
    const pieces = isStreamed(segment) ? readStream(segment.body) : [segment.body];
    if (!pieces) return;
    const track = Number(segment.headers.get("Touchline-Track") ?? this.adaptation.track);
    const { beganAt } = segment;
    this.#held.set(number, { body: concatenate(pieces), track, beganAt, endedAt: performance.now() });
  }

  /**
   * @param {number} track
   * @param {number} least The segment that it must reach.
   * @param {AbortSignal} signal
   * @param {(answer: Answer) => boolean} [usable]
   */
  async #readPlaylist(track, least, signal, usable) {
    const playlist = this.#playlistOf(track);
    // A commentary that the viewer turns to must reach back as far as the picture does.
    const oldest = this.#playlistOf(0).oldest;
    const from = Math.max(playlist.newest + 1, oldest);
    const live = from === Infinity ? "" : `&since=${from}`;
    const until = Math.max(least, (this.#start ?? 0) + SEGMENTS_IN_USE - 1); // a player starts that far from the end
    const since = this.#start === undefined ? live : `&start=${Math.min(from, least)}&until=${until}`;
    const rendition = track === 0 ? this.adaptation.track : 0;
    const path = `${pathOf(track || rendition)}/live.m3u8?movable=1&keys=clearkey${this.#cdn.parameter}&_HLS_msn=${Math.max(least, 0)}${since}`;
    const answer = insist(await this.#read(path, signal, usable));
    this.#licences.followHint(textOf(answer), this.#left.signal);
    playlist.merge(
      textOf(answer),
      Math.min(this.playing ?? this.#start ?? Infinity, this.#wanted) - SEGMENTS_IN_USE,
      rendition,
    );
    return answer;
  }

  /**
   * It also has the session's URLs as they are now.
   * @param {AbortSignal} signal
   */
  async #readMaster(signal) {
    // Old video may have tracks that the live encoder lacks.
    const start = this.#start === undefined ? "" : `&start=${this.playing ?? this.#start}`;
    const answer = insist(await this.#read(`/master.m3u8?movable=1${start}`, signal));
    const text = textOf(answer);
    this.#routes.learn(urlsIn(text));
    this.adaptation.ladder = ladderOf(text);
    return { text, tracks: tracksIn(answer) };
  }

  /**
   * Throws if the player lacks one.
   * @param {AbortSignal} signal
   */
  async #checkAlternatives(signal) {
    const { text, tracks } = await this.#readMaster(signal);
    if (alternativesIn(text).some((each) => !this.#offered.alternatives.includes(each)))
      throw new NewTrack(this.#newest, this.#newest + 1);
    this.#offered.tracks = tracks;
  }

  /** @param {AbortSignal} signal */
  #until(signal) {
    return AbortSignal.any([signal, this.#left.signal]);
  }

  /** @param {number} first */
  #dropHeldBefore(first) {
    for (const number of this.#held.keys()) if (number < first) this.#held.delete(number);
  }

  /** @param {number} count */
  #oldestReceipts(count) {
    return [...this.#receipts.values()].slice(0, count);
  }

  /**
   * @param {string} path
   * @param {boolean} atLiveEdge It is not listed yet.
   * @param {AbortSignal} signal
   * @param {number} limitMs After this long, a slow machine's 204 is the result.
   * @param {(download: Download) => void} [onProgress]
   */
  async #awaitSegment(path, atLiveEdge, signal, limitMs = Infinity, onProgress) {
    const pauseMs = atLiveEdge ? this.#askAt - performance.now() : 0;
    if (pauseMs > 0) await sleep(pauseMs, this.#until(signal));
    const firstSentAt = performance.now();
    let polled = false;
    /** @type {import('./hedging.js').Read} */
    const read = {
      isSegment: true,
      onProgress,
      plan: (now) => (atLiveEdge ? this.#timeouts.planLive(now, polled) : this.#timeouts.planNow(now)),
      path: (waitMs) => {
        const receipts = this.#oldestReceipts(RECEIPTS_A_REQUEST).join(",");
        const report = (atLiveEdge && this.report?.parameter(this.adaptation.bitRate)) || "";
        return `${path}${path.includes("?") ? "&" : "?"}wait=${waitMs}${this.#cdn.parameter}${report}${receipts && `&ack=${receipts}`}`;
      },
    };
    for (; ; polled = true) {
      const answer = await this.#reader.read(read, this.#until(signal));
      this.report?.answered(answer.url);
      this.#confirm(answer.headers.get("Touchline-Acked")?.split(",").map(Number) ?? []);
      this.#lastSlate = Math.max(this.#lastSlate, Number(answer.headers.get("Touchline-Blackout") ?? -1));
      const load = answer.headers.get("Touchline-Load");
      if (load !== this.#load) this.onLoad((this.#load = load));
      if (answer.status === 204 && !(load && performance.now() - firstSentAt > limitMs)) continue;
      if (atLiveEdge && answer.status === 200) {
        const ageMs = Number(answer.headers.get("Touchline-Age") ?? Infinity);
        this.#timeouts.delivered(isStreamed(answer) ? performance.now() : answer.beganAt, {
          firstSentAt,
          polled: polled || isStreamed(answer),
          failedOver: answer.failedOver,
          ageMs,
        });
        this.#reader.segmentDelivered();
        this.#askAt = answer.beganAt + Math.min(Number(answer.headers.get("Touchline-Pause")), MAX_PAUSE_MS);
      }
      const whole = await this.#cdn.complete(answer, this.#until(signal), onProgress);
      if (whole) return whole;
      atLiveEdge = false;
    }
  }

  /**
   * @param {string} path
   * @param {AbortSignal} signal
   * @param {(answer: Answer) => boolean} [usable]
   */
  #read(path, signal, usable) {
    const plan = (/** @type {number} */ now) => this.#timeouts.planNow(now);
    return this.#reader.read({ plan, path: () => path, usable }, this.#until(signal));
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {(conflict: boolean) => object} value Called afresh for each attempt, and told if the last got 409.
   * @param {AbortSignal} signal
   * @param {import('./routes.js').Need} need
   */
  #write(method, path, value, signal = this.#left.signal, need = "essential") {
    const headers = { "Content-Type": "application/json" };
    const question = (/** @type {boolean} */ conflict) => ({
      path,
      init: { method, headers, body: JSON.stringify(value(conflict)) },
      waitMs: WRITE_WAIT_MS,
    });
    return this.#routes.ask(question, signal, need);
  }

  /** Times the oldest receipt, and posts them all if it is still unconfirmed then. */
  #postReceiptsLater() {
    const [oldest] = this.#receipts.keys();
    if (oldest === undefined || this.#postTimer !== undefined || this.#left.signal.aborted) return;
    // The session has been ended, so these receipts can never count.
    const refused = (/** @type {unknown} */ error) =>
      error instanceof Refusal && error.byService && this.#receipts.clear();
    this.#postTimer = setTimeout(async () => {
      if (this.#receipts.has(oldest)) await this.#postReceipts(this.#left.signal).catch(refused);
      this.#postTimer = undefined;
      this.#postReceiptsLater();
    }, POST_RECEIPTS_AFTER_MS);
  }

  /** @param {AbortSignal} signal */
  async #postReceipts(signal) {
    const oldest = () => ({ receipts: this.#oldestReceipts(RECEIPTS_A_POST) });
    // While video is asked for, receipts ride on those requests too.
    const need = this.#reader.hasRead && !this.#left.signal.aborted ? "optional" : "essential";
    while (this.#receipts.size > 0) {
      const { acked } = jsonOf(insist(await this.#write("POST", "/acks", oldest, signal, need)));
      this.#confirm(acked);
      if (this.#receipts.size > 0) await sleep(POLL_MS, signal);
      if (this.#receipts.size > 0 && acked.length === 0)
        await this.#routes.budget.take(need, () => "", signal);
    }
  }

  /** @param {number[]} segments */
  #confirm(segments) {
    for (const segment of segments) {
      if (!this.#receipts.delete(segment)) continue;
      this.confirmed.add(segment);
      this.onConfirmed(segment);
    }
  }

  /** @param {Headers} headers */
  #noteServer(headers) {
    const url = new URL(this.#routes.current).origin;
    if (url === this.#servedBy) return;
    // The URLs that it had may be out of service by now.
    if (this.#servedBy) this.#readMaster(this.#left.signal).catch(() => {});
    this.#servedBy = url;
    this.onServer({ url, site: headers.get("Touchline-Site"), node: headers.get("Touchline-Node") });
  }
}
