// Watches which urgent lines a person has had on the screen, and points to what is above it and
// must not be overlooked: an urgent line, an unsent one, or the beginning of a long one.
/** @import {Room} from "./model.js" */
import { byId } from "./dom.js";

/** A burst of later lines carries a line across the screen faster than anybody reads. */
const GLANCE_MS = 1000;
/** From the top of a line to its first row of text. */
const FIRST_ROW_PX = 32;

export class Sight {
  #scroller = byId("scroller", HTMLElement);
  #pointer = byId("above", HTMLButtonElement);
  /** @type {Map<string, number>} Since when each unseen line has been on the screen. */
  #since = new Map();
  /** @type {Room | undefined} */
  #room;
  #nearestAbove = "";
  #onChange;

  /**
   * @param {(key: string) => void} goTo
   * @param {() => void} onChange
   */
  constructor(goTo, onChange) {
    this.#onChange = onChange;
    this.#pointer.addEventListener("click", () => goTo(this.#nearestAbove));
    addEventListener("pagehide", () => this.#turnAway());
  }

  /**
   * Returns how many unseen urgent lines are below the screen.
   * @param {Room} room
   * @param {number} first The index of the first entry that has a row.
   * @param {Set<unknown>} unsent The keys of the person's own lines that need a decision.
   */
  draw(room, first, unsent) {
    if (room !== this.#room) this.#turnAway();
    this.#room = room;
    const { above, shown, below } = this.#locate(room, first, room.unread.urgent);
    const unsentAbove = this.#locate(room, first, unsent).above;
    const now = performance.now();
    if (shown.some((key) => !this.#since.has(key))) setTimeout(this.#onChange, GLANCE_MS + 1);
    this.#since = new Map(shown.map((key) => [key, this.#since.get(key) ?? now]));
    for (const [key, since] of this.#since) {
      if (now - since >= GLANCE_MS) room.unread.see(key);
    }
    this.#nearestAbove = above.at(-1) ?? unsentAbove.at(-1) ?? this.#cutLine() ?? "";
    this.#pointer.hidden = !this.#nearestAbove;
    this.#pointer.textContent = above.length
      ? `↑ ${above.length} urgent`
      : unsentAbove.length
        ? `↑ ${unsentAbove.length} unsent`
        : "↑ Start of this line";
    return below.length;
  }

  /** Returns the key of a line whose beginning is above the screen, and which fills most of it. */
  #cutLine() {
    const { top, height } = this.#scroller.getBoundingClientRect();
    return [...this.#scroller.querySelectorAll("li")].find((row) => {
      const box = row.getBoundingClientRect();
      return box.top + FIRST_ROW_PX < top && box.bottom > top + height / 2;
    })?.dataset.key;
  }

  /** Whoever turns away from a screen has looked at it. */
  #turnAway() {
    for (const key of this.#since.keys()) this.#room?.unread.see(key);
  }

  /**
   * @param {Room} room
   * @param {number} first
   * @param {Set<unknown>} keys
   */
  #locate({ entries }, first, keys) {
    /** @type {Record<"above" | "shown" | "below", string[]>} */
    const places = { above: [], shown: [], below: [] };
    if (!keys.size) return places;
    const screen = this.#scroller.getBoundingClientRect();
    const rows = new Map(
      [...this.#scroller.querySelectorAll("li")].map((row) => [row.dataset.key, row]),
    );
    entries.forEach(({ key }, index) => {
      if (!keys.has(key)) return;
      const box = rows.get(key)?.getBoundingClientRect();
      // A line is where its beginning is, since it may be taller than the screen.
      const start = box ? box.top + FIRST_ROW_PX : index < first ? -Infinity : Infinity;
      places[start < screen.top ? "above" : start > screen.bottom ? "below" : "shown"].push(key);
    });
    return places;
  }
}
