// Typed lines stay on the phone until another device has them, or the node keeps them for one. They
// are handed in as often as it takes, and the server sends each at most once: see Posts.java.
/** @import {Model} from "./model.js" */
/** @import {Photos} from "./photos.js" */
/** @import {Fate, Post, Tally, Tried, Typed} from "./types.js" */
import { dropAttempt, logAttempt, loggedAttempts } from "./attempts.js";
import { complain } from "./dom.js";
import { ask, askAtLength, holder, REQUEST_MS, withSlot } from "./link.js";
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

/** @param {Tally} tally */
function isForOthers({ stored, owed, expired }) {
  return stored.count > 1 || (owed.count > 0 && !expired);
}

/** @param {Typed} line */
function photoBytes({ photo }) {
  return (photo.length * 3) / 4 - photo.slice(-2).replace(/[^=]/g, "").length;
}

/**
 * @param {Typed} one
 * @param {Typed} other
 */
function areAlike(one, other) {
  return (
    one.group === other.group && one.text === other.text && photoBytes(one) === photoBytes(other)
  );
}

/** Each tab notes its own tries, so that it can take back one that came to nothing, and no other. */
const TAB = crypto.randomUUID();

/** @param {string} id */
function triesOf(id) {
  return namesStartingWith(`tried/${id}/`);
}

/** Far longer than any browser takes to write its storage. */
const LOG_LASTS_MS = 3_600_000;

/** Replays the log over storage that a kill has taken back. Returns the ids of the lines in it. */
export async function recoverLines() {
  const attempts = await loggedAttempts();
  for (const { id, folder, at, line } of attempts) {
    const isSaved = !!recall(folder + id);
    if (line) {
      if (!isSaved) save(folder + id, JSON.stringify(line));
      else if (!triesOf(id).length) save(`tried/${id}/${TAB}`, JSON.stringify(line.tried));
    } else if (isSaved) {
      for (const name of [folder + id, ...triesOf(id)]) forget(name);
    } else if (Date.now() - at > LOG_LASTS_MS) {
      void dropAttempt(id);
    }
  }
  return new Set(attempts.map(({ id }) => id));
}

export class Outbox {
  /** @type {Typed[]} A copy of what is saved, oldest first. Other tabs change that too. */
  lines = [];
  /** @type {Set<string>} Those that the server has taken since the feed was last opened. */
  #handedIn = new Set();
  /** @type {Set<boolean>} Urgent lines and others are each handed in one at a time. */
  #busy = new Set();
  #model;
  #photos;
  #onChange;

  /**
   * @param {Model} model
   * @param {Photos} photos
   * @param {() => void} onChange
   */
  constructor(model, photos, onChange) {
    this.#model = model;
    this.#photos = photos;
    this.#onChange = onChange;
    addEventListener("storage", ({ key }) => {
      if (key === null || key.includes(this.#folder) || key.includes("tried/")) this.#reload();
    });
  }

  get #folder() {
    return `out/${this.#model.owner}/`;
  }

  reconnected() {
    this.#handedIn.clear();
    this.#reload();
  }

  /**
   * Returns whether the line is safely on the phone.
   * @param {string} id
   * @param {Pick<Typed, "group" | "text" | "photo" | "pending" | "urgent" | "typedAt">} line
   */
  add(id, { group, text, photo, pending, urgent, typedAt }) {
    const order = (this.lines.at(-1)?.order ?? 0) + 1;
    const saved = this.#save({ id, group, text, photo, pending, urgent, typedAt, order });
    this.flush();
    return saved;
  }

  /**
   * Gives a line the photo that it was waiting for.
   * @param {string} pending
   * @param {string} photo
   */
  complete(pending, photo) {
    const line = this.#load(this.lines.find((each) => each.pending === pending)?.id ?? "");
    if (line?.pending && this.#save({ ...line, photo, pending: "" })) this.flush();
  }

  /**
   * Returns why a line's photo will never be ready, or the empty string.
   * @param {Typed} line
   */
  photoFailure(line) {
    return this.#photos.failure(line.pending);
  }

  /**
   * Returns a group's lines that are not on their way, which their author must not overlook.
   * @param {string} group
   */
  stuck(group) {
    const canSend = this.#model.canSend(group);
    return this.lines.filter(
      (line) =>
        line.group === group &&
        (hasFailed(line.fate) || this.photoFailure(line) || (!canSend && !line.line)),
    );
  }

  /**
   * It goes without a photo that could not be prepared.
   * @param {Typed} line
   */
  sendAgain({ id }) {
    const line = this.#load(id);
    if (!line) return;
    if (this.add(crypto.randomUUID(), { ...line, pending: "" })) this.discard(line);
    else complain("Not sent: this browser's storage is full.");
  }

  /** @param {Typed} line */
  discard(line) {
    void logAttempt({ id: line.id, folder: this.#folder, at: Date.now() });
    forget(this.#folder + line.id);
    for (const name of triesOf(line.id)) forget(name);
    this.#handedIn.delete(line.id);
    this.#reload();
  }

  /** @param {Post} post */
  learn({ id, fate, line }) {
    const typed = this.#load(id);
    if (!typed) return;
    if (line && line !== typed.line) this.#tellApart(typed, line);
    if (isSafe(fate)) this.discard(typed);
    else this.#save({ ...typed, fate, line: line ?? typed.line });
  }

  /**
   * @param {Typed} typed
   * @param {string} key Its entry, which no other line with the same words may be taken for.
   */
  #tellApart(typed, key) {
    for (const { id } of this.lines.filter((each) => areAlike(each, typed))) {
      const other = id !== typed.id && this.#load(id);
      if (other && other.tried) this.#save({ ...other, isNot: [...(other.isNot ?? []), key] });
    }
  }

  /** Lets go of the lines that the node keeps for some other device. */
  release() {
    for (const typed of this.lines) {
      const entry = this.#model.rooms.get(typed.group)?.byKey.get(typed.line ?? "");
      if (entry?.type === "line" && entry.tally && isForOthers(entry.tally)) this.discard(typed);
    }
  }

  /**
   * Returns a saved line that may be this doubtful one: it has the same content, was saved after the
   * first try, and is no other line's. Only its author can be sure, who may have a second phone.
   * @param {Typed} line
   */
  twinOf(line) {
    if (line.fate?.result !== "forgotten" && line.fate?.result !== "unknown") return undefined;
    const alike = this.lines.filter((each) => each.tried && !each.line && areAlike(each, line));
    const free = (this.#model.rooms.get(line.group)?.entries ?? []).filter(
      (entry) =>
        entry.type === "line" &&
        entry.kept &&
        entry.text === line.text &&
        (entry.file?.bytes ?? 0) === photoBytes(line) &&
        this.#model.isOwn(entry),
    );
    for (const { id, tried, isNot } of alike) {
      const index = free.findIndex(
        ({ at, key }) => at >= (tried?.at ?? Infinity) && !isNot?.includes(key),
      );
      const [twin] = index < 0 ? [] : free.splice(index, 1);
      if (id === line.id) return twin;
    }
    return undefined;
  }

  flush() {
    this.#doubtStranded();
    for (const urgent of [true, false]) {
      if (this.#busy.has(urgent) || !this.#next(urgent)) continue;
      this.#busy.add(urgent);
      void this.#handInAll(urgent)
        .catch((problem) => console.debug("a line will be tried again", problem))
        .finally(() => this.#busy.delete(urgent));
    }
  }

  /**
   * This tab's invitation has ended, and the phone's own, so their lines may not go unasked under a
   * later one. If it is not known whose that was, nobody's may.
   */
  onDenied() {
    const folders = [this.#folder, holder() ? `out/${holder()}/` : "out/"];
    for (const name of folders.flatMap((folder) => namesStartingWith(folder))) {
      /** @type {Typed} */
      const line = JSON.parse(recall(name));
      if (!line.line && !hasFailed(line.fate)) {
        const result = line.tried || triesOf(line.id).length ? "forgotten" : "uninvited";
        save(name, JSON.stringify({ ...line, fate: { result } }));
      }
    }
    this.#reload();
  }

  /** A restarted server says this of such a line itself, but only in a group that it is in. */
  #doubtStranded() {
    const { isCurrent, run } = this.#model;
    for (const line of isCurrent ? this.lines : []) {
      const isOpen = line.tried && line.tried.run !== run && !hasFailed(line.fate);
      if (isOpen && !this.#model.canSend(line.group) && this.#load(line.id)) {
        this.#save({ ...line, fate: { result: "forgotten" } });
      }
    }
  }

  /**
   * No line overtakes one whose photo is being prepared.
   * @param {boolean} urgent
   */
  #next(urgent) {
    const next = this.lines.find(
      (line) =>
        line.urgent === urgent &&
        !hasFailed(line.fate) &&
        !this.photoFailure(line) &&
        !this.#handedIn.has(line.id) &&
        this.#model.canSend(line.group),
    );
    return next && !next.pending ? this.#load(next.id) : undefined;
  }

  /** @param {boolean} urgent */
  async #handInAll(urgent) {
    for (let line = this.#next(urgent); line; line = this.#next(urgent)) {
      if (!(await (line.photo ? this.#upload(line) : this.#handIn(line)))) return;
    }
  }

  /**
   * Tabs take turns. The one in use waits for no other, which may be frozen.
   * @param {Typed} line
   */
  #upload(line) {
    return withSlot("photo", async (hasSlot) => {
      const latest = this.#load(line.id);
      return !!latest && (hasSlot || document.hasFocus()) && this.#handIn(latest);
    });
  }

  /**
   * Returns false if it must be tried again, which the feed's next beat does.
   * @param {Typed} line
   */
  async #handIn(line) {
    const { run, rev, currentAt } = this.#model;
    const tried = line.tried ?? { run, since: rev, at: currentAt };
    const note = `tried/${line.id}/${TAB}`;
    const isFirst = !recall(note);
    if (!save(note, JSON.stringify(tried))) return false;
    this.#reload();
    const { id, group, text, photo, urgent } = line;
    await logAttempt({ id, folder: this.#folder, at: Date.now(), line: { ...line, tried } });
    if (!this.#load(id)) {
      // It was let go meanwhile, and that must be the log's last word.
      this.discard(line);
      return true;
    }
    const waitedMin = Math.max(0, Math.floor((Date.now() - line.typedAt) / 60_000));
    const beganAt = Date.now();
    const said = { id, group, text, photo, urgent, waitedMin, run: tried.run, since: tried.since };
    const response = await (photo ? askAtLength("say", said) : ask("say", said));
    const reason = (await response.text()).trim();
    if (response.ok) this.#handedIn.add(id);
    // A photo's second try may have been taken.
    const wasNeverTaken = isFirst && Date.now() - beganAt < REQUEST_MS;
    if ((response.status === 503 || response.status === 401) && wasNeverTaken) {
      // The server has not taken it, so its restart need not put the line in doubt.
      await dropAttempt(id);
      forget(note);
      this.#reload();
      if (response.status === 401 && !triesOf(id).length) {
        this.#save({ ...line, fate: { result: "uninvited" } });
      }
    }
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
    if (!json) return undefined;
    /** @type {Tried | undefined} */
    const tried = JSON.parse(recall(triesOf(id)[0] ?? "") || "null") ?? undefined;
    return { tried, ...JSON.parse(json) };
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
