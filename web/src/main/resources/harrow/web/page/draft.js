// What a person has typed for one group in this tab, and has yet to send. The tab's own storage
// carries it across a reload. A copy that no other tab writes to outlasts the tab.
import { shrink } from "./files.js";
import { forget, namesStartingWith, recall, save } from "./saved.js";

/** @typedef {{text: string, photo: string, urgent: string}} Content */

/** Each is saved apart, so that a key does not write the photo again. */
const PARTS = /** @type {const} */ ([
  ["text", ""],
  ["photo", "/photo"],
  ["urgent", "/urgent"],
]);

/**
 * @param {string} name
 * @param {"tab" | "browser"} scope
 */
function read(name, scope) {
  const content = { text: "", photo: "", urgent: "" };
  for (const [part, ending] of PARTS) content[part] = recall(name + ending, scope);
  return content;
}

export class Draft {
  /** How much text has been sent from its front. */
  sentLength = 0;
  /** @type {Promise<boolean> | undefined} While a photo is shrunk: whether it became the draft's. */
  preparing;
  #name;
  #copy = "";

  /**
   * @param {string} name
   * @param {string} group
   */
  constructor(name, group) {
    this.#name = name;
    this.group = group;
    const own = read(name, "tab");
    const found = [own, ...this.#copies().map((copy) => read(copy, "browser"))];
    /** @type {Content} */
    this.content = found.find(({ text, photo }) => text || photo) ?? own;
    // A tab that takes this one's copy over cannot tell that this one is still open.
    addEventListener("storage", ({ key }) => {
      for (const [part, ending] of PARTS) {
        const value = this.content[part];
        const copy = this.#copy + ending;
        if (this.#copy && value && key?.endsWith(copy)) save(copy, value);
      }
    });
  }

  /** @param {Partial<Content>} parts */
  change(parts) {
    const before = this.content;
    this.content = { ...before, ...parts };
    const isFirst = !this.#copy;
    if (isFirst) {
      this.#forgetCopiesOf(before);
      this.#copy = `${this.#name} ${crypto.randomUUID()}`;
    }
    for (const [part, ending] of PARTS) {
      const value = this.content[part];
      if (!isFirst && value === before[part]) continue;
      if (!save(this.#name + ending, value, "tab")) forget(this.#name + ending, "tab");
      if (!value || !save(this.#copy + ending, value)) forget(this.#copy + ending);
    }
  }

  /**
   * Fails if the file is no picture. A later choice, or a removal, overrides one that is under way.
   * @param {File} file
   */
  attach(file) {
    /** @type {Promise<boolean>} */
    const preparing = shrink(file)
      .then((photo) => {
        if (this.preparing === preparing) this.change({ photo });
        return this.preparing === preparing;
      })
      .finally(() => {
        if (this.preparing === preparing) this.preparing = undefined;
      });
    return (this.preparing = preparing);
  }

  removePhoto() {
    this.preparing = undefined;
    this.change({ photo: "" });
  }

  /** Those of all tabs, and the one copy that earlier versions of the page kept. */
  #copies() {
    const owners = namesStartingWith(`${this.#name} `).map((each) =>
      each.replace(/\/(photo|urgent)$/, ""),
    );
    return [...new Set(owners), this.#name];
  }

  /** @param {Content} content */
  #forgetCopiesOf(content) {
    for (const copy of this.#copies()) {
      const held = read(copy, "browser");
      if (PARTS.every(([part]) => held[part] === content[part])) {
        for (const [, ending] of PARTS) forget(copy + ending);
      }
    }
  }
}
