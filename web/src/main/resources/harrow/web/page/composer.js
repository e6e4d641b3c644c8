// Where a person types. Each group's draft is saved at every key, so a reload loses none of it.
/** @import {Hello} from "./types.js" */
/** @import {Outbox} from "./outbox.js" */
import { button, byId, complain, el, redraw } from "./dom.js";
import { preview, shrink } from "./files.js";
import { recall, save } from "./saved.js";
import { span } from "./words.js";

/** A message has 64 KiB, and the label takes some. */
const MOST_BYTES = 60_000;

export class Composer {
  #form = byId("composer", HTMLFormElement);
  #text = byId("text", HTMLTextAreaElement);
  #chooser = byId("photo", HTMLInputElement);
  #photo = "";
  #urgent = false;
  #group = "";
  #draft = "";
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
      this.#send();
    });
    this.#text.addEventListener("input", () => this.#edited());
    this.#text.addEventListener("keydown", (event) => {
      if (event.key === "Enter" && !event.shiftKey && !event.isComposing) {
        event.preventDefault();
        this.#send();
      }
    });
    byId("attach", HTMLElement).addEventListener("click", () => this.#chooser.click());
    this.#chooser.addEventListener("change", () => this.#attach());
    byId("urgent", HTMLElement).addEventListener("click", () => {
      this.#setUrgent(!this.#urgent);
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
    const draft = `draft/${hello.node}/${hello.person}/${group}`;
    if (draft !== this.#draft) {
      this.#draft = draft;
      this.#group = group;
      this.#text.placeholder = `Message ${group}`;
      this.#text.value = recall(draft);
      this.#setPhoto(recall(`${draft}/photo`));
      this.#setUrgent(!!recall(`${draft}/urgent`));
      this.#edited();
    }
    const speaker = hello.person
      ? `You are ${hello.person}. ${hello.node} vouches for you.`
      : `You speak as ${hello.node}.`;
    const keeping = hello.keepS
      ? `Lines are kept for ${span(Math.floor(hello.keepS / 60))}.`
      : "Lines are not kept.";
    redraw(byId("speaker", HTMLElement), [speaker, keeping], () => [
      speaker,
      el("br", ""),
      keeping,
    ]);
    byId("attach", HTMLElement).hidden = !hello.keepS;
  }

  #send() {
    const text = this.#text.value.trim();
    const photo = this.#photo;
    if (!text && !photo) return;
    if (new Blob([text]).size > MOST_BYTES) {
      complain("Not sent: a line has at most 60,000 bytes. Split it up.");
    } else if (
      this.#outbox.add({
        group: this.#group,
        text,
        photo,
        urgent: this.#urgent,
        typedAt: Date.now(),
      })
    ) {
      complain("");
      this.#text.value = "";
      this.#setPhoto("");
      this.#setUrgent(false);
      this.#edited();
      this.#onSent();
    } else {
      complain(
        "Not sent: this browser's storage is full or turned off, so the line could be lost.",
      );
    }
    this.#text.focus();
  }

  async #attach() {
    const file = this.#chooser.files?.[0];
    if (!file) return;
    try {
      this.#setPhoto(await shrink(file));
      complain("");
    } catch {
      complain("That file is not a picture that this browser can read.");
    }
    this.#chooser.value = "";
  }

  /** @param {string} photo */
  #setPhoto(photo) {
    this.#photo = photo;
    save(`${this.#draft}/photo`, photo);
    const place = byId("attached", HTMLElement);
    place.hidden = !photo;
    place.replaceChildren(
      ...(photo ? [preview(photo), button("Remove", () => this.#setPhoto(""))] : []),
    );
  }

  #edited() {
    save(this.#draft, this.#text.value);
    this.#text.style.height = "auto";
    this.#text.style.height = `${this.#text.scrollHeight + 2}px`;
  }

  /** @param {boolean} urgent */
  #setUrgent(urgent) {
    this.#urgent = urgent;
    save(`${this.#draft}/urgent`, urgent ? "yes" : "");
    this.#form.classList.toggle("urgent", urgent);
    byId("urgent", HTMLElement).setAttribute("aria-pressed", String(urgent));
    byId("send", HTMLElement).textContent = urgent ? "Send urgent" : "Send";
  }
}
