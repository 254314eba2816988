// Builds elements. Strings only ever become text nodes, so nothing from the fleet is read as markup.

/** @typedef {Node | string} Child */

/** @param {string} tag @param {string} className @param {Child[]} children */
export function html(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {string} tag @param {Record<string, string | number>} attributes @param {Child[]} children */
export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @param {string} kind @param {Child[]} cells */
export const row = (kind, ...cells) => html("tr", kind, ...cells.map((cell) => html("td", "", cell)));

/** @param {number} full in percent @param {string} tint */
export function meter(full, tint) {
  const bar = html("div", "");
  bar.style.width = `${Math.min(100, full)}%`;
  return html("div", `meter ${tint}`, bar);
}

/** @param {string} id */
export function byId(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

const HOLD_MS = 5000;
let selectedAt = -Infinity;
document.addEventListener("selectionchange", () => (selectedAt = performance.now()));

/**
 * The figures at either end of a new selection stand still for a moment, so that they can be copied. Words never do.
 * @param {Node} present @param {Node} fresh
 */
function isHeld(present, fresh) {
  const selection = getSelection();
  if (!selection || selection.isCollapsed || performance.now() - selectedAt > HOLD_MS) return false;
  const [before, after] = [present, fresh].map((node) => node.nodeValue?.replace(/[\d.,]+/g, "0"));
  return before === after && [selection.anchorNode, selection.focusNode].includes(present);
}

/**
 * Changes only what differs, since a node that is replaced loses its selection and its focus.
 * @param {Element} old @param {Element} fresh
 */
function patch(old, fresh) {
  const wanted = Array.from(fresh.childNodes);
  Array.from(old.childNodes).slice(wanted.length).forEach((node) => node.remove());
  wanted.forEach((node, at) => {
    const present = old.childNodes[at];
    if (!present) return old.append(node);
    if (present.nodeName !== node.nodeName) return present.replaceWith(node);
    if (present.isEqualNode(node)) return;
    if (present instanceof Element && node instanceof Element) {
      for (const name of present.getAttributeNames()) present.removeAttribute(name);
      for (const { name, value } of Array.from(node.attributes)) {
        // The page's security policy forbids that attribute.
        if (name === "style" && present instanceof HTMLElement) present.style.cssText = value;
        else present.setAttribute(name, value);
      }
      patch(present, node);
    } else if (!isHeld(present, node)) {
      present.nodeValue = node.nodeValue;
    }
  });
}

/** @param {string} id @param {Child[]} children */
export function fill(id, ...children) {
  patch(byId(id), html("div", "", ...children));
}

/**
 * The class that gives a region its colour.
 * @param {number} index
 */
export const colour = (index) => `c${index % 8}`;
/** @param {number} number */
export const whole = (number) => Math.round(number).toLocaleString("en-US");
/** @param {number} number */
export const figure = (number) => String(Number(number.toPrecision(3)));
/** @param {number} number */
export const lanes = (number) => number.toFixed(number < 10 ? 2 : 1);
/** @param {number} part @param {number} all */
export const percent = (part, all) => (all > 0 ? (100 * part) / all : 0);
/** @param {number | undefined} number @param {(number: number) => string} format */
export const ifKnown = (number, format) => (number === undefined ? "?" : format(number));
/**
 * A count that leaves out what nobody reports, if it is `partial`.
 * @param {number} count @param {boolean} partial
 */
export const atLeast = (count, partial) => (!partial ? whole(count) : count >= 0.5 ? `≥ ${whole(count)}` : "?");
/** @param {number[]} numbers */
export const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
