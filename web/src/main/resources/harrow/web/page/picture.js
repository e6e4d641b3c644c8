// Who can hear you: in a sentence, by name, and as strands that part and join as the group did.
/** @import {Model} from "./model.js" */
/** @import {Era, Presence, Roll, Standing, Tone} from "./types.js" */
import { byId, el, hintAtMore, redraw } from "./dom.js";
import { audience, clock } from "./words.js";

/** In a larger group, a strand stands for several devices. */
const MOST_STRANDS = 12;
/** In pixels. */
const MARGIN = 4;
const BUNDLE = 44;
const RIFT = 14;
const BEND = 34;
const LABEL = 14;

const panel = byId("presence", HTMLDetailsElement);
const strands = byId("strands", SVGSVGElement);
panel.open = matchMedia("(min-width: 56rem)").matches;

/**
 * @param {Model} model
 * @param {string} group
 * @param {Standing} standing
 */
export function drawPresence(model, group, standing) {
  const presence = model.rooms.get(group)?.presence;
  const { tone, text, detail = "" } = audience(model, group, standing);
  const current = model.isCurrent && presence?.phase === "open" ? presence : undefined;
  const eras = presence?.eras ?? [];
  panel.className = tone;
  strands.classList.toggle("stale", !current);
  redraw(byId("headline", HTMLElement), text, () => [text]);
  redraw(byId("subline", HTMLElement), detail, () => [detail]);
  redraw(strands, [eras, strands.clientWidth], () => weave(eras, strands.clientWidth));
  redraw(byId("roster", HTMLElement), [model.run, current?.rev], () =>
    current ? roster(current) : [],
  );
  hintAtMore(byId("roster", HTMLElement), byId("morenames", HTMLElement));
}

/** @param {Presence} presence */
function roster({ here, away, keyId }) {
  return [
    ...names("In touch now", "good", here),
    ...(away.count ? names("Cannot hear you", "warn", away) : []),
    el("h2", "", keyId.length > 24 ? "The key's id begins" : "Key"),
    el("p", "", el("code", "", keyId.slice(0, 24).replace(/(.{6})(?=.)/g, "$1-"))),
  ];
}

/**
 * @param {string} title
 * @param {Tone} tone
 * @param {Roll} roll
 */
function names(title, tone, roll) {
  const more = roll.count - roll.names.length;
  const chips = [...roll.names, ...(more ? [`${more} more`] : [])].map((name) =>
    el("li", "", name),
  );
  return [el("h2", "", `${title} · ${roll.count}`), el("ul", tone, ...chips)];
}

/**
 * Time runs to the right. The node knows only its own side, so all who are away are one bundle.
 * @param {Era[]} eras
 * @param {number} width
 */
function weave(eras, width) {
  const largest = Math.max(1, ...eras.map(({ here, away }) => here + away));
  const scale = Math.min(1, MOST_STRANDS / largest);
  const scaled = eras.map(({ at, here, away }) => ({
    at,
    here: Math.ceil(here * scale),
    away: Math.ceil(away * scale),
  }));
  const most = Math.max(1, ...scaled.map(({ here, away }) => here + away));
  const pitch = Math.min(8, BUNDLE / most);
  const rift = eras.some(({ away }) => away) ? RIFT : 0;
  const height = eras.length ? 2 * MARGIN + (most - 1) * pitch + rift + LABEL : 0;
  const length = (width - MARGIN) / eras.length;
  /** @type {(era: Era, strand: number) => number} */
  const level = (era, strand) => MARGIN + strand * pitch + (strand < era.here ? 0 : RIFT);
  strands.setAttribute("height", String(height));
  return scaled.map((era, index) => {
    const isNewest = index === eras.length - 1;
    const before = scaled[index - 1] ?? era;
    const start = index * length;
    const group = shape("g", { class: isNewest ? "newest" : "" });
    for (let strand = 0; strand < era.here + era.away; strand++) {
      const tone = strand < era.here ? "good" : "warn";
      const to = level(era, strand);
      const from = strand < before.here + before.away ? level(before, strand) : to;
      const middle = start + BEND / 2;
      const d = `M${start} ${from}C${middle} ${from} ${middle} ${to} ${start + BEND} ${to}H${start + length}`;
      group.append(shape("path", { class: tone, d }));
      if (isNewest)
        group.append(shape("circle", { class: tone, cx: start + length, cy: to, r: pitch * 0.44 }));
    }
    group.appendChild(shape("text", { x: start, y: height - 2 })).append(clock(era.at));
    return group;
  });
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 */
function shape(tag, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  return element;
}
