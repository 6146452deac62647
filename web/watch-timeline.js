// The seek bar with the goals on it, and the buttons that move through the match.

import { byId, element, update } from "./watch-dom.js";

const REFRESH_MS = 30000;
/** What "catch me up" plays of each goal. */
const BEFORE_GOAL_MS = 10000;
const AFTER_GOAL_MS = 8000;
/** A player is usually two or three segments behind the newest. */
const LIVE_SEGMENTS = 6;

/** @param {number} ms */
const clock = (ms) => `${Math.floor(ms / 60000)}:${String(Math.floor(ms / 1000) % 60).padStart(2, "0")}`;

export class SeekBar {
  #session;
  #seek;
  #bar = /** @type {HTMLInputElement} */ (byId("position"));
  /** @type {import('./session.js').Timeline | undefined} */
  #timeline;
  #readAt = -Infinity;
  #dragging = false;
  /** Goals after the furthest segment that the viewer has seen would be spoilers. */
  #furthest = -1;
  /** @type {number[]} The goals that "catch me up" has yet to finish, the first of which is playing. */
  #recap = [];
  #score = "";

  /**
   * @param {import('./session.js').Session} session
   * @param {(segment?: number) => Promise<void>} seek
   */
  constructor(session, seek) {
    this.#session = session;
    this.#seek = (/** @type {number | undefined} */ segment) => seek(segment).catch(() => {}); // playing says why
    this.#bar.addEventListener("input", () => {
      this.#dragging = true;
      this.#show();
    });
    this.#bar.addEventListener("change", () => {
      this.#dragging = false;
      this.goTo(this.#bar.valueAsNumber);
    });
    byId("goals").addEventListener("click", ({ target }) => {
      const { value } = /** @type {HTMLButtonElement} */ (target);
      if (value) this.goTo(Number(value) - this.#segmentsIn(BEFORE_GOAL_MS));
    });
    byId("from-start").addEventListener("click", () => this.goTo(0));
    byId("catch-up").addEventListener("click", async () => {
      await this.#refresh();
      this.#recap = this.#timeline?.goals.map(({ segment }) => segment) ?? [];
      this.#playNextGoal();
    });
  }

  /** How far the viewer is from live, or 0 if that is too little to tell. */
  get behindS() {
    const behind = this.#newest - (this.#session.playing ?? Infinity);
    const { ended = true, segment_ms: segmentMs = 0 } = this.#timeline ?? {};
    return !ended && behind > LIVE_SEGMENTS ? (behind * segmentMs) / 1000 : 0;
  }

  get isReplay() {
    return this.#timeline?.ended ?? false;
  }

  /** @param {number} [segment] Without it, live. */
  goTo(segment) {
    this.#recap = [];
    this.#seek(segment);
  }

  /** @param {import('./metadata.js').Overlay} overlay Of the segment that has begun to play. */
  async played({ segment, score }) {
    this.#furthest = Math.max(this.#furthest, segment);
    if (segment > this.#recap[0] + this.#segmentsIn(AFTER_GOAL_MS)) {
      this.#recap.shift();
      this.#playNextGoal(segment);
    }
    this.#show();
    const isNews = segment === this.#furthest && JSON.stringify(score) !== this.#score;
    if (!isNews && performance.now() - this.#readAt < REFRESH_MS) return;
    if (isNews) this.#score = JSON.stringify(score);
    await this.#refresh();
  }

  async #refresh() {
    const timeline = await this.#session.timeline().catch(() => null);
    if (timeline) [this.#timeline, this.#readAt] = [timeline, performance.now()];
    this.#show();
  }

  /** @param {number} playing */
  #playNextGoal(playing = -Infinity) {
    const [goal] = this.#recap;
    if (goal === undefined) {
      if (!this.isReplay) this.#seek(undefined);
    } else if (goal - this.#segmentsIn(BEFORE_GOAL_MS) > playing) {
      this.#seek(goal - this.#segmentsIn(BEFORE_GOAL_MS));
    }
  }

  /** @param {number} ms */
  #segmentsIn(ms) {
    return Math.round(ms / (this.#timeline?.segment_ms ?? Infinity));
  }

  get #newest() {
    const { newest = 0, ended = true } = this.#timeline ?? {};
    if (this.#session.liveEdge !== undefined) return Math.max(newest, this.#session.liveEdge);
    return newest + (ended ? 0 : this.#segmentsIn(Math.min(performance.now() - this.#readAt, REFRESH_MS)));
  }

  #show() {
    if (!this.#timeline) return;
    const { first, segment_ms: segmentMs, goals, ended } = this.#timeline;
    const last = Math.max(this.#newest, this.#furthest, first + 1);
    Object.assign(this.#bar, { min: first, max: last });
    if (!this.#dragging) this.#bar.valueAsNumber = this.#session.playing ?? this.#bar.valueAsNumber;
    const time = clock(this.#bar.valueAsNumber * segmentMs);
    this.#bar.ariaValueText = byId("time").textContent = time;
    byId("goals").style.cssText = `--first: ${first}; --last: ${last}`;
    const marks = goals
      .filter(({ segment }) => ended || segment <= this.#furthest)
      .map(({ segment, team = "" }) => {
        const title = `Goal at ${clock(segment * segmentMs)}`;
        const mark = Object.assign(element("button", team), { type: "button", value: segment, title });
        mark.style.setProperty("--segment", String(segment));
        mark.hidden = segment < first;
        return mark;
      });
    update("goals", marks);
    byId("catch-up").hidden = goals.length === 0;
    byId("timeline").hidden = byId("from-start").hidden = false;
  }
}
