// The control room's list of changes, newest first.
import { clock, html } from "./control-dom.js";

/** @typedef {{key: string, name: string, state: string, text: string}} Condition */

const MAX_LINES = 12;
const NORMAL_STATES = ["ok", "live", "waiting", "ended"];
/** The line that reports one of these stays for as long as it is true. */
const LASTING_STATES = ["down", "stalled"];

/**
 * @param {import("./control-client.js").Status} status
 * @returns {Condition[]}
 */
function conditionsOf({ sites, origins, matches }) {
  return [
    ...sites.map(({ name, state, machines, machines_up: up }) => ({
      key: `site ${name}`,
      name,
      state,
      text: `${state}, ${up} of ${machines} up`,
    })),
    ...origins.map(({ name, state }) => ({ key: `origin ${name}`, name, state, text: state })),
    ...matches.map(({ name, state }) => ({ key: `match ${name}`, name, state, text: state })),
  ].filter(({ state }) => state !== "unknown");
}

export class ChangeLog {
  #list;
  /** @type {Map<string, {condition: Condition, line?: HTMLElement}>} */
  #latest = new Map();

  /** @param {HTMLElement} list */
  constructor(list) {
    this.#list = list;
  }

  /** @param {import("./control-client.js").Status} status */
  update(status) {
    for (const condition of conditionsOf(status)) {
      const { key, name, state, text } = condition;
      const before = this.#latest.get(key)?.condition;
      if (before?.text === text) continue;
      const time = html("time", {}, clock(status.time));
      const line = html("li", { class: state }, time, `${name} `, html("span", {}, text));
      if (before || !NORMAL_STATES.includes(state)) this.#list.prepend(line);
      this.#latest.set(key, { condition, line });
    }
    const lasting = [...this.#latest.values()].filter(({ condition }) =>
      LASTING_STATES.includes(condition.state),
    );
    for (const line of [...this.#list.children].slice(MAX_LINES)) {
      if (!lasting.some((kept) => kept.line === line)) line.remove();
    }
  }
}
