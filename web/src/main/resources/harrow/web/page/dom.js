// Elements are only ever built from nodes and text, so nothing that people send becomes markup.

/** The blank between two rows of text, so that to cut off this much hides nothing. */
const LEADING_PX = 4;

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

/** @param {string} sentence One that is no longer true. */
export function withdrawComplaint(sentence) {
  if (byId("problem", HTMLElement).textContent === sentence) complain("");
}

/**
 * A box may cut its content off between two rows, and then looks complete. Its hint says that it is not.
 * @param {Element} box
 * @param {HTMLElement} hint
 */
export function hintAtMore(box, hint) {
  const slack = parseFloat(getComputedStyle(box).paddingBottom) + LEADING_PX;
  const above = box.scrollTop > LEADING_PX ? "↑" : "";
  const below = box.scrollHeight - box.scrollTop - box.clientHeight > slack ? "↓" : "";
  hint.hidden = !above && !below;
  redraw(hint, [above, below], () => [`${above}${below} Scroll for more`]);
}
