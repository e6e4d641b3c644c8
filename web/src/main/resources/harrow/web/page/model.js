// All that the feed has said. It knows nothing of how that is shown.
/** @import {Entry, Health, Hello, Item, Line, LinkState, Presence} from "./types.js" */
import { namesStartingWith } from "./saved.js";
import { Unread } from "./unread.js";

/** As many as the server holds. Overflow forgets the oldest. */
const MOST_ENTRIES = 20_000;

export class Room {
  /** @type {Entry[]} Those of the server's earlier runs, and then this run's by their numbers. */
  entries = [];
  /** @type {Map<string, Entry>} */
  byKey = new Map();
  /** @type {Presence | undefined} */
  presence;
  /** @type {Map<string, string>} For a device and a subject, the key of the latest line. */
  #latest = new Map();
  /** @type {Map<string, Set<number>>} For each run, its numbers of lines that were here already. */
  #retold = new Map();

  /** @param {string} name Under which the phone remembers how far it has been read. */
  constructor(name) {
    this.unread = new Unread(name);
  }

  /**
   * Returns whether the entry is new. One that has changed may come after later ones.
   * @param {Entry} entry
   */
  put(entry) {
    const earlier = this.byKey.get(entry.key);
    if (earlier) {
      // A later run tells of kept lines again. They stay where the person has seen them.
      if (earlier.run !== entry.run) {
        this.#retold.set(entry.run, (this.#retold.get(entry.run) ?? new Set()).add(entry.n));
      }
      const changed = { ...entry, run: earlier.run, n: earlier.n };
      if (changed.type === "note") changed.at = earlier.at;
      this.entries[this.entries.lastIndexOf(earlier)] = changed;
      this.byKey.set(entry.key, changed);
      if (changed.type === "line") this.#markReplaced(changed);
      return false;
    }
    const before = this.entries.findLastIndex((each) => each.run !== entry.run || each.n < entry.n);
    this.entries.splice(before + 1, 0, entry);
    this.byKey.set(entry.key, entry);
    if (entry.type === "line") this.#markReplaced(entry);
    const oldest = this.entries.length > MOST_ENTRIES && this.entries.shift();
    if (oldest) {
      this.byKey.delete(oldest.key);
      this.unread.see(oldest.key);
      if (oldest.type === "line" && this.#latest.get(topic(oldest)) === oldest.key) {
        this.#latest.delete(topic(oldest));
      }
    }
    return true;
  }

  /**
   * Shows a line that only the phone remembers, among the others of its kind and before the rest.
   * @param {Line} line
   */
  putExpired(line) {
    if (this.byKey.has(line.key)) return;
    const shown = expire({ ...line, run: line.key, n: 1, version: line.key });
    const next = this.entries.findIndex((each) => each.run !== each.key || each.at > line.at);
    this.entries.splice(next < 0 ? this.entries.length : next, 0, shown);
    this.byKey.set(line.key, shown);
  }

  /** @param {Line} line */
  #markReplaced(line) {
    if (line.subject === undefined) return;
    const rival = this.byKey.get(this.#latest.get(topic(line)) ?? "");
    if (rival?.type === "line" && rival !== line && !line.inConflict) {
      // The server is told no line after its replacement.
      const older = this.entries.lastIndexOf(rival) > this.entries.lastIndexOf(line) ? line : rival;
      older.replaced = true;
      older.version += " replaced";
    }
    if (!line.replaced) this.#latest.set(topic(line), line.key);
  }

  /**
   * Returns how many entries are lacking just before one.
   * @param {Entry} entry
   * @param {Entry | undefined} previous
   */
  lackingBefore({ run, n }, previous) {
    const after = previous?.run === run ? previous.n : 0;
    if (n === after + 1) return 0;
    const retold = [...(this.#retold.get(run) ?? [])].filter((each) => each > after && each < n);
    return n - after - 1 - retold.length;
  }
}

/**
 * No server saw it end, so any of those that it was owed to may have got it.
 * @param {Line} line
 */
function expire(line) {
  if (line.tally) line.tally = { ...line.tally, owed: { count: 0, names: [] }, expired: true };
  line.version += " expired";
  return line;
}

/** @param {Line} line */
function topic({ device, subject }) {
  return `${device} ${subject}`;
}

/**
 * Invitations take a name in any capitals for one person.
 * @param {string} one
 * @param {string} other
 */
function isSamePerson(one, other) {
  return one.toUpperCase() === other.toUpperCase();
}

/** @param {Hello} hello */
function savedSpelling({ node, person }) {
  return ["out", "draft", "joined", "read", "owed"]
    .flatMap((kind) => namesStartingWith(`${kind}/${node}/`))
    .map((name) => name.split("/")[2] ?? "")
    .find((saved) => isSamePerson(saved, person));
}

export class Model {
  /** @type {Map<string, Room>} */
  rooms = new Map();
  /** @type {Hello | undefined} */
  hello;
  /** @type {LinkState} */
  link = "connecting";
  /** @type {Health} */
  health = "down";
  rev = 0;
  /** The server's clock when the feed was last current. */
  currentAt = 0;
  /** @type {(item?: Item) => void} */
  onChange = () => {};
  /** The person's name, with the capitals under which the phone holds their words. */
  #spelling = "";
  /** @type {Set<Line>} Those that an earlier run of the server last showed as still owed. */
  #untold = new Set();

  get run() {
    return this.hello?.run ?? "";
  }

  /** Another node or person at this address must not use what the phone has saved for this one. */
  get owner() {
    return `${this.hello?.node}/${this.#spelling}`;
  }

  /** Whether what the node last said is still true, as far as anyone here can know. */
  get isCurrent() {
    return this.link === "live" && this.health === "up";
  }

  /** @param {string} group */
  room(group) {
    const room = this.rooms.get(group) ?? new Room(`read/${this.owner}/${group}`);
    this.rooms.set(group, room);
    return room;
  }

  /** @param {string} group */
  canSend(group) {
    const phase = this.rooms.get(group)?.presence?.phase;
    return this.isCurrent && (phase === "open" || phase === "rekeying");
  }

  /** @param {Entry} entry */
  isOwn(entry) {
    return (
      entry.type === "line" &&
      entry.device === this.hello?.node &&
      isSamePerson(entry.person, this.hello.person) &&
      (entry.proved || !!entry.fate)
    );
  }

  /** @param {Item} item */
  take(item) {
    if (item.type !== "hello") this.rev = item.rev;
    switch (item.type) {
      case "hello":
        this.#greet(item);
        break;
      case "live":
        this.link = "live";
        this.currentAt = item.at;
        this.#expireUntold();
        break;
      case "node":
        this.health = item.health;
        break;
      case "group":
        this.room(item.group).presence = item;
        break;
      case "line":
      case "note":
        this.#place({ ...item, run: this.run, version: `${this.run} ${item.rev}` });
        break;
    }
    this.onChange(item);
  }

  /** @param {boolean} denied */
  lose(denied) {
    this.link = denied ? "denied" : "lost";
    if (denied) {
      this.rooms.clear();
      this.rev = 0;
    }
    this.onChange();
  }

  /** @param {Hello} hello */
  #greet(hello) {
    if (hello.node !== this.hello?.node) this.rooms.clear();
    if (hello.run !== this.run) {
      this.rev = 0;
      for (const room of this.rooms.values()) {
        room.presence = undefined;
        for (const entry of room.entries) {
          if (entry.type === "line" && entry.fate?.result === "sending") {
            entry.fate = { result: "forgotten" };
          }
          if (entry.type === "line" && entry.tally?.owed.count && !entry.tally.expired) {
            this.#untold.add(entry);
          }
        }
      }
    }
    if (hello.node !== this.hello?.node || !isSamePerson(hello.person, this.hello.person)) {
      this.#spelling = savedSpelling(hello) ?? hello.person;
    }
    this.hello = hello;
    this.link = "behind";
  }

  /** A server says nothing of the lines that have expired before it started. */
  #expireUntold() {
    for (const line of this.#untold) {
      const isShown = this.rooms.get(line.group)?.byKey.get(line.key) === line;
      if (isShown && (line.expiresAt ?? Infinity) > this.currentAt) continue;
      this.#untold.delete(line);
      if (isShown) expire(line);
    }
  }

  /** @param {Entry} entry */
  #place(entry) {
    const room = this.room(entry.group);
    if (room.put(entry) && entry.type === "line" && !this.isOwn(entry)) {
      room.unread.add(entry, this.currentAt > 0 && !entry.fromLog);
    }
  }
}
