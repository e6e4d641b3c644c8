// Typed lines stay on the phone until the node's disk or another device has them. They are handed in
// as often as it takes, and the server sends each at most once: see Posts.java.
/** @import {Model} from "./model.js" */
/** @import {Fate, Post, Typed} from "./types.js" */
import { ask } from "./link.js";
import { forget, namesStartingWith, recall, save } from "./saved.js";

/**
 * Whether a line has ended in a way that leaves its author to decide what to do.
 * @param {Fate | undefined} fate
 */
export function hasFailed(fate) {
  return !!fate && fate.result !== "sending" && !isSafe(fate);
}

/** @param {Fate} fate */
function isSafe(fate) {
  return "reached" in fate && fate.reached.count > 1;
}

export class Outbox {
  /** @type {Typed[]} A copy of what is saved, oldest first. Other tabs change that too. */
  lines = [];
  /** @type {Set<string>} Those that the server has taken since the feed was last opened. */
  #handedIn = new Set();
  /** @type {Set<boolean>} Urgent lines and others are each handed in one at a time. */
  #busy = new Set();
  #model;
  #onChange;

  /**
   * @param {Model} model
   * @param {() => void} onChange
   */
  constructor(model, onChange) {
    this.#model = model;
    this.#onChange = onChange;
    addEventListener("storage", () => this.#reload());
  }

  /** Another node or person at this address must not send these under its own name. */
  get #folder() {
    return `out/${this.#model.hello?.node}/${this.#model.hello?.person}/`;
  }

  reconnected() {
    this.#handedIn.clear();
    this.#reload();
  }

  /**
   * Returns whether the line is safely on the phone.
   * @param {Pick<Typed, "group" | "text" | "photo" | "urgent" | "typedAt">} line
   */
  add({ group, text, photo, urgent, typedAt }) {
    const order = (this.lines.at(-1)?.order ?? 0) + 1;
    const saved = this.#save({
      id: crypto.randomUUID(),
      group,
      text,
      photo,
      urgent,
      typedAt,
      order,
    });
    this.flush();
    return saved;
  }

  /** @param {Typed} line */
  sendAgain(line) {
    if (this.#load(line.id) && this.add(line)) this.discard(line);
  }

  /** @param {Typed} line */
  discard(line) {
    forget(this.#folder + line.id);
    this.#handedIn.delete(line.id);
    this.#reload();
  }

  /** @param {Post} post */
  learn({ id, fate, line, kept }) {
    const typed = this.#load(id);
    if (typed && (kept || isSafe(fate))) this.discard(typed);
    else if (typed) this.#save({ ...typed, fate, line: line ?? typed.line });
  }

  flush() {
    for (const urgent of [true, false]) {
      if (this.#busy.has(urgent) || !this.#next(urgent)) continue;
      this.#busy.add(urgent);
      void this.#handInAll(urgent)
        .catch((problem) => console.debug("a line will be tried again", problem))
        .finally(() => this.#busy.delete(urgent));
    }
  }

  /** @param {boolean} urgent */
  #next(urgent) {
    const next = this.lines.find(
      (line) =>
        line.urgent === urgent &&
        !hasFailed(line.fate) &&
        !this.#handedIn.has(line.id) &&
        this.#model.canSend(line.group),
    );
    return next && this.#load(next.id);
  }

  /** @param {boolean} urgent */
  async #handInAll(urgent) {
    for (let line = this.#next(urgent); line; line = this.#next(urgent)) {
      if (!(await this.#handIn(line))) return;
    }
  }

  /**
   * Returns false if it must be tried again, which the feed's next beat does.
   * @param {Typed} line
   */
  async #handIn(line) {
    const tried = line.tried ?? { run: this.#model.run, since: this.#model.rev };
    if (!line.tried && !this.#save({ ...line, tried })) return false;
    const { id, group, text, photo, urgent } = line;
    const waitedMin = Math.max(0, Math.floor((Date.now() - line.typedAt) / 60_000));
    const response = await ask("say", { id, group, text, photo, urgent, waitedMin, ...tried });
    const reason = (await response.text()).trim();
    if (response.ok) this.#handedIn.add(id);
    if (response.status !== 400 && response.status !== 413) return response.ok;
    /** @type {Fate} An earlier run may have taken what this one refuses. */
    const fate =
      tried.run === this.#model.run ? { result: "refused", reason } : { result: "forgotten" };
    return this.#save({ ...line, tried, fate });
  }

  /**
   * @param {string} id
   * @returns {Typed | undefined}
   */
  #load(id) {
    const json = recall(this.#folder + id);
    return json ? JSON.parse(json) : undefined;
  }

  /** @param {Typed} line */
  #save(line) {
    const saved = save(this.#folder + line.id, JSON.stringify(line));
    this.#reload();
    return saved;
  }

  #reload() {
    this.lines = namesStartingWith(this.#folder)
      .flatMap((name) => this.#load(name.slice(this.#folder.length)) ?? [])
      .sort((one, other) => one.order - other.order);
    this.#onChange();
  }
}
