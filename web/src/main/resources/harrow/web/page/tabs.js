// The groups' tabs. Neither a tap nor a badge moves one. If they do not all fit, a button which
// carries all their badges unfolds them into a list.
import { byId, el, hintAtMore, redraw } from "./dom.js";
import { finalButton } from "./taps.js";

/** @typedef {{plain: number, urgent: number, unsent: number}} Counts */

/** A longer number would not fit on a short tab. */
const MOST_COUNTED = 999;

export class Tabs {
  #nav = byId("groups", HTMLElement);
  #all = byId("all", HTMLButtonElement);
  /** @type {Map<string, HTMLElement>} In the order in which they stand. */
  #tabs = new Map();
  #plus;
  #isUnfolded = false;
  /** The last tab that was brought into view, or was tapped where it stood. */
  #revealed = "";
  #wasSettled = false;
  #onPick;

  /**
   * @param {(group: string) => void} onPick
   * @param {() => void} onPlus
   * @param {() => void} onChange
   */
  constructor(onPick, onPlus, onChange) {
    this.#onPick = onPick;
    this.#plus = finalButton("+", () => {
      this.#isUnfolded = false;
      onPlus();
    });
    this.#plus.id = "plus";
    this.#plus.setAttribute("aria-label", "Join another group");
    this.#nav.append(this.#plus);
    this.#nav.addEventListener("scroll", onChange, { passive: true });
    this.#all.addEventListener("click", () => {
      this.#isUnfolded = !this.#isUnfolded;
      this.#revealed = "";
      onChange();
    });
  }

  /**
   * @param {(Counts & {name: string})[]} groups
   * @param {string} shown
   * @param {boolean} mayName
   * @param {boolean} isSettled Whether the page has had all its groups once. Later ones go last.
   */
  draw(groups, shown, mayName, isSettled) {
    this.#arrange(groups.map(({ name }) => name));
    this.#wasSettled = isSettled;
    this.#plus.hidden = !mayName;
    const sum = { plain: 0, urgent: 0, unsent: 0 };
    for (const { name, ...counts } of groups) {
      const tab = this.#tabs.get(name);
      tab?.setAttribute("aria-current", String(name === shown));
      if (tab) label(tab, name, counts);
      sum.plain += counts.plain;
      sum.urgent += counts.urgent;
      sum.unsent += counts.unsent;
    }
    const nav = this.#nav;
    nav.classList.toggle("unfolded", this.#isUnfolded);
    // The room that the button itself takes is no reason to show it.
    const isTooWide = nav.scrollWidth > nav.clientWidth + this.#all.offsetWidth;
    this.#all.hidden = !this.#isUnfolded && !isTooWide;
    this.#all.setAttribute("aria-expanded", String(this.#isUnfolded));
    label(this.#all, this.#isUnfolded ? "Close" : `All ${groups.length}`, sum);
    if (isSettled && shown !== this.#revealed) {
      const pressing = this.#isUnfolded && groups.find(({ urgent, unsent }) => urgent || unsent);
      const tab = this.#tabs.get(pressing ? pressing.name : shown);
      tab?.scrollIntoView({ block: "center", inline: "center" });
      this.#revealed = shown;
    }
    hintAtMore(nav, byId("moregroups", HTMLElement));
  }

  /** @param {string[]} names */
  #arrange(names) {
    const isResorted = !this.#wasSettled && String([...this.#tabs.keys()]) !== String(names);
    for (const [name, tab] of this.#tabs) {
      if (names.includes(name) && !isResorted) continue;
      tab.remove();
      this.#tabs.delete(name);
    }
    for (const name of names.filter((each) => !this.#tabs.has(each))) {
      const tab = finalButton(name, () => {
        this.#revealed = this.#isUnfolded ? "" : name;
        this.#isUnfolded = false;
        this.#onPick(name);
      });
      this.#plus.before(tab);
      this.#tabs.set(name, tab);
    }
  }
}

/**
 * @param {HTMLElement} button
 * @param {string} name
 * @param {Counts} counts
 */
function label(button, name, { plain, urgent, unsent }) {
  const figure = (/** @type {number} */ n) => (n > MOST_COUNTED ? `${MOST_COUNTED}+` : String(n));
  redraw(button, [name, plain, urgent, unsent], () => {
    const above = [
      plain > 0 && el("span", "count plain", figure(plain)),
      urgent > 0 && el("span", "count bad", `${figure(urgent)} urgent`),
    ];
    const below = unsent > 0 && el("span", "count bad", "unsent");
    return [
      el("span", "name", name),
      el("span", "badges", ...above),
      el("span", "badges below", below),
    ];
  });
}
