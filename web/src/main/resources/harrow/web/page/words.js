// Every sentence by which people judge who has heard what. None says more than the node did.
/** @import {Model} from "./model.js" */
/** @import {Outbox} from "./outbox.js" */
/** @import {Confirmed, Fate, Line, Note, Presence, Roll, Standing, Tally, Typed, Verdict} from "./types.js" */
import { meaning } from "./reasons.js";

const MOST_NAMES = 12;
const MOST_QUOTED = 200;
/** "All" needs no names, unless they are so few that somebody may have expected more. */
const FEW = 5;
const CLOCK = new Intl.DateTimeFormat(undefined, { timeStyle: "short", hourCycle: "h23" });
const DAY = new Intl.DateTimeFormat(undefined, { day: "numeric", month: "short" });

/** @param {number} at */
export function clock(at) {
  return CLOCK.format(at);
}

/** @param {number} at */
export function when(at) {
  const isToday = new Date(at).toDateString() === new Date().toDateString();
  return isToday ? clock(at) : `${DAY.format(at)} ${clock(at)}`;
}

/** @param {number} minutes */
export function span(minutes) {
  return minutes < 120 ? `${minutes} min` : `${Math.floor(minutes / 60)} h`;
}

/** @param {number} seconds */
export function lifetime(seconds) {
  return seconds < 120 && seconds !== 60 ? `${seconds} s` : span(Math.floor(seconds / 60));
}

/**
 * @param {number} n
 * @param {string} noun
 */
export function count(n, noun) {
  return `${n} ${noun}${n === 1 ? "" : "s"}`;
}

/**
 * Returns "a", "a and b", or for a crowd "a, b and 292 others".
 * @param {Roll} roll
 */
export function list(roll, most = MOST_NAMES) {
  const names = roll.names.slice(0, roll.count > most ? most - 1 : most);
  if (roll.count > names.length) names.push(count(roll.count - names.length, "other"));
  const last = names.pop() ?? "";
  return names.length ? `${names.join(", ")} and ${last}` : last;
}

/**
 * @param {Roll} roll
 * @param {string} node Must be among them.
 */
function others(roll, node) {
  return { count: roll.count - 1, names: roll.names.filter((name) => name !== node) };
}

/**
 * In a pair, only the other device says that nobody else belongs.
 * @param {Roll} roll
 */
function allOf(roll) {
  return `all ${roll.count} devices${roll.count === 2 ? " known here" : ""}`;
}

/** @param {number} sentAt By its author's clock, which may say anything. */
export function lateness(sentAt) {
  const time = Number.isNaN(new Date(sentAt).getTime()) ? "" : ` at ${when(sentAt)}`;
  return `Sent${time} while you were out of touch.`;
}

/**
 * Who has a line of this device's.
 * @param {Line} line
 * @param {Model} model
 * @returns {Verdict}
 */
export function reach({ fate, kept, tally, file }, model) {
  const live = fate && outcome(fate, model);
  if (live && !kept) return live;
  if (tally && (tally.expired || tally.owed.count === 0)) return settled(tally, fate, model);
  // An outcome comes before the receipts, but says nothing of a file.
  if (live?.tone === "good" && !file) return live;
  if (!tally) return { tone: "plain", text: "Saved here. Finding out who has it…" };
  const { stored, owed } = tally;
  const waiting = `Still owed to ${list(owed)}.`;
  if (stored.count <= 1) {
    return live?.tone === "plain"
      ? live
      : { tone: "warn", text: `So far saved only on ${model.hello?.node}`, detail: waiting };
  }
  return {
    tone: "warn",
    text: `Saved on ${stored.count} of ${stored.count + owed.count} devices`,
    detail: `${waiting} It is with ${list(stored)}.`,
  };
}

/**
 * A line is kept only for those whom the node then knew to belong, and they may not be all.
 * @param {Tally} tally
 * @param {Fate | undefined} fate
 * @param {Model} model
 * @returns {Verdict}
 */
function settled({ stored, owed, expired, all }, fate, model) {
  if (expired) {
    const unknown =
      stored.count > 1
        ? `It was with ${list(stored)}. It is not known who else got it.`
        : "It is not known who got it.";
    return {
      tone: "bad",
      text: "No longer kept",
      detail: owed.count ? `Never confirmed by ${list(owed)}.` : unknown,
    };
  }
  if (stored.count <= 1) {
    const detail = "The node knew of nobody to keep it for.";
    return fate
      ? { ...outcome(fate, model), detail }
      : { tone: "bad", text: `Saved only on ${model.hello?.node}`, detail };
  }
  const detail = `It is with ${list(stored)}.`;
  if (!fate || !("reached" in fate)) {
    return {
      tone: "good",
      text: `✓ Saved on all ${stored.count} devices that it was kept for`,
      detail,
    };
  }
  return (fate.sure || all) && fate.reached.count + fate.missing.count <= stored.count
    ? {
        tone: "good",
        text: `✓ Saved on ${allOf(stored)}`,
        detail: stored.count > FEW ? "" : detail,
      }
    : { tone: "warn", text: `Saved on ${stored.count} devices; others may be missing`, detail };
}

/**
 * @param {Fate} fate
 * @param {Model} model
 * @returns {Verdict}
 */
function outcome(fate, model) {
  switch (fate.result) {
    case "sending":
      return model.isCurrent
        ? { tone: "plain", text: "Waiting for everyone…" }
        : { tone: "warn", text: "Not confirmed", detail: "Nothing is known yet of who has it." };
    case "refused":
      return {
        tone: "bad",
        text: "Refused: nobody got it",
        detail: sentence(meaning(fate.reason)),
      };
    case "uninvited":
      return { tone: "bad", text: "Not sent", detail: "This phone had no invitation." };
    case "forgotten":
      return {
        tone: "bad",
        text: "Unknown: it may or may not have gone out",
        detail: "The page's server restarted or moved on before this phone heard.",
      };
    case "unknown":
      return {
        tone: "bad",
        text: fate.sure
          ? "Unknown: no one who stayed with you has it, though others may"
          : "Unknown: nothing is known of who has it",
      };
    default:
      return confirmed(fate, model.hello?.node ?? "");
  }
}

/**
 * @param {Confirmed} fate
 * @param {string} node
 * @returns {Verdict}
 */
function confirmed({ result, reached, missing, sure }, node) {
  const lacking = missing.count
    ? `Missing ${list(missing)}${sure ? "" : ", and perhaps others"}.`
    : "";
  if (reached.count === 0) return { tone: "bad", text: "Unknown who has it", detail: lacking };
  if (reached.count === 1) {
    const text =
      result === "stable" ? "No other device heard it" : "No other device is known to have it";
    return { tone: "bad", text, detail: lacking };
  }
  const having = `Delivered to ${list(others(reached, node))}.`;
  if (missing.count) {
    const share = `${reached.count} of ${reached.count + missing.count} devices`;
    const text = result === "stable" ? `Reached ${share}` : `Partial: reached ${share}`;
    return { tone: "warn", text, detail: `${lacking} ${having}` };
  }
  return sure
    ? {
        tone: "good",
        text: `✓ Reached ${allOf(reached)}`,
        detail: reached.count > FEW ? "" : having,
      }
    : {
        tone: "warn",
        text: `Reached ${reached.count} devices; others may be missing`,
        detail: having,
      };
}

/**
 * Of a line that the node has not delivered.
 * @param {Typed} line
 * @param {Model} model
 * @param {Outbox} outbox
 * @returns {Verdict}
 */
export function unsent(line, model, outbox) {
  const failure = outbox.photoFailure(line);
  if (failure) return { tone: "bad", text: "Not sent", detail: failure };
  if (line.fate?.result === "uninvited") return outcome(line.fate, model);
  if (!line.tried) return { tone: "warn", text: "Not sent yet", detail: wait(line, model) };
  const twin = outbox.twinOf(line);
  const fate = line.fate ?? { result: "sending" };
  if (twin) {
    return {
      ...outcome(fate, model),
      detail: `A line of yours with these words was saved at ${when(twin.at)}. If that is this one, let it go.`,
    };
  }
  if (fate.result !== "sending" || !model.isCurrent) return outcome(fate, model);
  return line.fate && model.rooms.get(line.group)?.presence?.phase === "rekeying"
    ? { tone: "warn", text: "Held for the new key…" }
    : { tone: "plain", text: "Sending: not confirmed yet…" };
}

/**
 * @param {Typed} line
 * @param {Model} model
 */
function wait({ group, pending }, model) {
  if (pending) return "Its photo is being prepared.";
  return model.isCurrent && !model.canSend(group)
    ? `It waits on this phone, and goes only once you are in ${group}.`
    : "It waits on this phone, and goes when it can.";
}

/**
 * @param {Note} note
 * @returns {Verdict}
 */
export function happening({ kind, devices, quote }) {
  const who = list(devices);
  switch (kind) {
    case "begin":
      return {
        tone: "plain",
        text: "The page's server began listening. Of earlier lines it has only those that were kept.",
      };
    case "joined":
    case "left":
      return { tone: "plain", text: `${who} ${kind}.` };
    case "revoked":
      return { tone: "bad", text: `Revoked: ${who}. Earlier lines in that name may be a thief's.` };
    case "split":
      return { tone: "warn", text: `Split: lost touch with ${who}. You may be missing messages.` };
    case "merge":
      return {
        tone: "warn",
        text: `Merged: back in touch with ${who}. Kept lines will follow. You may have missed others.`,
      };
    case "expired":
      return keptGap(who, "have expired, and cannot be shown.");
    case "kept_revoked":
      return keptGap(who, "are withheld, since their author has been revoked.");
    case "kept_out_of_reach":
      return keptGap(who, "were out of reach. They may still come.");
    case "kept_may_have_belonged":
      return keptGap(who, "left this device out, and may have been meant for it.");
    case "kept_damaged":
      return keptGap(who, "were damaged on the node's disk. They may still come.");
    case "disk":
      return {
        tone: "bad",
        text: "The node cannot keep lines, so late ones will not come:",
        detail: `${meaning(quote ?? "")}.`,
      };
    case "forgery":
      return quote === undefined
        ? {
            tone: "bad",
            text: `Forgery: ${who} disowns an earlier message. Trust no unproved name.`,
          }
        : {
            tone: "bad",
            text: `Forgery: ${who} did not send this:`,
            detail: quote.length > MOST_QUOTED ? `${quote.slice(0, MOST_QUOTED)}…` : quote,
          };
    case "disorder":
      return {
        tone: "bad",
        text: `Forgery: ${who} disowns the order of earlier messages. Trust no unproved name.`,
      };
    default:
      return { tone: "warn", text: "Reconnected. You may have missed messages." };
  }
}

/** @type {Record<string, Verdict | undefined>} By the state of the link, or else of the node. */
const TROUBLES = {
  connecting: { tone: "plain", text: "Connecting…" },
  behind: { tone: "plain", text: "Catching up…" },
  lost: {
    tone: "bad",
    text: "No connection: nobody can hear you",
    detail: "This phone cannot reach its node. What you send waits here.",
  },
  denied: {
    tone: "bad",
    text: "You need an invitation",
    detail: "This phone has none, or it was withdrawn. Ask the operator for a QR code.",
  },
  down: {
    tone: "bad",
    text: "The node has stopped: nobody can hear you",
    detail: "What you send waits on this phone until it returns.",
  },
  silent: {
    tone: "bad",
    text: "The node is not answering",
    detail: "Assume that nobody can hear you. What you send waits on this phone.",
  },
  revoked: { tone: "bad", text: "This device is revoked: nobody can hear you" },
  stopping: {
    tone: "bad",
    text: "The page's server is stopping",
    detail: "What you send waits on this phone until it returns.",
  },
};

/**
 * @param {Model} model
 * @param {string} group
 * @param {Standing} standing
 * @returns {Verdict}
 */
export function audience(model, group, standing) {
  const presence = model.rooms.get(group)?.presence;
  const trouble = TROUBLES[model.link] ?? TROUBLES[model.health];
  if (trouble) return trouble;
  if (!group) return { tone: "plain", text: "You are in no group" };
  if (standing === "joining") return { tone: "plain", text: `Joining ${group}…` };
  if (standing === "unoffered") {
    return {
      tone: "bad",
      text: `This page does not offer you ${group}`,
      detail: "Nobody there can hear you. Choose another group, or ask the operator.",
    };
  }
  switch (presence?.phase) {
    case undefined:
    case "offered":
      if (standing === "in") return looking(group);
      return {
        tone: "plain",
        text: `You are not in ${group}`,
        detail: "Join it to read and write.",
      };
    case "closed":
      return {
        tone: "bad",
        text: `You are out of ${presence.group}`,
        detail: sentence(meaning(presence.reason)),
      };
    case "joining":
      return looking(group);
    case "rekeying":
      return {
        tone: "warn",
        text: "The group is changing…",
        detail: "What you send is held for the new key.",
      };
    case "open":
      return hearers(presence, model.hello?.node ?? "");
  }
}

/**
 * @param {string} group
 * @returns {Verdict}
 */
function looking(group) {
  return { tone: "warn", text: `Looking for ${group}…`, detail: "Nobody can hear you yet." };
}

/**
 * @param {Presence} presence
 * @param {string} node
 * @returns {Verdict}
 */
function hearers({ here, away, complete }, node) {
  const lost = away.count
    ? `Out of touch: ${list(away, 6)}${complete ? "" : ", and perhaps others"}.`
    : "Others may be missing.";
  if (here.count === 1)
    return { tone: "bad", text: "Alone: no other device can hear you", detail: lost };
  if (away.count) {
    return {
      tone: "warn",
      text: `Split: ${here.count} of ${here.count + away.count} devices in touch`,
      detail: lost,
    };
  }
  return complete
    ? {
        tone: "good",
        text: `All ${here.count} devices in touch`,
        detail: `${list(others(here, node), 5)} can hear you.`,
      }
    : { tone: "warn", text: `${here.count} devices in touch`, detail: lost };
}

/** @param {string} words */
export function sentence(words) {
  return `${words.charAt(0).toUpperCase()}${words.slice(1).trim()}.`;
}

/**
 * @param {string} who
 * @param {string} fate
 * @returns {{tone: "warn", text: string}}
 */
function keptGap(who, fate) {
  return { tone: "warn", text: `Gap: kept lines${who && ` from ${who}`} ${fate}` };
}
