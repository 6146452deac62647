// Tells edges how playback is going, by Common Media Client Data (CTA-5004, version 2). hls.js cannot, since the
// session asks for each live segment before hls.js hears of it.

export class PlaybackReport {
  #bufferS;
  /** From the first picture on, until the player is given another source. */
  #ready = false;
  /** @type {number | undefined} */
  #startMs;
  #startIsTold = false;
  #stallIsUntold = false;

  /**
   * @param {HTMLMediaElement} video
   * @param {() => number} bufferS
   * @param {AbortSignal} signal
   */
  constructor(video, bufferS, signal) {
    this.#bufferS = bufferS;
    const beganAt = performance.now();
    const onReady = () => {
      this.#ready = true;
      this.#startMs ??= Math.round(performance.now() - beganAt);
    };
    const onWaiting = () => (this.#stallIsUntold ||= this.#ready && !video.seeking);
    // Not "playing", which may wait for the viewer's click.
    video.addEventListener("canplay", onReady, { signal });
    video.addEventListener("emptied", () => (this.#ready = false), { signal });
    video.addEventListener("waiting", onWaiting, { signal });
  }

  /**
   * For the query of a request for video.
   * @param {number | undefined} bitRate Of its rendition.
   */
  parameter(bitRate) {
    const entries = [
      `bl=(${Math.round(this.#bufferS() * 10) * 100})`,
      bitRate && `br=(${Math.round(bitRate / 1000)})`,
      this.#stallIsUntold && "bs",
      this.#startMs !== undefined && !this.#startIsTold && `msd=${this.#startMs}`,
      !this.#ready && "su",
      "v=2",
    ];
    return `&CMCD=${encodeURIComponent(entries.filter(Boolean).join(","))}`;
  }

  /**
   * The start time and a stall are repeated until an edge has answered them, since a lost edge is a likely cause.
   * @param {string} url Of a request that has been answered.
   */
  answered(url) {
    const told = new URL(url).searchParams.get("CMCD") ?? "";
    this.#startIsTold ||= told.includes(",msd=");
    this.#stallIsUntold &&= !told.includes(",bs,");
  }
}
