// Elements are only ever built from nodes and text, so nothing that people send becomes markup.

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} classes
 * @param {(Node | string | false | undefined)[]} children
 */
export function el(tag, classes, ...children) {
  const element = document.createElement(tag);
  element.className = classes;
  for (const child of children) {
    if (child) element.append(child);
  }
  return element;
}

/**
 * @param {string} label
 * @param {() => void} action
 */
export function button(label, action) {
  const element = el("button", "", label);
  element.type = "button";
  element.addEventListener("click", action);
  return element;
}

/** Longer than phones allow for a double tap, since a gloved or tired hand is slower. */
const DOUBLE_TAP_MS = 700;
const FINGER_PX = 44;

/** @type {MouseEvent | undefined} */
let lastTap;
let isDoubleTap = false;
addEventListener(
  "click",
  (tap) => {
    isDoubleTap =
      tap.detail > 0 &&
      !!lastTap &&
      tap.timeStamp - lastTap.timeStamp < DOUBLE_TAP_MS &&
      Math.hypot(tap.clientX - lastTap.clientX, tap.clientY - lastTap.clientY) < FINGER_PX;
    lastTap = tap;
  },
  { capture: true },
);

/**
 * For what cannot be undone. It ignores the second half of a double tap, which was aimed at whatever
 * stood there before the first.
 * @param {string} label
 * @param {() => void} action
 */
export function finalButton(label, action) {
  return button(label, () => isDoubleTap || action());
}

/**
 * @template {Element} Kind
 * @param {string} id
 * @param {new () => Kind} kind
 */
export function byId(id, kind) {
  const element = document.getElementById(id);
  if (!(element instanceof kind)) throw new Error(`the page has no ${id}`);
  return element;
}

/** @type {WeakMap<Element, string>} */
const drawn = new WeakMap();

/**
 * Rebuilds an element only if what it shows has changed, so that focus and a touch outlast news.
 * @param {Element} element
 * @param {unknown} facts
 * @param {() => (Node | string)[]} build
 */
export function redraw(element, facts, build) {
  const summary = JSON.stringify(facts);
  if (drawn.get(element) !== summary) {
    drawn.set(element, summary);
    element.replaceChildren(...build());
  }
}

/**
 * Shows why something that the person did has failed. The empty string hides it.
 * @param {string} sentence
 */
export function complain(sentence) {
  const problem = byId("problem", HTMLElement);
  problem.textContent = sentence;
  problem.hidden = !sentence;
}
