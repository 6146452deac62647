// Plays a Touchline session through your own hls.js.
//
//   import { join, play } from 'touchline-player';
//   const session = await join({ edge, match, token, choices });
//   const player = play({ Hls, video, session, onSegment: ({ overlay }) => draw(overlay) });
//
// hls.js skips a segment after errors and forgets redirects, so it is never shown either: it sees
// playlists at one address that never fails, and the session behind its loader moves between sites.

import { estimatorOf } from "./adaptation.js";
import { BufferedSegments } from "./buffered.js";
import { PlaybackReport } from "./cmcd.js";
import { changeCommentary, nearestTrack, soundControllerFor } from "./commentary.js";
import { licensing } from "./licences.js";
import { hasEnded } from "./playlist.js";
import { Refusal, sleep } from "./routes.js";
import { Gap, NewTrack } from "./session.js";
import { Subtitles } from "./subtitles.js";

export { Session, join } from "./session.js";

/**
 * @typedef {import('./metadata.js').Metadata} Metadata
 * @typedef {import('./metadata.js').Overlay} Overlay
 * @typedef {import('./session.js').Choices} Choices
 * @typedef {import('hls.js').LoaderContext} LoaderContext
 * @typedef {import('hls.js').LoaderCallbacks<LoaderContext>} LoaderCallbacks
 */

/** Never fetched. It keeps the session's URL, which is a credential, out of hls.js's logs and errors. */
const BASE = "https://touchline.invalid/";
/** Leaves at least one segment in the buffer, which outlasts a failover. */
const SEGMENTS_BEHIND = 2;
/** A viewer with more than this between its picture and the newest segment has paused or stalled. */
const MOST_SEGMENTS_BEHIND = SEGMENTS_BEHIND + 2;
/** Hardly noticed, and it makes up ten seconds in a hundred. */
const CATCH_UP_RATE = 1.1;
/** The states of hls.js from asking for a segment until that is in the buffer. */
const IN_FLIGHT = ["FRAG_LOADING", "PARSING", "PARSED"];
const POLL_MS = 20;
/** A browser may stall with this much in its buffer. */
const UNPLAYED_S = 0.5;
/** Of a segment, given up so that the next cannot begin between two looks. */
const LAST_FRAMES_S = 0.1;
/** A short buffer may hold up the next live segment for this many refetches, which leaves that a ninth of the line. */
const REFETCHES_FIRST = 4;

/** @satisfies {Partial<import('hls.js').HlsConfig>} */
const SETTINGS = {
  lowLatencyMode: true, // reloads the playlist at once
  initialLiveManifestSize: SEGMENTS_BEHIND, // a join at kickoff starts as far behind as any other
  maxBufferLength: 300, // keeps fetching through a pause, before the segments leave the playlist
  maxMaxBufferLength: 300,
  backBufferLength: 60,
  // In seconds of downloading. The defaults suit segments three times as long.
  abrEwmaFastLive: 1,
  abrEwmaSlowLive: 3,
};

/**
 * Resolves once no such segment is on its way into the buffer.
 * @param {import('hls.js').default} hls
 * @param {(segment: import('hls.js').Fragment) => boolean} matters
 * @param {AbortSignal} signal
 */
async function afterInFlight(hls, matters, signal) {
  const inFlight = () =>
    Object.values(hls.inFlightFragments).some(
      ({ frag, state }) => frag && IN_FLIGHT.includes(state) && matters(frag),
    );
  while (inFlight()) await sleep(POLL_MS, signal);
}

/**
 * The session learns of a new segment by downloading it. On a line with little room that would starve a player who
 * has older ones to fetch first, so this resolves once the buffer is as full as usual or has all that is listed.
 * @param {import('hls.js').default} hls
 * @param {import('./session.js').Session} session
 * @param {AbortSignal} signal
 */
async function afterBacklog(hls, session, signal) {
  const isShort = () => {
    const { len = Infinity, end = 0 } = hls.mainForwardBufferInfo ?? {};
    const unfetchedS = (hls.latestLevelDetails?.edge ?? 0) - end;
    return len < (SEGMENTS_BEHIND + 1) * session.segmentS && unfetchedS > SEGMENTS_BEHIND * session.segmentS;
  };
  const limit = performance.now() + REFETCHES_FIRST * session.refetchS * 1000;
  while (hls.hasEnoughToStart && isShort() && performance.now() < limit) await sleep(POLL_MS, signal);
}

/**
 * Resolves once the viewer has played what lies before the gap. A browser may stall before a last segment that is
 * short, and hls.js loads nothing from a playlist that is.
 * @param {Gap} gap
 * @param {HTMLMediaElement} video
 * @param {import('hls.js').default} hls
 * @param {import('./session.js').Session} session
 * @param {AbortSignal} signal
 */
async function atGap({ last }, video, hls, session, signal) {
  const hasStalledAtEnd = () =>
    video.readyState < video.HAVE_FUTURE_DATA &&
    (hls.latestLevelDetails?.edge ?? Infinity) - video.currentTime <= UNPLAYED_S;
  const listsTooFew = () =>
    (hls.latestLevelDetails?.fragments.length ?? Infinity) < hls.config.initialLiveManifestSize;
  const hasMore = () =>
    ((session.playing ?? -1) < last && !hasStalledAtEnd() && !listsTooFew()) ||
    (hls.mainForwardBufferInfo?.len ?? 0) > UNPLAYED_S;
  while (last >= 0 && hasMore()) await sleep(POLL_MS, signal);
}

/**
 * @param {import('hls.js').default} hls
 * @param {import('./session.js').Session} session
 * @param {string} path Under BASE.
 * @param {AbortSignal} signal
 */
async function read(hls, session, path, signal) {
  const [, digits = 0, name] = path.match(/^(?:tracks\/(\d+)\/)?(.*)/) ?? [];
  const track = Number(digits);
  if (name.startsWith("master.m3u8")) return session.master(signal);
  if (name.startsWith("subtitles/")) return session.subtitles(name, signal);
  if (name.startsWith("live.m3u8")) {
    if (!track) await afterBacklog(hls, session, signal);
    const playlist = await (track ? session.nextPlaylistOf(track, signal) : session.nextPlaylist(signal));
    // Told that a segment in flight is the last, hls.js would take it for empty, and the video would never end.
    if (hasEnded(playlist))
      await afterInFlight(hls, ({ type }) => type === (track ? "audio" : "main"), signal);
    return playlist;
  }
  if (name.startsWith("init.mp4")) return (await session.init(name, signal, track)).buffer;
  const number = parseInt(name);
  const bytes = await session.segment(number, signal, track);
  // Browsers play sound on for seconds past the last picture, so it must not get ahead. At the start it is the
  // picture that waits for the sound.
  if (track && hls.hasEnoughToStart)
    await afterInFlight(hls, ({ type, sn }) => type === "main" && Number(sn) <= number, signal);
  return bytes.buffer;
}

/**
 * A class for hls.js's `loader` setting.
 * @param {(path: string, signal: AbortSignal) => ReturnType<typeof read>} get
 * @param {(refusal: Refusal) => void} onRefusal hls.js keeps only its status.
 */
function loaderFor(get, onRefusal) {
  return class {
    /** @type {LoaderContext | null} */
    context = null;
    /** @type {import('hls.js').LoaderStats} */
    stats = {
      ...{ aborted: false, loaded: 0, total: 0, retry: 0, chunkCount: 0, bwEstimate: 0 },
      loading: { start: 0, first: 0, end: 0 },
      parsing: { start: 0, end: 0 },
      buffering: { start: 0, first: 0, end: 0 },
    };
    #stop = new AbortController();
    /** @type {LoaderCallbacks | null} Null once nothing is pending. */
    #callbacks = null;

    /**
     * @param {LoaderContext} context
     * @param {unknown} _limits The session has its own.
     * @param {LoaderCallbacks} callbacks
     */
    load(context, _limits, callbacks) {
      const { stats } = this;
      this.context = context;
      this.#callbacks = callbacks;
      stats.loading.start = performance.now();
      get(context.url.slice(BASE.length), this.#stop.signal).then(
        (data) => {
          stats.loading.first = stats.loading.end = performance.now();
          stats.loaded = stats.total = typeof data === "string" ? data.length : data.byteLength;
          this.#callbacks?.onProgress?.(stats, context, data, null);
          this.#settle()?.onSuccess({ url: context.url, data, code: 200 }, stats, context, null);
        },
        (error) => {
          if (error instanceof Refusal) onRefusal(error);
          const code = error instanceof Refusal ? error.status : 0;
          this.#settle()?.onError({ code, text: error.message }, context, null, stats);
        },
      );
    }

    abort() {
      const callbacks = this.#settle();
      this.#stop.abort();
      if (callbacks && this.context) {
        this.stats.aborted = true;
        callbacks.onAbort?.(this.stats, this.context, null);
      }
    }

    destroy() {
      this.#settle();
      this.#stop.abort();
    }

    #settle() {
      const callbacks = this.#callbacks;
      this.#callbacks = null;
      return callbacks;
    }
  };
}

/**
 * Plays faster after a stall, while more video is in hand than usual. hls.js does so only within one target
 * duration of its place, and cannot tell a stall from a pause.
 * @param {HTMLMediaElement} video
 * @param {import('hls.js').default} hls
 * @param {import('./session.js').Session} session
 * @param {AbortSignal} signal
 */
function catchUpAfterStalls(video, hls, session, signal) {
  let stalled = false;
  video.addEventListener("waiting", () => (stalled ||= !video.seeking && session.liveEdge !== undefined), {
    signal,
  });
  for (const event of ["pause", "seeking", "emptied"])
    video.addEventListener(event, () => (stalled = false), { signal });
  const setRate = () => {
    const playlist = hls.latestLevelDetails;
    const usualS = (SEGMENTS_BEHIND + 1) * (playlist?.averagetargetduration ?? Infinity);
    const behind =
      stalled && !signal.aborted && playlist?.live && (hls.mainForwardBufferInfo?.len ?? 0) > usualS;
    // Any other rate is the app's own.
    if ([1, CATCH_UP_RATE].includes(video.playbackRate)) video.playbackRate = behind ? CATCH_UP_RATE : 1;
  };
  video.addEventListener("timeupdate", setRate, { signal });
  signal.addEventListener("abort", setRate);
}

/**
 * WebKit starts to decode whatever is buffered within 2 s of time 0. With GStreamer, a seek at that moment hangs the
 * whole page (WebKit bug 272975). So it plays a playlist that short from its start, which needs no seek.
 * @param {import('hls.js').default} hls
 * @param {import('./session.js').Session} session
 */
function avoidEarlySeek(hls, session) {
  const usesGstreamer = navigator.vendor.startsWith("Apple") && navigator.platform.startsWith("Linux");
  const soundFromS = session.listedS - (SEGMENTS_BEHIND + 1) * session.segmentS;
  if (usesGstreamer && soundFromS < 3 && hls.config.startPosition < 0) hls.startLoad(0);
}

/**
 * Says whether the picture can be seen, and runs `onChange` when that may have changed.
 * @param {HTMLMediaElement} video
 * @param {() => void} onChange
 * @param {AbortSignal} signal
 */
function watchVisibility(video, onChange, signal) {
  let inView = false;
  const observer = new IntersectionObserver((entries) => {
    inView = entries.at(-1)?.isIntersecting ?? inView;
    onChange();
  });
  observer.observe(video);
  signal.addEventListener("abort", () => observer.disconnect());
  document.addEventListener("visibilitychange", onChange, { signal });
  video.addEventListener("enterpictureinpicture", onChange, { signal });
  return () =>
    document.pictureInPictureElement === video ||
    (inView && !document.hidden && getComputedStyle(video).visibility === "visible");
}

/**
 * Each segment is acknowledged when its picture is first on the screen: not while it is only buffered, or
 * plays in a hidden tab or out of view.
 * @param {object} options
 * @param {typeof import('hls.js').default} options.Hls
 * @param {HTMLMediaElement} options.video
 * @param {import('./session.js').Session} options.session
 * @param {(metadata: Metadata) => void} [options.onSegment] Runs as each segment starts to play.
 * @param {(error: Error) => void} [options.onError] Runs if playback cannot go on.
 * @param {number} [options.maxHeight] No taller rendition is played, unless there is no other.
 * @param {Partial<import('hls.js').HlsConfig>} [options.config] More settings for hls.js.
 */
export function play({ Hls, video, session, onSegment, onError, maxHeight = Infinity, config }) {
  const { abrController, estimator } = estimatorOf(Hls);
  Object.assign(session.adaptation, { estimator, maxHeight });
  /** @type {Refusal | undefined} */
  let refusal;
  /** @type {import('hls.js').default} */
  const hls = new Hls({
    ...SETTINGS,
    audioStreamController: soundControllerFor(Hls),
    ...config,
    abrController,
    ...licensing(session, config),
    loader: loaderFor(
      (path, signal) =>
        read(hls, session, path, signal).catch(async (error) => {
          if (error instanceof Gap) {
            await atGap(error, video, hls, session, signal);
            await seek(error.next, true); // which ends this load
            if (error instanceof NewTrack) language = undefined; // it may be in the viewer's
          }
          throw error;
        }),
      (refused) => (refusal = refused),
    ),
  });
  const buffered = new BufferedSegments(Hls, hls, video, session);
  const stopped = new AbortController();
  const acknowledgeIfVisible = () => {
    if (session.playing === undefined || !isVisible()) return;
    const receipt = buffered.takeReceipt(session.playing);
    if (!receipt) return;
    session.acknowledge(session.playing, receipt);
    if (hls.latestLevelDetails?.live === false) session.flush(); // no segment request is left to carry it
  };
  const isVisible = watchVisibility(video, acknowledgeIfVisible, stopped.signal);
  catchUpAfterStalls(video, hls, session, stopped.signal);
  session.report = new PlaybackReport(video, () => hls.mainForwardBufferInfo?.len ?? 0, stopped.signal);

  let hasPlayed = false;
  /** Since the last seek. */
  let started = false;
  /** @type {string | undefined} Of the commentary, if that is known. */
  let language = buffered.preferences?.language;
  const subtitles = new Subtitles(Hls, hls);
  const followLanguage = async (/** @type {string} */ wanted) => {
    const lacksIt = [hls.audioTracks, hls.subtitleTracks].some(
      (tracks) => tracks.length > 0 && !nearestTrack(tracks, wanted),
    );
    if (nearestTrack(hls.audioTracks, wanted)) changeCommentary(hls, buffered, wanted);
    subtitles.follow(wanted);
    const defaults = lacksIt && (await session.defaults().catch(() => null)); // playing says why
    if (!defaults || language !== wanted || !started) return;
    changeCommentary(hls, buffered, wanted, defaults.commentary);
    subtitles.follow(wanted, defaults.subtitles);
  };
  const followPreferences = () => {
    // Until the first picture there is no playhead to load from, and the master may be of either language.
    const wanted = started ? buffered.preferences?.language : undefined;
    if (wanted && wanted !== language) followLanguage(wanted);
    language = wanted;
    if (!started) return;
    buffered.replaceStale();
    skipWithdrawnSponsor();
    if (stranded === undefined) replaceStranded().catch(() => {}); // playing says why
  };
  /** A viewer who has gone back on purpose sees the sponsors of that time. */
  const skipWithdrawnSponsor = () => {
    const { playing, liveEdge } = session;
    if (video.paused || playing === undefined || liveEdge === undefined) return;
    const first = buffered.firstAfterWithdrawal(playing);
    if (first && first.number > playing + MOST_SEGMENTS_BEHIND)
      video.currentTime = first.startS + LAST_FRAMES_S;
  };
  /** @type {number | undefined} The next segment, while it is about to be fetched again as old video, or skipped. */
  let stranded;
  const replaceStranded = async () => {
    const next = (session.playing ?? NaN) + 1;
    const startS = buffered.startIfStranded(next);
    if (startS === undefined) return;
    stranded = next;
    try {
      const { newest, segment_ms, rewind_s = 0 } = await session.timeline();
      // The archive must have the video for as long as the buffer could.
      const isArchived = ((newest - next) * segment_ms) / 1000 + SETTINGS.maxBufferLength <= rewind_s;
      // Otherwise the viewer's place is given up only so that no old sponsor is billed.
      const oldSponsor = buffered.metadataOf(next)?.viewer.preferences?.sponsor;
      if (!isArchived && oldSponsor === buffered.preferences?.sponsor) return;
      const isNext = () => started && session.playing === next - 1;
      while (isNext() && video.currentTime < startS - LAST_FRAMES_S) await sleep(POLL_MS, stopped.signal);
      if (isNext()) restartAt(isArchived ? next : Math.max(newest + 1 - SEGMENTS_BEHIND, next));
    } finally {
      stranded = undefined;
    }
  };
  session.events.addEventListener("preferences", followPreferences, { signal: stopped.signal });
  video.addEventListener("play", () => started && followPreferences(), { signal: stopped.signal });

  let leavingSlates = false;
  /** A viewer at the live edge just plays its last slates out. */
  const leaveSlates = async () => {
    const { playing = Infinity, liveEdge = 0 } = session;
    if (leavingSlates || !started || (!video.paused && liveEdge - playing <= MOST_SEGMENTS_BEHIND)) return;
    leavingSlates = true;
    try {
      await seek((await session.timeline()).rewind_s ? playing : Infinity);
    } finally {
      leavingSlates = false;
    }
  };
  session.events.addEventListener("lifted", () => leaveSlates().catch(() => {}), { signal: stopped.signal });

  // hls.js counts in target durations, which leave room for a long segment. It picks its start as it gets the first
  // playlist, so this must come before.
  const setLatency = () => {
    if (session.segmentS && !config?.liveSyncDuration && !config?.liveSyncDurationCount) {
      hls.targetLatency = SEGMENTS_BEHIND * session.segmentS;
    }
    avoidEarlySeek(hls, session);
  };
  session.events.addEventListener("playlist", setLatency, { once: true, signal: stopped.signal });
  hls.on(Hls.Events.FRAG_CHANGED, (_, { frag }) => {
    started = hasPlayed = true;
    session.playing = Number(frag.sn);
    const metadata = buffered.metadataOf(session.playing);
    acknowledgeIfVisible();
    followPreferences();
    if (metadata) onSegment?.(metadata);
  });
  hls.on(Hls.Events.ERROR, (_, { fatal, error, response }) => {
    if (fatal) onError?.(refusal && refusal.status === response?.code ? refusal : error);
  });

  hls.loadSource(`${BASE}master.m3u8`);
  hls.attachMedia(video);
  // Chromium pauses muted video that only its `autoplay` has started whenever it is out of view.
  if (video.autoplay) video.play().catch(() => {});
  let seeks = 0;
  /**
   * @param {number} segment
   * @param {boolean} pastGap No earlier segment will do.
   */
  async function seek(segment, pastGap = false) {
    const own = ++seeks;
    const { first, newest } = await session.timeline();
    if (own !== seeks || stopped.signal.aborted) return;
    restartAt(Math.max(pastGap ? segment : Math.min(segment, newest + 1 - SEGMENTS_BEHIND), first));
  }
  let starts = 0;
  /** @param {number} segment */
  function restartAt(segment) {
    const paused = video.paused && !video.ended;
    const commentary = hls.audioTracks[hls.audioTrack];
    if (commentary) hls.setAudioOption(commentary); // hls.js keeps only a choice that is made this way
    subtitles.keep();
    const { playbackRate } = video; // a new source resets it
    video.addEventListener("loadstart", () => (video.playbackRate = playbackRate), { once: true });
    hls.stopLoad();
    started = false;
    session.seek(segment);
    hls.loadSource(`${BASE}master.m3u8?${++starts}`); // with another URL it empties its buffers
    if (paused && hasPlayed) video.pause();
    else video.play().catch(() => {});
  }
  return {
    hls,
    subtitles,
    /**
     * Goes to that segment, or the nearest that the viewer may have. A paused viewer stays paused.
     * @param {number} segment Without it, to the live edge.
     */
    seek: (segment = Infinity) => seek(segment),
    /** Stops playing and leaves the match. */
    stop() {
      stopped.abort();
      hls.destroy();
      session.leave();
    },
  };
}
