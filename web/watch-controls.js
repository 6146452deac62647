// The playback buttons, and the notices that say why the picture has stopped or how far it is behind live.

import { byId, notify } from "./watch-dom.js";
import { ENDED, OFFLINE } from "./watch-match.js";

const CHECK_EVERY_MS = 250;
const STALLED_AFTER_MS = 1000;
/** Past the player's usual distance from the newest segment, in segments. */
const BEHIND_SEGMENTS = 2;

/** @param {number} seconds */
const duration = (seconds) =>
  seconds < 100 ? `${Math.round(seconds)} s` : `${Math.round(seconds / 60)} min`;

/** @param {HTMLVideoElement} video */
function connectButtons(video) {
  byId("sound").addEventListener("click", () => (video.muted = !video.muted));
  byId("full-screen").hidden = !document.fullscreenEnabled;
  byId("full-screen").addEventListener("click", () =>
    document.fullscreenElement ? document.exitFullscreen() : byId("stage").requestFullscreen(),
  );
  video.addEventListener("contextmenu", (event) => event.preventDefault()); // it offers the browser's own controls
  byId("controls").removeAttribute("disabled");
}

export class Controls {
  /** Whether any of the session's machines answers. */
  connected = true;
  /** @type {string | null} "slow" or "full", while the serving machine is not on time. */
  load = null;
  /** @type {import('./watch-timeline.js').SeekBar | undefined} If the match can be rewound. */
  seekBar;

  #video;
  #session;
  #hls;
  #timer;
  #position = 0;
  #advancedAt = performance.now();

  /**
   * @param {HTMLVideoElement} video
   * @param {ReturnType<typeof import('./player.js').play>} player
   * @param {import('./session.js').Session} session
   */
  constructor(video, { hls, subtitles }, session) {
    this.#session = session;
    this.#video = video;
    this.#hls = hls;
    connectButtons(video);
    byId("pause").addEventListener("click", () => {
      if (video.ended && this.seekBar) this.seekBar.goTo(0);
      else if (video.paused) video.play().catch(() => {});
      else video.pause();
    });
    byId("subtitles").addEventListener("click", () => {
      subtitles.declined = hls.subtitleTrack >= 0;
      subtitles.follow(session.preferences.language, hls.subtitleTracks[0]?.name);
    });
    byId("live").addEventListener("click", () => {
      if (this.seekBar?.behindS) this.seekBar.goTo();
      else video.currentTime = hls.liveSyncPosition ?? video.currentTime;
      video.play().catch(() => {});
    });
    this.#timer = setInterval(() => this.#refresh(), CHECK_EVERY_MS);
  }

  /** Leaves the notice to the caller. */
  stop() {
    clearInterval(this.#timer);
    byId("controls").setAttribute("disabled", "");
    byId("live").hidden = true;
  }

  #refresh() {
    const video = this.#video;
    if (video.currentTime !== this.#position || video.paused) this.#advancedAt = performance.now();
    this.#position = video.currentTime;
    // What was buffered before a blackout is neither seen nor heard.
    byId("screen").classList.toggle("blacked-out", this.#session.blackedOut);
    video.volume = this.#session.blackedOut ? 0 : 1;
    const notice = this.#notice();
    notify(notice);
    byId("pause").textContent = video.paused ? "Play" : "Pause";
    byId("sound").textContent = video.muted ? "Sound on" : "Mute";
    byId("subtitles").hidden = this.#hls.subtitleTracks.length === 0;
    byId("subtitles").textContent = this.#hls.subtitleTrack >= 0 ? "Subtitles off" : "Subtitles on";
    this.#showLive(notice !== "" && !this.#session.blackedOut);
    if (video.ended && !this.seekBar) this.stop();
  }

  #notice() {
    const { ended, buffered, readyState, HAVE_CURRENT_DATA } = this.#video;
    const playlist = this.#hls.latestLevelDetails;
    if (ended) return ENDED;
    if (this.#session.blackedOut) return "This match may not be shown in your country at the moment.";
    const started = buffered.length > 0 || readyState >= HAVE_CURRENT_DATA;
    if (started && performance.now() - this.#advancedAt < STALLED_AFTER_MS) return "";
    if (!this.connected || !navigator.onLine) return OFFLINE;
    if (this.load) return `The network is ${this.load}. The picture will carry on from here.`;
    if (!started) return "Waiting for the picture…";
    const atNewest = playlist?.live && playlist.edge - this.#position < (playlist.averagetargetduration ?? 0);
    return atNewest
      ? "The broadcast is interrupted. It will carry on here as soon as it is back."
      : "Loading…";
  }

  /** @param {boolean} stalled */
  #showLive(stalled) {
    const button = /** @type {HTMLButtonElement} */ (byId("live"));
    const playlist = this.#hls.latestLevelDetails;
    const behindS = this.seekBar?.behindS || (this.#hls.liveSyncPosition ?? 0) - this.#position;
    const behind = behindS > BEHIND_SEGMENTS * (playlist?.averagetargetduration ?? 0);
    button.hidden = !playlist?.live || this.seekBar?.isReplay || stalled || (this.#video.paused && !behind);
    button.disabled = !behind;
    button.textContent = behind
      ? `${this.seekBar ? "Back to live" : "Go live"} (−${duration(behindS)})`
      : "● Live";
  }
}
