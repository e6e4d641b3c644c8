// The group that this tab shows, and writes to. Once it has one, only the person changes it, and in
// the handler of their own tap: no answer, restart, reload or other tab does.
/** @import {Drafts} from "./draft.js" */
/** @import {Membership} from "./membership.js" */
/** @import {Model} from "./model.js" */
/** @import {Outbox} from "./outbox.js" */
/** @import {Standing} from "./types.js" */
import { byId, complain, redraw } from "./dom.js";
import { recall, save } from "./saved.js";
import { Tabs } from "./tabs.js";

export class Groups {
  #chosen = recall("group", "tab");
  /** The chosen group or, until there is one, one that could be joined. */
  #shown = "";
  #isNaming = false;
  #wanted = byId("wanted", HTMLInputElement);
  #joiner = byId("joiner", HTMLFormElement);
  #tabs;
  #model;
  #membership;
  #outbox;
  #drafts;
  #onChange;

  /**
   * @param {Model} model
   * @param {Membership} membership
   * @param {Outbox} outbox
   * @param {Drafts} drafts
   * @param {() => void} onChange
   */
  constructor(model, membership, outbox, drafts, onChange) {
    this.#model = model;
    this.#membership = membership;
    this.#outbox = outbox;
    this.#drafts = drafts;
    this.#onChange = onChange;
    this.#tabs = new Tabs(
      (group) => this.#pick(group),
      () => this.#toggleNaming(),
      onChange,
    );
    // A group that turns up must not take the field away from somebody who is typing in it.
    this.#wanted.addEventListener("focus", () => (this.#isNaming = true));
    this.#wanted.addEventListener("keydown", ({ key }) => {
      if (key !== "Escape") return;
      this.#toggleNaming();
      byId("plus", HTMLElement).focus();
    });
    this.#joiner.addEventListener("submit", (event) => {
      event.preventDefault();
      const group = this.#wanted.hidden ? this.#shown : this.#wanted.value.trim();
      if (!group) return;
      this.#pick(group);
      void membership.join(group);
    });
  }

  /** @returns {{group: string, standing: Standing, isNaming: boolean}} */
  draw() {
    const { hello, link, rooms } = this.#model;
    const names = this.#names();
    this.#shown = this.#chosen || this.#chooseAtFirst(names);
    const group = hello ? this.#shown : "";
    const standing = this.#membership.standing(group);
    const mayName = !!hello?.mayName && link !== "denied";
    const isNaming = mayName && (this.#isNaming || (link === "live" && !group));
    const tabs = [...new Set(group ? [...names, group] : names)].map((name) => {
      const unread = name === group ? undefined : rooms.get(name)?.unread;
      const unsent = this.#outbox.stuck(name).length;
      return { name, plain: unread?.plain ?? 0, urgent: unread?.urgent.size ?? 0, unsent };
    });
    this.#tabs.draw(tabs, group, mayName, this.#model.currentAt > 0);
    this.#drawJoiner(group, standing, isNaming);
    return { group, standing, isNaming };
  }

  /** A group that is no longer offered stays for as long as something in it waits for the person. */
  #names() {
    const { rooms, hello } = this.#model;
    if (!hello) return [];
    return [
      ...this.#membership.groups(),
      ...[...rooms].filter(([, room]) => room.unread.all).map(([name]) => name),
      ...this.#outbox.lines.map((line) => line.group),
      ...this.#drafts.groups(this.#model.owner),
    ].sort();
  }

  /**
   * A new tab settles on the group that the browser last showed, or on the first that it can write to.
   * @param {string[]} names
   */
  #chooseAtFirst(names) {
    if (this.#model.link !== "live" || this.#isNaming) return this.#shown;
    const drafted = this.#drafts.groups(this.#model.owner);
    const first =
      names.find((name) => name === recall("group")) ??
      names.find((name) => this.#membership.standing(name) === "in") ??
      drafted[0];
    if (first) this.#choose(first);
    return first ?? names[0] ?? "";
  }

  /**
   * @param {string} group
   * @param {Standing} standing
   * @param {boolean} isNaming
   */
  #drawJoiner(group, standing, isNaming) {
    const isJoining = !isNaming && standing === "joining";
    const isOpen = isNaming || isJoining || standing === "offered";
    this.#joiner.hidden = !isOpen || this.#model.health === "revoked";
    this.#wanted.hidden = this.#wanted.disabled = !isNaming;
    const offer = byId("offer", HTMLElement);
    offer.hidden = isNaming;
    redraw(offer, group, () => [group]);
    const join = byId("join", HTMLButtonElement);
    join.disabled = isJoining;
    redraw(join, isJoining, () => [isJoining ? "Joining…" : "Join"]);
  }

  #toggleNaming() {
    this.#isNaming = !this.#isNaming;
    this.#wanted.value = "";
    // A phone raises its keyboard only for a field that is focused during the tap.
    this.draw();
    if (this.#isNaming) this.#wanted.focus();
    this.#onChange();
  }

  /** @param {string} group */
  #pick(group) {
    this.#choose(group);
    save("group", group);
    this.#isNaming = false;
    complain("");
    this.#onChange();
  }

  /** @param {string} group */
  #choose(group) {
    this.#chosen = group;
    save("group", group, "tab");
  }
}
