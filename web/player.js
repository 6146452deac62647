// Plays a Touchline session through your own hls.js.
//
//   import { join, play } from './player.js';
//   const session = await join({ edge, match, token, choices });
//   const player = play({ Hls, video, session, onSegment: ({ overlay }) => draw(overlay) });
//
// hls.js skips a segment after errors and forgets redirects, so it is never shown either: it sees one
// playlist at one address that never fails, and the session behind its loader moves between sites.

import { readMetadata } from "./metadata.js";
import { Refusal } from "./routes.js";

export { Session, join } from "./session.js";

/**
 * @typedef {import('./metadata.js').Metadata} Metadata
 * @typedef {import('hls.js').LoaderContext} LoaderContext
 * @typedef {import('hls.js').LoaderCallbacks<LoaderContext>} LoaderCallbacks
 */

/** Never fetched. It keeps the session's URL, which is a credential, out of hls.js's logs and errors. */
const BASE = "https://touchline.invalid/";
/** More than hls.js keeps buffered, ahead and behind. */
const SEGMENTS_REMEMBERED = 200;
/** Leaves at least one segment in the buffer, which outlasts a failover. */
const SEGMENTS_BEHIND = 2;
/** Hardly noticed, and it makes up ten seconds in a hundred. */
const CATCH_UP_RATE = 1.1;

/** @satisfies {Partial<import('hls.js').HlsConfig>} */
const SETTINGS = {
  lowLatencyMode: true, // reloads the playlist at once
  initialLiveManifestSize: SEGMENTS_BEHIND, // a join at kickoff starts as far behind as any other
  maxBufferLength: 300, // keeps fetching through a pause, before the segments leave the playlist
  maxMaxBufferLength: 300,
  backBufferLength: 60,
};

/**
 * @param {import('./session.js').Session} session
 * @param {string} name
 * @param {AbortSignal} signal
 */
async function read(session, name, signal) {
  if (name.startsWith("live.m3u8")) return session.nextPlaylist(signal);
  const bytes = name.startsWith("init.mp4")
    ? session.init(name, signal)
    : session.segment(parseInt(name), signal);
  return (await bytes).buffer;
}

/**
 * A class for hls.js's `loader` setting.
 * @param {import('./session.js').Session} session
 * @param {(refusal: Refusal) => void} onRefusal hls.js keeps only its status.
 */
function loaderFor(session, onRefusal) {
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
      read(session, context.url.slice(BASE.length), this.#stop.signal).then(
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
 * @param {AbortSignal} signal
 */
function catchUpAfterStalls(video, hls, signal) {
  let stalled = false;
  video.addEventListener("waiting", () => (stalled ||= !video.seeking), { signal });
  video.addEventListener("pause", () => (stalled = false), { signal });
  video.addEventListener("seeking", () => (stalled = false), { signal });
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
 * Each segment is acknowledged when its picture is first on the screen: not while it is only buffered, or
 * plays in a hidden tab.
 * @param {object} options
 * @param {typeof import('hls.js').default} options.Hls
 * @param {HTMLMediaElement} options.video
 * @param {import('./session.js').Session} options.session
 * @param {(metadata: Metadata) => void} [options.onSegment] Runs as each segment starts to play.
 * @param {(error: Error) => void} [options.onError] Runs if playback cannot go on.
 * @param {Partial<import('hls.js').HlsConfig>} [options.config] More settings for hls.js.
 */
export function play({ Hls, video, session, onSegment, onError, config }) {
  /** @type {Refusal | undefined} */
  let refusal;
  const hls = new Hls({
    ...SETTINGS,
    ...config,
    loader: loaderFor(session, (refused) => (refusal = refused)),
  });
  /** @type {Map<number, Metadata>} */
  const parsed = new Map();
  let playing = -1;

  const acknowledgeIfVisible = () => {
    const metadata = parsed.get(playing);
    if (!metadata?.viewer.receipt || document.hidden) return;
    session.acknowledge(playing, metadata.viewer.receipt);
    parsed.set(playing, { ...metadata, viewer: { ...metadata.viewer, receipt: undefined } });
    if (hls.latestLevelDetails?.live === false) session.flush(); // no segment request is left to carry it
  };
  const stopped = new AbortController();
  document.addEventListener("visibilitychange", acknowledgeIfVisible, { signal: stopped.signal });
  catchUpAfterStalls(video, hls, stopped.signal);

  // hls.js counts in target durations, which leave room for a long segment.
  hls.on(Hls.Events.MANIFEST_LOADED, (_, { levels }) => {
    const segmentS = levels[0].details?.averagetargetduration;
    if (segmentS && !config?.liveSyncDuration && !config?.liveSyncDurationCount) {
      hls.targetLatency = SEGMENTS_BEHIND * segmentS;
    }
  });
  hls.on(Hls.Events.FRAG_PARSING_METADATA, (_, { samples }) => {
    const metadata = readMetadata(samples.map((sample) => sample.data));
    if (metadata) parsed.set(metadata.viewer.segment, metadata);
    if (parsed.size > SEGMENTS_REMEMBERED) parsed.delete([...parsed.keys()][0]);
  });
  hls.on(Hls.Events.FRAG_CHANGED, (_, { frag }) => {
    playing = Number(frag.sn);
    const metadata = parsed.get(playing);
    acknowledgeIfVisible();
    if (metadata) onSegment?.(metadata);
  });
  hls.on(Hls.Events.ERROR, (_, { fatal, error, response }) => {
    if (fatal) onError?.(refusal && refusal.status === response?.code ? refusal : error);
  });

  hls.loadSource(`${BASE}live.m3u8`);
  hls.attachMedia(video);
  return {
    hls,
    /** Stops playing and leaves the match. */
    stop() {
      stopped.abort();
      hls.destroy();
      session.leave();
    },
  };
}
