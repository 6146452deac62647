// Chooses the rendition that the viewer's line carries. hls.js cannot, since the session downloads each live segment
// before hls.js hears of it. So the session times its downloads, and hls.js's estimator is given only those times.
// journal/module-adaptation.md has the reasons.

import { writesIn } from "./metadata.js";
import { concatenate } from "./routes.js";

/**
 * @typedef {import('./routes.js').Download} Download
 * @typedef {import('./playlist.js').Rendition} Rendition
 *
 * @typedef {object} Estimator
 * @property {(ms: number, bytes: number) => void} sample
 * @property {() => void} forget
 * @property {(up: boolean) => number} allowed The bits a second that a higher rendition, or any other, may have.
 */

/** @param {{headers: Headers}} answer */
export const isStreamed = ({ headers }) => headers.has("Touchline-Stream");

/** @param {number[]} numbers */
const sumOf = (numbers) => numbers.reduce((sum, each) => sum + each, 0);

/** @param {Download} download */
const bytesOf = ({ pieces }) => sumOf(pieces.map(({ length }) => length));

/**
 * How long the line has been busy. A stream's longest gaps were spent waiting for the edge's next write.
 * @param {Download} download
 * @param {number} forgiven How many more of the longest gaps to leave out.
 */
export function busyMsOf(download, forgiven = 0) {
  const waits = isStreamed(download) ? Math.max(writesIn(concatenate(download.pieces)) - 1, 0) : 0;
  return sumOf([...download.gapsMs].sort((a, b) => b - a).slice(waits + forgiven));
}

/**
 * hls.js's own estimator and margins, and the class for its `abrController` setting that lends them out.
 * @param {typeof import('hls.js').default} Hls
 * @returns {{abrController: import('hls.js').HlsConfig['abrController'], estimator: Estimator}}
 */
export function estimatorOf(Hls) {
  /** @type {Controller} */
  let controller;
  class Controller extends Hls.DefaultConfig.abrController {
    /** @param {import('hls.js').default} hls */
    constructor(hls) {
      super(hls);
      this.config = hls.config;
      controller = this;
    }

    /** It would time how fast the session hands over what it has already. */
    onFragBuffered() {}
  }
  /** @type {Estimator} */
  const estimator = {
    sample: (ms, bytes) => controller.bwEstimator.sample(ms, bytes),
    forget: () => controller.resetEstimator(),
    allowed(up) {
      const { bwEstimator, config } = controller;
      if (!bwEstimator.canEstimate()) return Infinity;
      return bwEstimator.getEstimate() * (up ? config.abrBandWidthUpFactor : config.abrBandWidthFactor);
    },
  };
  return { abrController: Controller, estimator };
}

export class Adaptation {
  /** @type {Rendition[]} From the top. It is empty until the master playlist has been read. */
  ladder = [];
  /** @type {Estimator | undefined} Without one, the line is taken to carry anything. */
  estimator;
  maxHeight = Infinity;
  /** @type {Rendition | undefined} */
  #chosen;

  get track() {
    return this.#chosen?.track ?? 0;
  }

  get bitRate() {
    return this.#chosen?.bitRate;
  }

  /** A stream's parts are too small to show that the line has room to spare, so only a viewer who needs none streams. */
  get mayStream() {
    return this.track === (this.#best(() => true)?.track ?? 0);
  }

  /** Chooses `track` for the next segment. */
  choose() {
    const now = this.#chosen ?? this.ladder.at(0);
    this.#chosen = this.#best(({ track, bitRate }) => {
      const up = track !== now?.track && bitRate > (now?.bitRate ?? Infinity);
      return bitRate <= (this.estimator?.allowed(up) ?? Infinity);
    });
  }

  /**
   * @param {Download} download Of a segment of the chosen rendition.
   * @param {number} segmentMs
   */
  measure(download, segmentMs) {
    const busyMs = busyMsOf(download);
    // An average that began on a far faster line would outlast the buffer.
    if (busyMs > segmentMs) this.estimator?.forget();
    this.estimator?.sample(busyMs, bytesOf(download));
  }

  /**
   * Whether the whole of the lowest rendition's segment would come half a segment's time before the rest of this one.
   * @param {Download} download
   * @param {number} segmentMs
   */
  isHopeless(download, segmentMs) {
    const lowest = this.ladder.at(-1);
    if (!this.estimator || lowest?.track === this.track) return false;
    const usualBytes = (/** @type {Rendition | undefined} */ each) =>
      ((each?.bitRate ?? 0) * segmentMs) / 8000;
    const bytes = bytesOf(download);
    const leftBytes = (Number(download.headers.get("Content-Length")) || usualBytes(this.#chosen)) - bytes;
    // One gap may be a lost packet, or a busy page.
    return ((leftBytes - usualBytes(lowest)) * busyMsOf(download, 1)) / bytes > segmentMs / 2;
  }

  /**
   * Chooses a lower rendition, even if the master playlist says that this one fits.
   * @param {Download} download It is hopeless.
   */
  giveUp(download) {
    this.measure(download, 0);
    this.#chosen = this.#best(
      ({ bitRate }) => bitRate <= (this.estimator?.allowed(true) ?? 0),
      this.ladder.findIndex(({ track }) => track === this.track) + 1,
    );
  }

  /** @param {(rendition: Rendition) => boolean} fits */
  #best(fits, from = 0) {
    return (
      this.ladder.slice(from).find((each) => each.height <= this.maxHeight && fits(each)) ??
      this.ladder.at(-1)
    );
  }
}
