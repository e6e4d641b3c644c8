// Which of a group's lines a person has yet to see. It is saved, since a reload is told all again.
/** @import {Line} from "./types.js" */
import { recall, save } from "./saved.js";

/** @typedef {{run: string, n: number, at: number}} Mark A line's number holds only in its run. */

/** Overflow forgets the oldest, which then counts as unseen at the next reload. */
const MOST_SEEN = 2000;

export class Unread {
  plain = 0;
  /** @type {Set<string>} The keys of urgent lines. Each stays until it has been on the screen. */
  urgent = new Set();
  /** @type {Mark} How far the person had read when the page was loaded. */
  #read;
  /** @type {Mark | undefined} The latest line, until that is saved as read. */
  #newest;
  #seenBefore;
  #name;

  /** @param {string} name */
  constructor(name) {
    this.#name = name;
    this.#read = JSON.parse(recall(name) || "null") ?? { run: "", n: 0, at: 0 };
    this.#seenBefore = new Set(this.#seen());
  }

  get all() {
    return this.plain + this.urgent.size;
  }

  /**
   * @param {Line} line
   * @param {boolean} isNews Whether it came after the page had first caught up.
   */
  add({ key, run, n, at, urgent }, isNews) {
    if (urgent) {
      if (!this.#seenBefore.has(key)) this.urgent.add(key);
    } else if (isNews || (run === this.#read.run ? n > this.#read.n : at > this.#read.at)) {
      this.plain++;
      if (run !== this.#newest?.run || n > this.#newest.n) this.#newest = { run, n, at };
    }
  }

  /** The person is at the latest line. */
  catchUp() {
    if (this.#newest) save(this.#name, JSON.stringify(this.#newest));
    this.#newest = undefined;
    this.plain = 0;
  }

  /** @param {string} key */
  see(key) {
    if (!this.urgent.delete(key)) return;
    save(`${this.#name} urgent`, JSON.stringify([...this.#seen(), key].slice(-MOST_SEEN)));
  }

  /** @returns {string[]} */
  #seen() {
    return JSON.parse(recall(`${this.#name} urgent`) || "[]");
  }
}
