// Which subtitles hls.js shows. They follow the viewer's language, unless the viewer has turned them off.

import { nearestTrack } from "./commentary.js";

export class Subtitles {
  /** The viewer has turned them off. */
  declined = false;
  #hls;
  /** From the start of a load until its track has been chosen, no switch is the viewer's. */
  #choosing = true;
  /** @type {string | null | undefined} The track's name, which outlasts a seek. Null for none. */
  #shown;

  /**
   * @param {typeof import('hls.js').default} Hls
   * @param {import('hls.js').default} hls
   */
  constructor(Hls, hls) {
    this.#hls = hls;
    hls.on(Hls.Events.SUBTITLE_TRACK_SWITCH, (_, { id }) => {
      if (this.#choosing) return;
      const name = hls.subtitleTracks[id]?.name ?? null;
      if (name !== this.#shown) [this.declined, this.#shown] = [name === null, name];
    });
    // hls.js takes its default just after this event.
    hls.on(Hls.Events.SUBTITLE_TRACKS_UPDATED, () =>
      queueMicrotask(() =>
        this.#show(this.#shown === undefined ? hls.subtitleTracks[hls.subtitleTrack]?.name : this.#shown),
      ),
    );
  }

  /** Call it before hls.js loads its source again. */
  keep() {
    this.#choosing = true;
  }

  /**
   * @param {string} lang
   * @param {string} [fallback] The name of the track for a language that has none.
   */
  follow(lang, fallback) {
    const whole = this.#hls.subtitleTracks.filter(({ forced }) => !forced);
    this.#show(nearestTrack(whole, lang)?.name ?? fallback);
  }

  /** @param {string | null | undefined} name */
  #show(name) {
    this.#choosing = true;
    this.#shown = this.declined ? null : (name ?? null);
    const index = this.#hls.subtitleTracks.findIndex((each) => each.name === this.#shown);
    if (index !== this.#hls.subtitleTrack) this.#hls.subtitleTrack = index;
    this.#choosing = false;
  }
}
