// The phone remembers the start of each line of its person's that some device is still owed. If one
// expires while no server runs, nothing else can tell its author so after a reload.
/** @import {Model} from "./model.js" */
/** @import {Line} from "./types.js" */
import { forget, namesStartingWith, recall, save } from "./saved.js";

/** These two keep the storage free for unsent lines. Overflow remembers no more. */
const MOST_LINES = 200;
const MOST_LETTERS = 200;
/** How long an expired line goes on being shown, from the first time that it was. */
const SHOWN_MS = 86_400_000;

export class Owed {
  #model;

  /** @param {Model} model */
  constructor(model) {
    this.#model = model;
  }

  get #folder() {
    return `owed/${this.#model.owner}/`;
  }

  /** @param {Line} line */
  learn(line) {
    const name = `${this.#folder}${line.group}/${line.key}`;
    if (!line.tally || line.tally.expired || !this.#model.isOwn(line)) return;
    if (!line.tally.owed.count) {
      forget(name);
    } else if (recall(name) || (line.fate && namesStartingWith(this.#folder).length < MOST_LINES)) {
      const letters = [...line.text];
      const text = letters.slice(0, MOST_LETTERS).join("") + (letters[MOST_LETTERS] ? "…" : "");
      save(name, JSON.stringify({ ...line, text: text || "(a photo)", file: undefined }));
    }
  }

  /** Shows those that have expired, unless the page has them. The feed must be current. */
  review() {
    const { currentAt, rooms } = this.#model;
    for (const name of namesStartingWith(this.#folder)) {
      /** @type {Line & {shownAt?: number}} */
      const line = JSON.parse(recall(name));
      if ((line.expiresAt ?? 0) > currentAt) continue;
      if (currentAt - (line.shownAt ?? currentAt) > SHOWN_MS) {
        forget(name);
        continue;
      }
      if (!line.shownAt) save(name, JSON.stringify({ ...line, shownAt: currentAt }));
      rooms.get(line.group)?.putExpired(line);
    }
  }
}
