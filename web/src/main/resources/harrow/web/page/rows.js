// How one line or note looks.
/** @import {Model} from "./model.js" */
/** @import {Outbox} from "./outbox.js" */
/** @import {Line, Note, Typed, Verdict} from "./types.js" */
import { el } from "./dom.js";
import { attachment, preview } from "./files.js";
import { hasFailed } from "./outbox.js";
import { meaning } from "./reasons.js";
import { finalButton } from "./taps.js";
import { count, happening, lateness, reach, span, unsent, when } from "./words.js";

/** @param {Note} note */
export function noteRow(note) {
  const { tone, text, detail } = happening(note);
  return el("li", `note ${tone}`, `${when(note.at)} · ${text} `, detail && el("bdi", "", detail));
}

/** @param {number} missed */
export function holeRow(missed) {
  return el("li", "note warn", `Gap: ${count(missed, "earlier line")} can no longer be shown.`);
}

/**
 * @param {Line} line
 * @param {Typed | undefined} typed The phone's own copy, if it still has one.
 * @param {Model} model
 * @param {Outbox} outbox
 */
export function lineRow(line, typed, model, outbox) {
  const row = el(
    "li",
    "line",
    el(
      "p",
      "who",
      el("b", "", el("bdi", "", line.person || line.device)),
      line.person &&
        el("span", "", `${line.proved ? "vouched for by" : "said to be at"} ${line.device}`),
      !line.proved && el("span", "tag warn", "unproved"),
      line.urgent && el("span", "tag bad", "URGENT"),
      line.lateFrom !== undefined && el("span", "tag warn", "LATE"),
      el("time", "", when(line.at)),
    ),
    attachment(line),
    body(line.subject === undefined ? line.text : `${line.subject} = ${line.text}`),
    line.replaced && el("p", "caution warn", "Replaced by a later line."),
    line.mayHaveExpired && el("p", "caution warn", "It may have expired."),
    line.inConflict &&
      !line.replaced &&
      el("p", "caution warn", "Another line says otherwise, and either may be the later."),
    line.unordered && el("p", "caution warn", "It may be older than its sender's lines above."),
    line.lateFrom !== undefined && el("p", "caution warn", lateness(line.lateFrom)),
    line.forged && el("p", "caution bad", `Forgery: ${line.device} did not send this.`),
    !line.proved &&
      !line.forged &&
      !line.fate &&
      el("p", "caution warn", "Any member could have used this name."),
    line.waitedMin > 0 &&
      el("p", "caution warn", `Typed ${span(line.waitedMin)} before it was sent.`),
    line.notKept &&
      el("p", "caution warn", `Not kept for those who are away: ${meaning(line.notKept)}.`),
    (line.fate || (line.kept && line.device === model.hello?.node)) && verdict(reach(line, model)),
    // Until its tally comes, a kept line may be owed to others, and then needs no decision.
    typed && (!line.kept || line.tally) && actions(typed, outbox),
  );
  row.dataset.key = line.key;
  row.classList.toggle("own", model.isOwn(line));
  row.classList.toggle("urgent", line.urgent);
  row.classList.toggle("forged", !!line.forged);
  return row;
}

/**
 * @param {Typed} line
 * @param {Model} model
 * @param {Outbox} outbox
 */
export function unsentRow(line, model, outbox) {
  return el(
    "li",
    "line own",
    el(
      "p",
      "who",
      el("b", "", "You"),
      line.urgent && el("span", "tag bad", "URGENT"),
      el("time", "", when(line.typedAt)),
    ),
    line.photo && el("div", "photo", preview(line.photo)),
    body(line.text),
    verdict(unsent(line, model, outbox)),
    actions(line, outbox),
  );
}

/** @param {string} text */
function body(text) {
  const paragraph = el("p", "text", text);
  paragraph.dir = "auto";
  return paragraph;
}

/** @param {Verdict} said */
function verdict({ tone, text, detail }) {
  return el("p", `fate ${tone}`, text, detail && el("span", "", detail));
}

/**
 * @param {Typed} line
 * @param {Outbox} outbox
 */
function actions(line, outbox) {
  const discard = () => outbox.discard(line);
  if (hasFailed(line.fate) || outbox.photoFailure(line)) {
    const again = line.pending ? "Send without it" : "Send again";
    return el(
      "p",
      "actions",
      !!(line.text || line.photo) && finalButton(again, () => outbox.sendAgain(line)),
      finalButton(line.fate?.result === "uninvited" ? "Do not send" : "Let it go", discard),
    );
  }
  return !line.tried && el("p", "actions", finalButton("Do not send", discard));
}
