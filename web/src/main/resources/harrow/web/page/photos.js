// Prepares the photos that people choose. That takes a while, so a draft or a line first holds only
// the id of its photo, as `pending`. The original waits in IndexedDB, where it outlasts a reload.
import { withStore } from "./database.js";
import { shrink } from "./files.js";
import { namesStartingWith, recall } from "./saved.js";

/**
 * @template Result
 * @param {(store: IDBObjectStore) => IDBRequest<Result>} use
 * @returns {Promise<Result | undefined>}
 */
function withOriginals(use) {
  return withStore("", "originals", use);
}

export class Photos {
  /** @type {(id: string, photo: string) => void} */
  onReady = () => {};
  /** @type {Map<string, string>} For each that this tab has taken up, why it is not to be had. */
  #failures = new Map();
  #onChange;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#onChange = onChange;
  }

  /**
   * Returns the photo's id.
   * @param {File} file
   */
  begin(file) {
    const id = crypto.randomUUID();
    this.#prepare(id, file);
    return id;
  }

  /**
   * Returns why a pending photo will never be ready, or the empty string while it may. It takes up one
   * that another tab, or this one before a reload, has left unfinished.
   * @param {string | undefined} id
   */
  failure(id) {
    if (id && !this.#failures.has(id)) this.#prepare(id);
    return this.#failures.get(id ?? "") ?? "";
  }

  /** Deletes the originals that were removed from their drafts just before the page was closed. */
  async sweep() {
    for (const id of (await withOriginals((store) => store.getAllKeys())) ?? []) {
      if (namesStartingWith("").some((name) => recall(name).includes(String(id)))) continue;
      await withOriginals((store) => store.delete(id));
    }
  }

  /**
   * @param {string} id
   * @param {File} [chosen]
   */
  #prepare(id, chosen) {
    this.#failures.set(id, "");
    // It is read only if the photo is still pending when the work has ended.
    let failure = "The photo was lost: the page was closed too soon, or its storage is full.";
    const work = async () => {
      const kept = withOriginals((store) => (chosen ? store.put(chosen, id) : store.get(id)));
      const file = chosen ?? (await kept);
      if (!(file instanceof File)) return;
      await shrink(file).then(
        (photo) => this.onReady(id, photo),
        () => (failure = "That file is not a picture that this browser can read."),
      );
      await kept;
      await withOriginals((store) => store.delete(id));
    };
    void navigator.locks
      .request(`original ${id}`, work)
      .catch((problem) => console.debug("this browser forbids storage", problem))
      .finally(() => {
        this.#failures.set(id, failure);
        this.#onChange();
      });
  }
}
