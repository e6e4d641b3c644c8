// The scrolling list. However long the group's talk, only a window of its rows is in the document.
/** @import {Model} from "./model.js" */
/** @import {Outbox} from "./outbox.js" */
import { byId } from "./dom.js";
import { Room } from "./model.js";
import { holeRow, lineRow, noteRow, unsentRow } from "./rows.js";
import { Sight } from "./sight.js";
import { unsent } from "./words.js";

const WINDOW = 120;
const STEP = 30;
/** How near an edge the window moves, and how near the end the list follows new lines, in pixels. */
const NEAR_EDGE = 400;
const NEAR_END = 40;

/** A list whose rows are rebuilt only when their names change. */
class Rows {
  /** @type {Map<string, HTMLElement>} */
  #shown = new Map();

  /** @param {string} id */
  constructor(id) {
    this.list = byId(id, HTMLElement);
  }

  /** @param {[name: string, build: () => HTMLElement][]} wanted */
  show(wanted) {
    const next = new Map(wanted.map(([name, build]) => [name, this.#shown.get(name) ?? build()]));
    for (const [name, row] of this.#shown) {
      if (!next.has(name)) row.remove();
    }
    let place = this.list.firstChild;
    for (const row of next.values()) {
      if (row === place) place = row.nextSibling;
      else this.list.insertBefore(row, place);
    }
    this.#shown = next;
  }
}

export class Transcript {
  #scroller = byId("scroller", HTMLElement);
  #latest = byId("latest", HTMLButtonElement);
  #said = new Rows("rows");
  #unsent = new Rows("unsent");
  #following = true;
  #firstKey = "";
  /** The key of a line that the next drawing brings onto the screen. */
  #sought = "";
  #sight;
  #scrolledTo = 0;
  #group = "";
  #model;
  #outbox;
  #onChange;

  /**
   * @param {Model} model
   * @param {Outbox} outbox
   * @param {() => void} onChange
   */
  constructor(model, outbox, onChange) {
    this.#model = model;
    this.#outbox = outbox;
    this.#onChange = onChange;
    this.#sight = new Sight((key) => {
      this.#sought = key;
      onChange();
    }, onChange);
    this.#scroller.addEventListener("scroll", onChange, { passive: true });
    this.#scroller.addEventListener("keydown", ({ key }) => key === "End" && this.follow());
    this.#latest.addEventListener("click", () => this.follow());
    new ResizeObserver(onChange).observe(this.#scroller);
  }

  /** Goes to the latest line, and stays there. */
  follow() {
    this.#following = true;
    this.#scrolledTo = this.#scroller.scrollTop;
    this.#onChange();
  }

  /** @param {string} group */
  draw(group) {
    const room = this.#model.rooms.get(group) ?? new Room("read");
    const first = this.#chooseWindow(room, group !== this.#group);
    this.#group = group;
    this.#firstKey = room.entries[first]?.key ?? "";
    this.#keepingPlace(() => {
      this.#drawEntries(room, first);
      this.#drawUnsent(room, first + WINDOW >= room.entries.length);
    });
    const { unread } = room;
    // Until the feed has caught up, lines may still come that are older than the latest.
    if (this.#following && !document.hidden && this.#model.link === "live") unread.catchUp();
    const stuck = new Set(this.#outbox.stuck(group).map(({ line }) => line));
    const urgentBelow = this.#sight.draw(room, first, stuck);
    const fresh = unread.plain + urgentBelow;
    const urgent = urgentBelow ? `, ${urgentBelow} urgent` : "";
    this.#latest.hidden = this.#following;
    this.#latest.className = urgent ? "bad" : "plain";
    this.#latest.textContent = fresh ? `↓ ${fresh} new${urgent}` : "↓ Latest";
  }

  /**
   * Returns the index of the first entry to show.
   * @param {Room} room
   * @param {boolean} afresh
   */
  #chooseWindow(room, afresh) {
    const { scrollTop, scrollHeight, clientHeight } = this.#scroller;
    const below = scrollHeight - scrollTop - clientHeight;
    const last = Math.max(0, room.entries.length - WINDOW);
    const first = Math.max(
      0,
      room.entries.findLastIndex((entry) => entry.key === this.#firstKey),
    );
    if (this.#sought && !afresh) {
      this.#following = false;
      const index = room.entries.findLastIndex((entry) => entry.key === this.#sought);
      return Math.min(last, Math.max(0, index - WINDOW / 2));
    }
    if (scrollTop < this.#scrolledTo && below > 1) this.#following = false;
    else if (first >= last && below < NEAR_END && scrollTop > this.#scrolledTo)
      this.#following = true;
    if (afresh || scrollHeight <= clientHeight) this.#following = true;
    if (this.#following) return last;
    if (scrollTop < NEAR_EDGE) return Math.max(0, first - STEP);
    return Math.min(last, below < NEAR_EDGE ? first + STEP : first);
  }

  /**
   * Whatever is added or removed above them, the rows that a person is reading stay where they are.
   * @param {() => void} change
   */
  #keepingPlace(change) {
    const scroller = this.#scroller;
    const rows = this.#following ? [] : [...this.#said.list.querySelectorAll("li")];
    const anchors = rows
      .map((row) => ({ row, top: row.offsetTop }))
      .filter(({ top }) => top >= scroller.scrollTop);
    const before = scroller.scrollTop;
    change();
    const anchor = anchors.find(({ row }) => row.isConnected);
    const sought = this.#said.list.querySelector(`[data-key="${CSS.escape(this.#sought)}"]`);
    this.#sought = "";
    if (this.#following) scroller.scrollTop = scroller.scrollHeight;
    else if (sought)
      sought.scrollIntoView({
        block: sought.clientHeight < scroller.clientHeight ? "center" : "start",
      });
    else if (anchor && anchor.row.offsetTop !== anchor.top)
      scroller.scrollTop = before + anchor.row.offsetTop - anchor.top;
    this.#scrolledTo = scroller.scrollTop;
  }

  /**
   * @param {Room} room
   * @param {number} first
   */
  #drawEntries(room, first) {
    const { entries } = room;
    /** @type {[string, () => HTMLElement][]} */
    const wanted = [];
    const today = new Date().toDateString();
    let previous = entries[first - 1];
    for (const entry of entries.slice(first, first + WINDOW)) {
      const name = `${entry.version} ${today}`;
      const missed = room.lackingBefore(entry, previous);
      if (missed > 0 && this.#model.link !== "behind")
        wanted.push([`${name} after ${missed}`, () => holeRow(missed)]);
      if (entry.type === "note") {
        wanted.push([name, () => noteRow(entry)]);
      } else {
        const typed = this.#outbox.lines.find(({ line }) => line === entry.key);
        const waiting = entry.fate?.result === "sending" && this.#model.isCurrent;
        wanted.push([
          `${name} ${entry.fate?.result} ${waiting} ${typed?.fate?.result}`,
          () => lineRow(entry, typed, this.#model, this.#outbox),
        ]);
      }
      previous = entry;
    }
    this.#said.show(wanted);
  }

  /**
   * @param {Room} room
   * @param {boolean} atEnd
   */
  #drawUnsent(room, atEnd) {
    this.#unsent.show(
      this.#outbox.lines
        .filter(({ group, line }) => atEnd && group === this.#group && !room.byKey.has(line ?? ""))
        .map((line) => [
          `${line.id} ${JSON.stringify(unsent(line, this.#model, this.#outbox))}`,
          () => unsentRow(line, this.#model, this.#outbox),
        ]),
    );
  }
}
