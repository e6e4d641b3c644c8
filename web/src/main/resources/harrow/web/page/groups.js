// Picking a group, and joining one.
/** @import {Model} from "./model.js" */
/** @import {Outbox} from "./outbox.js" */
import { byId, complain, el, finalButton, redraw } from "./dom.js";
import { ask } from "./link.js";
import { hasFailed } from "./outbox.js";
import { forget, namesStartingWith, recall, save } from "./saved.js";

export class Groups {
  #picked = recall("group", "tab") || recall("group");
  /** @type {Set<string>} Those that the server is being asked to go back into. */
  #resuming = new Set();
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

  get #folder() {
    return `joined/${this.#model.owner}/`;
  }

  /** The groups that the server was in when this phone last heard of them. */
  #joined() {
    return namesStartingWith(this.#folder).map((name) => name.slice(this.#folder.length));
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

  /** Returns the group that is shown, and whether the person has yet to join it. */
  draw() {
    const { rooms, hello, link } = this.#model;
    const names = [
      ...new Set([
        ...rooms.keys(),
        ...(link === "denied" ? [] : this.#joined()),
        ...this.#outbox.lines.map((line) => line.group),
      ]),
    ].sort();
    if (link === "live" && (this.#provisional || !names.includes(this.#picked))) {
      this.#picked = names.find((name) => !this.#isOutside(name)) ?? names[0] ?? this.#picked;
      this.#provisional = this.#isOutside(this.#picked);
    }
    const group = names.includes(this.#picked) ? this.#picked : "";
    redraw(this.#nav, [names, hello?.mayName], () => [
      // A picked tab loses its badge, so the next slides under the finger.
      ...names.map((name) => finalButton(name, () => this.#pick(name))),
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
    if (phase === "closed") return true;
    const isAbsent = phase === "offered" || (!phase && this.#model.link === "live");
    return isAbsent && !recall(this.#folder + group);
  }

  /**
   * @param {Element | undefined} tab
   * @param {string} name
   */
  #drawTab(tab, name) {
    if (!tab) return;
    const isShown = name === this.#picked;
    const unread = isShown ? undefined : this.#model.rooms.get(name)?.unread;
    const plain = unread?.plain ?? 0;
    const urgent = unread?.urgent.size ?? 0;
    const failed =
      !isShown && this.#outbox.lines.some((line) => line.group === name && hasFailed(line.fate));
    tab.setAttribute("aria-current", String(isShown));
    redraw(tab, [plain, urgent, failed], () => [
      el(
        "span",
        "",
        name,
        plain > 0 && el("span", "count plain", String(plain)),
        urgent > 0 && el("span", "count bad", `${urgent} urgent`),
        failed && el("span", "count bad", "unsent"),
      ),
    ]);
  }

  #another() {
    const plus = finalButton("+", () => {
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
    save("group", group, "tab");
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
