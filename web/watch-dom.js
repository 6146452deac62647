// DOM helpers for the watch page. Names in an overlay are someone else's text, so they are only ever set as text.

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * @param {string} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/**
 * Text whose writing direction cannot reorder its neighbours.
 * @param {string} text
 */
export const isolated = (text) => element("bdi", "", text);

/**
 * A player's name or shirt number. Any other id means nothing to a viewer.
 * @param {string} [name]
 */
export const playerLabel = (name, id = "") => name ?? (/^\d\d?$/.test(id) ? `#${id}` : "");

/**
 * For figures that are told apart by side: home is on the left in every language, beside its colour.
 * @param {HTMLElement} pair
 */
export const homeOnLeft = (pair) => Object.assign(pair, { dir: "ltr" });

/**
 * Leaves unchanged content alone, so that a link keeps its focus and a screen reader does not repeat itself.
 * @param {string} id
 * @param {Node[]} children
 */
export function update(id, children) {
  const shown = byId(id).childNodes;
  if (shown.length !== children.length || children.some((child, index) => !child.isEqualNode(shown[index]))) {
    byId(id).replaceChildren(...children);
  }
}

/**
 * Shows a message over the picture.
 * @param {string} message Empty for none.
 * @param {Node[]} buttons
 */
export const notify = (message, ...buttons) =>
  update("notice", message ? [new Text(message), ...buttons] : []);
