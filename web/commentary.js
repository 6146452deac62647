// Changes the commentary that hls.js plays, at the segment where the overlay changes.

/**
 * A class for hls.js's `audioStreamController` setting. A new commentary simply goes on from the end of the buffered
 * sound, of which `BufferedSegments` chooses how much to keep. hls.js's own change of track begins at the playhead, or
 * at the live edge if that is no longer listed, and then skips the hole.
 * @param {typeof import('hls.js').default} Hls
 * @returns {import('hls.js').HlsConfig['audioStreamController']}
 */
export function soundControllerFor(Hls) {
  const Stock = Hls.DefaultConfig.audioStreamController;
  if (!Stock) return undefined; // the light build
  return class extends Stock {
    #changing = false;

    /** hls.js calls this as it announces the change, and all must hear of that before they hear that it is complete. */
    nextLevelSwitch() {
      this.#changing = true;
      queueMicrotask(() => {
        this.#changing = false;
        if (this["switchingTrack"]) this["completeAudioSwitch"](this["switchingTrack"]);
      });
    }

    doTick() {
      const bufferEndIsKnown = !this.#changing && !this["flushing"];
      if (bufferEndIsKnown || !this.hls.hasEnoughToStart) super.doTick();
    }

    /**
     * Past the end of a playlist, which may be an old one, it would load the last segment over what is buffered.
     * @param {number} positionS
     * @param {import('hls.js').LevelDetails} playlist
     */
    getNextFragment(positionS, playlist) {
      const isPastEnd = playlist.live && positionS > playlist.edge - this.config.maxFragLookUpTolerance;
      return isPastEnd && this.hls.hasEnoughToStart ? null : super.getNextFragment(positionS, playlist);
    }

    /**
     * With none that is listed, it would choose the live edge.
     * @param {import('hls.js').LevelDetails} playlist
     * @param {number} listedFromS
     */
    setStartPosition(playlist, listedFromS) {
      if (this.hls.hasEnoughToStart) this.startPosition = listedFromS;
      super.setStartPosition(playlist, listedFromS);
    }
  };
}

/**
 * The track in this language, or else in another region or script of it.
 * @param {import('hls.js').MediaPlaylist[]} tracks
 * @param {string} lang
 */
export function nearestTrack(tracks, lang) {
  const subtags = (tag = "") => `${tag.toLowerCase().replaceAll("_", "-")}-`;
  const exact = tracks.find((each) => subtags(each.lang) === subtags(lang));
  for (let shared = subtags(lang); shared && !exact; shared = shared.replace(/[^-]*-$/, "")) {
    const near = tracks.find((each) => subtags(each.lang).startsWith(shared));
    if (near) return near;
  }
  return exact;
}

/**
 * The commentary nearest to this language. It is never an audio description.
 * @param {import('hls.js').MediaPlaylist[]} tracks
 * @param {string} lang
 * @param {string} [fallback] The name of the one for a language that has none. Without it, the encoder's first.
 */
export function commentaryFor(tracks, lang, fallback) {
  const ordinary = tracks.filter((each) => !each.characteristics?.includes("public.accessibility."));
  return (
    nearestTrack(ordinary, lang) ??
    ordinary.find((each) => fallback && each.name === fallback) ??
    ordinary.sort((a, b) => a.url.localeCompare(b.url, "en", { numeric: true })).at(0)
  );
}

/**
 * @param {import('hls.js').default} hls
 * @param {import('./buffered.js').BufferedSegments} buffered
 * @param {string} lang
 * @param {string} [fallback]
 */
export function changeCommentary(hls, buffered, lang, fallback) {
  const before = hls.audioTrack;
  const chosen = commentaryFor(hls.audioTracks, lang, fallback);
  if (chosen) hls.setAudioOption(chosen);
  if (hls.audioTrack !== before) buffered.replaceSound();
}
