// The control room's list of changes, newest first.
import { clock, html } from "./control-dom.js";
import { stateOf } from "./control-panels.js";

/** @typedef {{key: string, name: string, state: string, text: string}} Condition */

const MAX_LINES = 12;
const NORMAL_STATES = ["ok", "live", "waiting", "ended"];
/** The line that reports one of these stays for as long as it is true. */
const LASTING_STATES = ["down", "stalled"];

/**
 * Only the machines that are not well are named in a status.
 * @param {import("./control-client.js").Site} site
 * @returns {Condition[]}
 */
function machineConditionsOf({ machines, slow = [], draining = [], drained }) {
  /** @type {(state: string) => (name: string) => Condition} */
  const inState = (state) => (name) => ({ key: `machine ${name}`, name, state, text: state });
  const leaving = [
    ...draining.map(({ name }) => name).map(inState("draining")),
    ...drained.map(inState("drained")),
  ];
  // A whole site has a line of its own.
  return [
    ...slow.map(({ name }) => name).map(inState("slow")),
    ...(leaving.length < machines ? leaving : []),
  ];
}

/**
 * @param {import("./control-client.js").Status} status
 * @returns {Condition[]}
 */
function conditionsOf({ sites, origins, etcd = [], matches }) {
  return [
    ...sites
      .map((site) => ({ ...site, state: stateOf(site) }))
      .map(({ name, state, machines, machines_up: up, short_of: shortOf }) => ({
        key: `site ${name}`,
        name,
        state,
        text: `${state}, ${shortOf ? `short of ${shortOf}, ` : ""}${up} of ${machines} up`,
      })),
    ...sites.flatMap(machineConditionsOf),
    ...origins.map(({ name, state }) => ({ key: `origin ${name}`, name, state, text: state })),
    ...etcd.map(({ name, state }) => ({ key: `etcd ${name}`, name, state, text: state })),
    ...matches.map(({ name, state }) => ({ key: `match ${name}`, name, state, text: state })),
  ];
}

export class ChangeLog {
  #list;
  /** @type {Map<string, {condition: Condition, line?: HTMLElement}>} */
  #latest = new Map();
  /** @type {Set<string> | null} What had no known state in the last status. Null before the first. */
  #unknown = null;
  #interrupted = false;

  /** @param {HTMLElement} list */
  constructor(list) {
    this.#list = list;
  }

  /** Statuses have been missed, so the next may bring changes that are not new. */
  interrupt() {
    this.#interrupted = true;
  }

  /**
   * A line has a plain time only if the page saw the change happen.
   * @param {string} key
   * @param {number} timeMs
   */
  #when(key, timeMs) {
    const unseen = this.#unknown === null || this.#unknown.has(key);
    if (unseen && !this.#latest.has(key)) return "earlier";
    return unseen || this.#interrupted ? `by ${clock(timeMs)}` : clock(timeMs);
  }

  /**
   * Machines that had a line, and that the status no longer names.
   * @param {import("./control-client.js").Status} status
   * @returns {Condition[]}
   */
  #recovered({ sites }) {
    const named = new Set(
      sites.flatMap(({ silent, drained, slow = [], draining = [], unhealthy = [] }) => [
        ...silent,
        ...drained,
        ...[...slow, ...draining, ...unhealthy].map(({ name }) => name),
      ]),
    );
    return [...this.#latest.values()]
      .map(({ condition }) => condition)
      .filter(({ key, name, state }) => key.startsWith("machine ") && state === "slow" && !named.has(name))
      .map((condition) => ({ ...condition, state: "ok", text: "no longer slow" }));
  }

  /** @param {import("./control-client.js").Status} status */
  update(status) {
    const conditions = conditionsOf(status);
    conditions.push(...this.#recovered(status));
    for (const condition of conditions) {
      const { key, name, state, text } = condition;
      const before = this.#latest.get(key)?.condition;
      if (state === "unknown" || before?.text === text) continue;
      const time = html("time", {}, this.#when(key, status.time));
      const line = html("li", { class: state }, time, `${name} `, html("span", {}, text));
      if (before || !NORMAL_STATES.includes(state)) this.#list.prepend(line);
      this.#latest.set(key, { condition, line });
    }
    this.#unknown = new Set(conditions.filter(({ state }) => state === "unknown").map(({ key }) => key));
    this.#interrupted = false;
    const lasting = [...this.#latest.values()].filter(({ condition }) =>
      LASTING_STATES.includes(condition.state),
    );
    for (const line of [...this.#list.children].slice(MAX_LINES)) {
      if (!lasting.some((kept) => kept.line === line)) line.remove();
    }
  }
}
