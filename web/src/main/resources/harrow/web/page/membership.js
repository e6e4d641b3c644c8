// Which groups the server now offers, and getting into them. Nothing here changes the chosen group.
/** @import {Model} from "./model.js" */
/** @import {Standing} from "./types.js" */
import { complain } from "./dom.js";
import { ask } from "./link.js";
import { forget, namesStartingWith, recall, save } from "./saved.js";

export class Membership {
  /** @type {Set<string>} Those that the server is being asked to go back into. */
  #resuming = new Set();
  /** @type {Map<string, string>} For each join under way, what the feed had said of its group. */
  #joining = new Map();
  #model;
  #onChange;

  /**
   * @param {Model} model
   * @param {() => void} onChange
   */
  constructor(model, onChange) {
    this.#model = model;
    this.#onChange = onChange;
  }

  get #folder() {
    return `joined/${this.#model.owner}/`;
  }

  /** The groups that the server was in when this phone last heard of them. */
  #joined() {
    return namesStartingWith(this.#folder).map((name) => name.slice(this.#folder.length));
  }

  /** Returns the groups that the person is in, or may join. */
  groups() {
    const known = [...this.#model.rooms.keys(), ...this.#joined(), ...this.#joining.keys()];
    return known.filter((group) => this.standing(group) !== "unoffered");
  }

  /**
   * @param {string} group
   * @returns {Standing}
   */
  standing(group) {
    const { rooms, link } = this.#model;
    const presence = rooms.get(group)?.presence;
    if (link === "denied") return "unoffered";
    if (presence && presence.phase !== "offered" && presence.phase !== "closed") return "in";
    if (this.#joining.get(group) === this.#news(group)) return "joining";
    if (presence?.phase !== "closed" && recall(this.#folder + group)) return "in";
    if (presence) return presence.granted ? "offered" : "unoffered";
    return link !== "live" && rooms.has(group) ? "unknown" : "unoffered";
  }

  /** @param {string} group */
  #news(group) {
    return `${this.#model.run} ${this.#model.rooms.get(group)?.presence?.rev}`;
  }

  /** @param {string} group */
  async join(group) {
    this.#joining.set(group, this.#news(group));
    this.#onChange();
    const refusal = await ask("join", { group })
      .then(async (response) => (response.ok ? "" : (await response.text()).trim()))
      .catch(() => "this phone cannot reach its node");
    if (!refusal) return;
    this.#joining.delete(group);
    if (this.standing(group) !== "in") complain(`Could not join ${group}: ${refusal}.`);
    this.#onChange();
  }

  /** A restarted server has forgotten its groups. It goes back only where the device still belongs. */
  resume() {
    for (const [group, { presence }] of this.#model.rooms) {
      if (presence?.phase === "open") save(this.#folder + group, "yes");
      if (presence?.phase === "closed") forget(this.#folder + group);
    }
    for (const group of this.#joined()) {
      const phase = this.#model.rooms.get(group)?.presence?.phase ?? "offered";
      if (phase !== "offered" || !this.#model.isCurrent || this.#resuming.has(group)) continue;
      const name = this.#folder + group;
      this.#resuming.add(group);
      void ask("resume", { group })
        .then(({ status }) => status === 400 && forget(name))
        .catch((problem) => console.debug("the feed's next beat asks again", problem))
        .finally(() => {
          this.#resuming.delete(group);
          this.#onChange();
        });
    }
  }
}
