// Where a person types. Each group's draft is saved at every key, so a reload loses none of it.
/** @import {Hello} from "./types.js" */
/** @import {Outbox} from "./outbox.js" */
import { byId, complain, el, finalButton, redraw } from "./dom.js";
import { Draft } from "./draft.js";
import { preview } from "./files.js";
import { lifetime } from "./words.js";

/** A message has 64 KiB, and the label takes some. */
const MOST_BYTES = 60_000;

export class Composer {
  #form = byId("composer", HTMLFormElement);
  #text = byId("text", HTMLTextAreaElement);
  #chooser = byId("photo", HTMLInputElement);
  /** @type {Map<string, Draft>} */
  #drafts = new Map();
  #draft = new Draft("draft", "");
  #outbox;
  #onSent;

  /**
   * @param {Outbox} outbox
   * @param {() => void} onSent
   */
  constructor(outbox, onSent) {
    this.#outbox = outbox;
    this.#onSent = onSent;
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      void this.#send();
    });
    this.#text.addEventListener("input", () => {
      this.#draft.change({ text: this.#text.value });
      this.#fit();
    });
    this.#text.addEventListener("keydown", (event) => {
      if (event.key === "Enter" && !event.shiftKey && !event.isComposing) {
        event.preventDefault();
        void this.#send();
      }
    });
    byId("attach", HTMLElement).addEventListener("click", () => this.#chooser.click());
    this.#chooser.addEventListener("change", () => this.#attach());
    byId("urgent", HTMLElement).addEventListener("click", () => {
      this.#draft.change({ urgent: this.#draft.content.urgent ? "" : "yes" });
      this.#show();
      this.#text.focus();
    });
  }

  /**
   * @param {Hello | undefined} hello
   * @param {string} group Empty if there is none to write to.
   */
  draw(hello, group) {
    this.#form.hidden = !hello || !group;
    if (!hello || !group) return;
    const name = `draft/${hello.node}/${hello.person}/${group}`;
    const draft = this.#drafts.get(name) ?? new Draft(name, group);
    this.#drafts.set(name, draft);
    if (draft !== this.#draft) {
      this.#draft = draft;
      this.#show();
    }
    const speaker = hello.person
      ? `You are ${hello.person}. ${hello.node} vouches for you.`
      : `You speak as ${hello.node}.`;
    const keeping = hello.keepS
      ? `Lines are kept for ${lifetime(hello.keepS)}.`
      : "Lines are not kept.";
    redraw(byId("speaker", HTMLElement), [speaker, keeping], () => [
      speaker,
      el("br", ""),
      keeping,
    ]);
    byId("attach", HTMLElement).hidden = !hello.keepS;
  }

  /** By the time that its photo is ready, the person may have typed on, or be in another group. */
  async #send() {
    const draft = this.#draft;
    const { text: pressed, urgent } = draft.content;
    const sentBefore = draft.sentLength;
    this.#text.focus();
    if (draft.preparing && !(await draft.preparing.catch(() => false))) return;
    const { text: now, photo } = draft.content;
    // An earlier Send that waited too has taken its own part.
    const typed = pressed.slice(draft.sentLength - sentBefore);
    const text = typed.trim();
    if (!text && !photo) return;
    if (!now.startsWith(typed)) {
      complain("Not sent: the line changed while its photo was prepared. Send it again.");
    } else if (new Blob([text]).size > MOST_BYTES) {
      complain("Not sent: a line has at most 60,000 bytes. Split it up.");
    } else if (
      this.#outbox.add({ group: draft.group, text, photo, urgent: !!urgent, typedAt: Date.now() })
    ) {
      complain("");
      draft.sentLength += typed.length;
      draft.change({ text: now.slice(typed.length), photo: "", urgent: "" });
      this.#show();
      this.#onSent();
    } else {
      complain(
        "Not sent: this browser's storage is full or turned off, so the line could be lost.",
      );
    }
  }

  async #attach() {
    const file = this.#chooser.files?.[0];
    if (!file) return;
    const attached = this.#draft.attach(file);
    this.#chooser.value = "";
    complain("");
    this.#show();
    await attached.catch(() => complain("That file is not a picture that this browser can read."));
    this.#show();
  }

  #show() {
    const draft = this.#draft;
    const { text, photo, urgent } = draft.content;
    this.#text.placeholder = `Message ${draft.group}`;
    if (this.#text.value !== text) this.#text.value = text;
    this.#form.classList.toggle("urgent", !!urgent);
    byId("urgent", HTMLElement).setAttribute("aria-pressed", String(!!urgent));
    byId("send", HTMLElement).textContent = urgent ? "Send urgent" : "Send";
    const shown = draft.preparing ? "Preparing the photo…" : photo && preview(photo);
    const remove = finalButton(draft.preparing ? "Cancel" : "Remove", () => {
      draft.removePhoto();
      this.#show();
    });
    const place = byId("attached", HTMLElement);
    place.hidden = !shown;
    place.replaceChildren(...(shown ? [shown, remove] : []));
    this.#fit();
  }

  #fit() {
    this.#text.style.height = "auto";
    this.#text.style.height = `${this.#text.scrollHeight + 2}px`;
  }
}
