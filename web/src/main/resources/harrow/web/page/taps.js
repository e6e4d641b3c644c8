// A tap counts for the button that it was aimed at. One that lands on a button which the previous tap
// has only just moved under the finger may be the second half of a double tap, so it is asked about.
import { button } from "./dom.js";

/** Longer than phones allow for a double tap, since a gloved or tired hand is slower. */
const DOUBLE_TAP_MS = 700;
const FINGER_PX = 44;

/** @type {{tap: MouseEvent, places: Map<Element, DOMRect>} | undefined} The last tap that counted. */
let last;

addEventListener(
  "click",
  (tap) => {
    if (tap.detail === 0) return;
    const target = tap.target instanceof Element && tap.target.closest(".final");
    if (target && hasSlidUnder(target, tap)) {
      tap.stopPropagation();
      target.classList.add("doubted");
      setTimeout(() => target.classList.remove("doubted"), 3 * DOUBLE_TAP_MS);
    } else {
      if (target) target.classList.remove("doubted");
      const all = [...document.querySelectorAll(".final")];
      last = { tap, places: new Map(all.map((each) => [each, each.getBoundingClientRect()])) };
    }
  },
  { capture: true },
);

/**
 * @param {Element} target
 * @param {MouseEvent} tap
 */
function hasSlidUnder(target, { timeStamp, clientX, clientY }) {
  if (!last || timeStamp - last.tap.timeStamp >= DOUBLE_TAP_MS) return false;
  if (Math.hypot(clientX - last.tap.clientX, clientY - last.tap.clientY) >= FINGER_PX) return false;
  const [before, now] = [last.places.get(target), target.getBoundingClientRect()];
  return !before || Math.hypot(now.x - before.x, now.y - before.y) >= 1;
}

/**
 * A button for what a slip must not do.
 * @param {string} label
 * @param {() => void} action
 */
export function finalButton(label, action) {
  const element = button(label, action);
  element.className = "final";
  return element;
}
