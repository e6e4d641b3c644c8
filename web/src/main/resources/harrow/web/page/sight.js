// Watches which urgent lines a person has had on the screen, and points to those above it.
/** @import {Room} from "./model.js" */
import { byId } from "./dom.js";

/** A burst of later lines carries a line across the screen faster than anybody reads. */
const GLANCE_MS = 1000;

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
   */
  draw(room, first) {
    if (room !== this.#room) this.#turnAway();
    this.#room = room;
    const { above, shown, below } = this.#locate(room, first);
    const now = performance.now();
    if (shown.some((key) => !this.#since.has(key))) setTimeout(this.#onChange, GLANCE_MS + 1);
    this.#since = new Map(shown.map((key) => [key, this.#since.get(key) ?? now]));
    for (const [key, since] of this.#since) {
      if (now - since >= GLANCE_MS) room.unread.see(key);
    }
    this.#nearestAbove = above.at(-1) ?? "";
    this.#pointer.hidden = !above.length;
    this.#pointer.textContent = `↑ ${above.length} urgent`;
    return below.length;
  }

  /** Whoever turns away from a screen has looked at it. */
  #turnAway() {
    for (const key of this.#since.keys()) this.#room?.unread.see(key);
  }

  /**
   * @param {Room} room
   * @param {number} first
   */
  #locate({ entries, unread }, first) {
    /** @type {Record<"above" | "shown" | "below", string[]>} */
    const places = { above: [], shown: [], below: [] };
    if (!unread.urgent.size) return places;
    const screen = this.#scroller.getBoundingClientRect();
    const rows = new Map(
      [...this.#scroller.querySelectorAll("li")].map((row) => [row.dataset.key, row]),
    );
    entries.forEach(({ key }, index) => {
      if (!unread.urgent.has(key)) return;
      const box = rows.get(key)?.getBoundingClientRect();
      const middle = box ? (box.top + box.bottom) / 2 : index < first ? -Infinity : Infinity;
      places[middle < screen.top ? "above" : middle > screen.bottom ? "below" : "shown"].push(key);
    });
    return places;
  }
}
