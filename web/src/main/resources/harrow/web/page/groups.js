// Picking a group, and joining one.
/** @import {Model} from "./model.js" */
/** @import {Outbox} from "./outbox.js" */
import { button, byId, complain, el, redraw } from "./dom.js";
import { ask } from "./link.js";
import { hasFailed } from "./outbox.js";
import { recall, save } from "./saved.js";

export class Groups {
  #picked = recall("group");
  /** Whether that was picked only because the node was in no group yet, as when it starts. */
  #provisional = false;
  #naming = false;
  #offered = "";
  #wanted = byId("wanted", HTMLInputElement);
  #joiner = byId("joiner", HTMLFormElement);
  #nav = byId("groups", HTMLElement);
  #model;
  #outbox;
  #onChange;

  /**
   * @param {Model} model
   * @param {Outbox} outbox
   * @param {() => void} onChange
   */
  constructor(model, outbox, onChange) {
    this.#model = model;
    this.#outbox = outbox;
    this.#onChange = onChange;
    this.#joiner.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#join(this.#wanted.value.trim()).catch(() =>
        complain("Not joined: there is no connection."),
      );
    });
  }

  /**
   * A server that has restarted has forgotten what was joined from its page.
   * @param {string} group
   */
  rejoin(group) {
    const room = this.#model.room(group);
    if (room.wasJoined && room.presence?.phase === "offered") {
      ask("join", { group }).catch((problem) =>
        console.debug("the person must join by hand", problem),
      );
    }
    room.wasJoined = false;
  }

  /** Returns the group that is shown, and whether the person has yet to join it. */
  draw() {
    const { rooms, hello, link } = this.#model;
    const names = [
      ...new Set([...rooms.keys(), ...this.#outbox.lines.map((line) => line.group)]),
    ].sort();
    if (link === "live" && (this.#provisional || !names.includes(this.#picked))) {
      this.#picked = names.find((name) => !this.#isOutside(name)) ?? names[0] ?? this.#picked;
      this.#provisional = this.#isOutside(this.#picked);
    }
    const group = names.includes(this.#picked) ? this.#picked : "";
    redraw(this.#nav, [names, hello?.mayName], () => [
      ...names.map((name) => button(name, () => this.#pick(name))),
      ...(hello?.mayName ? [this.#another()] : []),
    ]);
    names.forEach((name, index) => this.#drawTab(this.#nav.children[index], name));
    const offered = this.#isOutside(group) ? group : "";
    if (offered !== this.#offered) this.#wanted.value = this.#offered = offered;
    this.#wanted.readOnly = !hello?.mayName;
    this.#joiner.hidden = !(
      this.#naming ||
      offered ||
      (link === "live" && !group && hello?.mayName)
    );
    return { group, isOutside: !this.#joiner.hidden };
  }

  /** @param {string} group */
  #isOutside(group) {
    const phase = this.#model.rooms.get(group)?.presence?.phase;
    return phase === "offered" || phase === "closed";
  }

  /**
   * @param {Element | undefined} tab
   * @param {string} name
   */
  #drawTab(tab, name) {
    if (!tab) return;
    const isShown = name === this.#picked;
    const { unread = 0, unreadUrgent = 0 } = (!isShown && this.#model.rooms.get(name)) || {};
    const failed =
      !isShown && this.#outbox.lines.some((line) => line.group === name && hasFailed(line.fate));
    tab.setAttribute("aria-current", String(isShown));
    redraw(tab, [unread, unreadUrgent, failed], () => [
      el(
        "span",
        "",
        name,
        unread > unreadUrgent && el("span", "count plain", String(unread - unreadUrgent)),
        unreadUrgent > 0 && el("span", "count bad", `${unreadUrgent} urgent`),
        failed && el("span", "count bad", "unsent"),
      ),
    ]);
  }

  #another() {
    const plus = button("+", () => {
      this.#naming = !this.#naming;
      this.draw();
      this.#wanted.focus();
      this.#onChange();
    });
    plus.setAttribute("aria-label", "Join another group");
    return plus;
  }

  /** @param {string} group */
  #pick(group) {
    this.#provisional = false;
    this.#picked = group;
    this.#naming = false;
    save("group", group);
    complain("");
    this.#onChange();
  }

  /** @param {string} group */
  async #join(group) {
    const response = await ask("join", { group });
    if (response.ok) {
      this.#model.room(group);
      this.#pick(group);
    } else {
      complain(`Not joined: ${(await response.text()).trim()}.`);
    }
  }
}
