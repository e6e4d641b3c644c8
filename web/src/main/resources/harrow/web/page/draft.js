// What a person has typed for a group, and has yet to send. A draft is saved in one place and belongs
// to one tab, which holds its lock. So no copy is left to come back, or to be sent a second time.
import { moveTabDrafts } from "./earlier.js";
import { forget, namesStartingWith, recall, save } from "./saved.js";

/** @typedef {{text: string, photo: string, pending: string, urgent: string}} Content */

/** Each is saved apart, so that a key does not write the photo again. */
const PARTS = /** @type {const} */ ([
  ["text", ""],
  ["photo", "/photo"],
  ["pending", "/pending"],
  ["urgent", "/urgent"],
]);

/** Under this ending a draft has the id of the line that it will become. */
const LINE = "/line";

/** A draft's key is its name, `draft/NODE/PERSON/GROUP`, and then a space and an id, if it has one. */
const KEY = /^(draft\/[^/]*\/[^/]*\/[^/ ]+)( [^/]+)?/;

/** The page from before a reload may take a moment to let go. A duplicated tab waits in vain. */
const HANDOVER_MS = 1500;

/**
 * Returns whether this tab has got a lock, which it then holds until it is closed.
 * @param {string} key
 * @param {LockOptions} options
 * @returns {Promise<boolean>}
 */
function hold(key, options) {
  return new Promise((answer) => {
    navigator.locks
      .request(key, options, (lock) => (lock ? new Promise(() => answer(true)) : answer(false)))
      .catch(() => answer(false));
  });
}

export class Draft {
  /** @type {Content} `pending` names a photo that is being prepared: see photos.js. */
  content = { text: "", photo: "", pending: "", urgent: "" };
  /** @type {Set<string>} The parts that the browser has refused to save. */
  unsaved = new Set();
  #key;
  #lineId;

  /** @param {string} key */
  constructor(key) {
    this.#key = key;
    for (const [part, ending] of PARTS) this.content[part] = recall(key + ending);
    this.#lineId = recall(key + LINE) || crypto.randomUUID();
  }

  get lineId() {
    return this.#lineId;
  }

  /** Empties it, since it has become a line. */
  spend() {
    this.#lineId = crypto.randomUUID();
    this.change({ text: "", photo: "", pending: "", urgent: "" });
  }

  get isEmpty() {
    return !this.content.text && !this.content.photo && !this.content.pending;
  }

  /** @param {Partial<Content>} parts */
  change(parts) {
    this.content = { ...this.content, ...parts };
    for (const [part, ending] of PARTS.filter(([each]) => each in parts)) {
      const value = this.content[part];
      const isSaved = !!value && save(this.#key + ending, value);
      if (!isSaved) forget(this.#key + ending);
      if (value && !isSaved) this.unsaved.add(part);
      else this.unsaved.delete(part);
    }
    if (this.isEmpty) forget(this.#key + LINE);
    else save(this.#key + LINE, this.#lineId);
  }
}

export class Drafts {
  /** @type {Map<string, Draft>} By name. */
  #held = new Map();

  /**
   * Takes this tab's drafts, and then those of closed tabs, before there is a box to type in.
   * @param {Set<string>} sent The ids of lines, whose drafts a kill may have brought back.
   */
  async claim(sent) {
    moveTabDrafts();
    const keys = new Set(namesStartingWith("draft/").flatMap((each) => KEY.exec(each)?.[0] ?? []));
    for (const key of keys) {
      if (sent.has(recall(key + LINE))) new Draft(key).spend();
    }
    const saved = [...keys].map((key) => ({ key, name: KEY.exec(key)?.[1] ?? "" }));
    const own = saved.filter(({ key, name }) => recall(`held/${name}`, "tab") === key);
    const signal = AbortSignal.timeout(HANDOVER_MS);
    await Promise.all(
      own.map(async ({ key, name }) => (await hold(key, { signal })) && this.#take(name, key)),
    );
    for (const { key, name } of saved) {
      if (this.#held.has(name) || new Draft(key).isEmpty) continue;
      if (await hold(key, { ifAvailable: true })) this.#take(name, key);
    }
  }

  /**
   * @param {string} owner
   * @param {string} group
   */
  of(owner, group) {
    const name = `draft/${owner}/${group}`;
    const held = this.#held.get(name);
    if (held) return held;
    const key = `${name} ${crypto.randomUUID()}`;
    void hold(key, {});
    return this.#take(name, key);
  }

  all() {
    return [...this.#held.values()];
  }

  /**
   * Returns the groups for which something has been typed.
   * @param {string} owner
   */
  groups(owner) {
    const folder = `draft/${owner}/`;
    return [...this.#held]
      .filter(([name, draft]) => name.startsWith(folder) && !draft.isEmpty)
      .map(([name]) => name.slice(folder.length));
  }

  /**
   * @param {string} name
   * @param {string} key
   */
  #take(name, key) {
    const draft = new Draft(key);
    // One that an earlier version saved has no id yet.
    draft.change({});
    this.#held.set(name, draft);
    save(`held/${name}`, key, "tab");
    return draft;
  }
}
