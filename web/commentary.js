// Changes the commentary that hls.js plays, at the segment where the overlay changes.

/**
 * A class for hls.js's `audioStreamController` setting. A new commentary simply goes on from the end of the buffered
 * sound, of which `BufferedSegments` chooses how much to keep. hls.js's own change of track begins at the playhead, or
 * at the live edge if that is no longer listed, and then skips the hole.
 * @param {typeof import('hls.js').default} Hls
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
 * The commentary nearest to this language, or else the encoder's first. It is never an audio description.
 * @param {import('hls.js').MediaPlaylist[]} tracks
 * @param {string} lang
 */
export function commentaryFor(tracks, lang) {
  const ordinary = tracks.filter((each) => !each.characteristics?.includes("public.accessibility."));
  const primary = (tag = "") => tag.toLowerCase().split(/[-_]/)[0];
  return (
    ordinary.find((each) => each.lang?.toLowerCase() === lang.toLowerCase()) ??
    ordinary.find((each) => primary(each.lang) === primary(lang)) ??
    ordinary.sort((a, b) => a.url.localeCompare(b.url, "en", { numeric: true })).at(0)
  );
}

/**
 * @param {import('hls.js').default} hls
 * @param {import('./buffered.js').BufferedSegments} buffered
 * @param {string} lang
 */
export function changeCommentary(hls, buffered, lang) {
  const before = hls.audioTrack;
  const chosen = commentaryFor(hls.audioTracks, lang);
  if (chosen) hls.setAudioOption(chosen);
  if (hls.audioTrack !== before) buffered.replaceSound();
}
