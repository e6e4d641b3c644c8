// Where a person types. Only their own act changes the box: Send empties it at once, photo and all.
/** @import {Draft, Drafts} from "./draft.js" */
/** @import {Model} from "./model.js" */
/** @import {Outbox} from "./outbox.js" */
/** @import {Photos} from "./photos.js" */
/** @import {Standing} from "./types.js" */
import { byId, complain, el, hintAtMore, redraw, withdrawComplaint } from "./dom.js";
import { preview } from "./files.js";
import { finalButton } from "./taps.js";
import { lifetime } from "./words.js";

/** A message has 64 KiB, and the label takes some. */
const MOST_BYTES = 60_000;

/** @param {string} group */
function notIn(group) {
  return `Not sent: you are not in ${group}.`;
}

export class Composer {
  #form = byId("composer", HTMLFormElement);
  #text = byId("text", HTMLTextAreaElement);
  #chooser = byId("photo", HTMLInputElement);
  /** @type {{group: string, draft: Draft, isIn: boolean} | undefined} What the form shows and names. */
  #open;
  #fitted = "";
  /** Whether the person has asked to join, and so is about to lose the place of their focus. */
  #isJoining = false;
  #model;
  #drafts;
  #photos;
  #outbox;
  #onSent;

  /**
   * @param {Model} model
   * @param {Drafts} drafts
   * @param {Photos} photos
   * @param {Outbox} outbox
   * @param {() => void} onSent
   */
  constructor(model, drafts, photos, outbox, onSent) {
    this.#model = model;
    this.#drafts = drafts;
    this.#photos = photos;
    this.#outbox = outbox;
    this.#onSent = onSent;
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#send();
    });
    byId("joiner", HTMLElement).addEventListener("submit", () => (this.#isJoining = true));
    this.#text.addEventListener("input", () => this.#change({ text: this.#text.value }));
    this.#text.addEventListener("scroll", () => this.#show(), { passive: true });
    this.#text.addEventListener("keydown", (event) => {
      if (event.key === "Enter" && !event.shiftKey && !event.isComposing) {
        event.preventDefault();
        this.#send();
      }
    });
    byId("attach", HTMLElement).addEventListener("click", () => this.#chooser.click());
    this.#chooser.addEventListener("change", () => {
      const file = this.#chooser.files?.[0];
      if (!file) return;
      complain("");
      this.#change({ photo: "", pending: photos.begin(file) });
      this.#chooser.value = "";
    });
    byId("urgent", HTMLElement).addEventListener("click", () => {
      this.#change({ urgent: this.#open?.draft.content.urgent ? "" : "yes" });
      this.#text.focus();
    });
  }

  /**
   * @param {string} group Empty if there is none to write to.
   * @param {Standing} standing
   */
  draw(group, standing) {
    const { hello, owner } = this.#model;
    if (!hello || !group) {
      this.#form.hidden = true;
      return;
    }
    const draft = this.#drafts.of(owner, group);
    const isTyping = draft === this.#open?.draft && document.activeElement === this.#text;
    this.#open = { group, draft, isIn: standing === "in" };
    this.#form.hidden = standing !== "in" && draft.isEmpty && !isTyping;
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
    this.#show();
    if (standing === "in") this.#onIn(group);
  }

  /** @param {string} group */
  #onIn(group) {
    withdrawComplaint(notIn(group));
    const focused = document.activeElement;
    if (this.#isJoining && (focused === document.body || focused?.closest("#joiner"))) {
      this.#text.focus();
    }
    this.#isJoining = false;
  }

  /** @param {Partial<Draft["content"]>} parts */
  #change(parts) {
    this.#open?.draft.change(parts);
    this.#show();
  }

  #send() {
    if (!this.#open) return;
    this.#text.focus();
    const { group, draft, isIn } = this.#open;
    const { photo, pending, urgent } = draft.content;
    // Half of an emoji cannot be sent. The box shows it as this same mark.
    const text = draft.content.text.trim().replace(/\p{Surrogate}/gu, "\uFFFD");
    if (!text && !photo && !pending) return;
    const line = { group, text, photo, pending, urgent: !!urgent, typedAt: Date.now() };
    if (!isIn) {
      complain(notIn(group));
    } else if (this.#photos.failure(pending)) {
      complain("Not sent: choose the photo again, or remove it.");
    } else if (new Blob([text]).size > MOST_BYTES) {
      complain("Not sent: a line has at most 60,000 bytes. Split it up.");
    } else if (this.#outbox.add(draft.lineId, line)) {
      complain("");
      draft.spend();
      this.#show();
      this.#onSent();
    } else {
      complain(
        "Not sent: this browser's storage is full or turned off, so the line could be lost.",
      );
    }
  }

  #show() {
    if (!this.#open) return;
    const { group, draft } = this.#open;
    const { text, urgent } = draft.content;
    redraw(byId("to", HTMLElement), group, () => ["To ", el("b", "", group)]);
    if (this.#text.value !== text) this.#text.value = text;
    this.#form.classList.toggle("urgent", !!urgent);
    byId("urgent", HTMLElement).setAttribute("aria-pressed", String(!!urgent));
    redraw(byId("send", HTMLElement), urgent, () => [urgent ? "Send urgent" : "Send"]);
    byId("unsaved", HTMLElement).hidden = !draft.unsaved.size;
    this.#showPhoto(draft);
    this.#fit();
  }

  /** @param {Draft} draft */
  #showPhoto({ content: { photo, pending } }) {
    const failure = this.#photos.failure(pending);
    const place = byId("attached", HTMLElement);
    place.hidden = !photo && !pending;
    redraw(place, [photo, pending, failure], () => {
      if (place.hidden) return [];
      const isUnderWay = pending && !failure;
      return [
        photo ? preview(photo) : el("p", failure && "bad", failure || "Preparing the photo…"),
        finalButton(isUnderWay ? "Cancel" : "Remove", () => {
          this.#change({ photo: "", pending: "" });
        }),
      ];
    });
  }

  #fit() {
    const box = this.#text;
    const shape = `${box.clientWidth} ${box.value}`;
    if (shape !== this.#fitted) {
      box.style.height = "auto";
      box.style.height = `${box.scrollHeight + 2}px`;
    }
    this.#fitted = shape;
    hintAtMore(box, byId("moretext", HTMLElement));
  }
}
