// Builds the control room's elements. Strings become text nodes, so no name can ever become markup.

/** @typedef {Record<string, string | number>} Attributes */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 * @param {(Node | string)[]} children
 */
function filled(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @type {(tag: string, attributes?: Attributes, ...children: (Node | string)[]) => HTMLElement} */
export const html = (tag, attributes = {}, ...children) =>
  filled(document.createElement(tag), attributes, children);

/** @type {(tag: string, attributes?: Attributes, ...children: (Node | string)[]) => SVGElement} */
export const svg = (tag, attributes = {}, ...children) =>
  filled(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {number} value */
export const count = (value) => value.toLocaleString("en");
/** @param {number | null} value */
export const millis = (value) => (value === null ? "–" : `${count(value)} ms`);
/** @param {number} valueMs */
export const seconds = (valueMs) => `${(valueMs / 1000).toFixed(1)} s`;
/** @param {number} share */
export const percent = (share) => share.toLocaleString("en", { style: "percent", maximumFractionDigits: 2 });
/** @param {{viewers: number, limit: number}} figures */
export const load = ({ viewers, limit }) => (limit > 0 ? `${Math.round((100 * viewers) / limit)}%` : "–");
/** @param {number} timeMs */
export const clock = (timeMs) => new Date(timeMs).toLocaleTimeString("en-GB");
