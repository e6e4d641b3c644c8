// Photos and other files. Whatever a file holds, it is only ever a bitmap or a download.
/** @import {Line} from "./types.js" */
import { button, el } from "./dom.js";
import { ask, pause, withSlot } from "./link.js";
import { meaning } from "./reasons.js";
import { sentence } from "./words.js";

/** The server's limit. */
const MOST_BYTES = 16 << 20;
/** A photo must cross thin links, and wait in the phone's storage meanwhile. */
const LONGEST_SIDE = 1600;
const MOST_PHOTO_CHARACTERS = 700_000;
/** More than the rows that are shown at once. Overflow frees the oldest. */
const MOST_REMEMBERED = 150;
const RETRY_MS = 2000;
/** A download may take any time, so long as some of it keeps coming. */
const STALL_MS = 60_000;
const AS_URL = "data:image/jpeg;base64,";

/** @type {Map<string, HTMLElement>} A line is redrawn at each receipt, and its file is not. */
const remembered = new Map();

/**
 * Returns a small JPEG in base64. Drawing it anew also leaves its position and other metadata behind.
 * @param {File} file
 */
export async function shrink(file) {
  const image = await createImageBitmap(file);
  const canvas = el("canvas", "");
  for (let side = LONGEST_SIDE; ; side *= 0.75) {
    const scale = Math.min(1, side / Math.max(image.width, image.height));
    canvas.width = Math.ceil(image.width * scale);
    canvas.height = Math.ceil(image.height * scale);
    const pen = canvas.getContext("2d");
    if (!pen) throw new Error("this browser cannot draw");
    pen.fillStyle = "white";
    pen.fillRect(0, 0, canvas.width, canvas.height);
    pen.drawImage(image, 0, 0, canvas.width, canvas.height);
    const photo = canvas.toDataURL("image/jpeg", 0.75).slice(AS_URL.length);
    if (photo.length <= MOST_PHOTO_CHARACTERS) return photo;
  }
}

/** @param {string} photo As {@link shrink} gave it. */
export function preview(photo) {
  return picture(AS_URL + photo, "Your photo");
}

/**
 * @param {string} src
 * @param {string} alt
 */
function picture(src, alt) {
  return Object.assign(el("img", ""), { src, alt });
}

/** @param {Line} line */
export function attachment({ group, key, file }) {
  if (!file) return undefined;
  const name = `${group} ${key}`;
  const box = remembered.get(name) ?? build(group, key, file);
  remembered.delete(name);
  remembered.set(name, box);
  for (const [oldName, oldest] of remembered) {
    if (remembered.size <= MOST_REMEMBERED) break;
    remembered.delete(oldName);
    URL.revokeObjectURL(oldest.querySelector("a")?.href ?? "");
  }
  return box;
}

/**
 * @param {string} group
 * @param {string} id
 * @param {{name: string, bytes: number}} file
 */
function build(group, id, { name, bytes }) {
  const title = el(
    "p",
    "",
    el("bdi", "", name),
    ` (${Math.ceil(bytes / 1000).toLocaleString()} kB)`,
  );
  if (bytes > MOST_BYTES) {
    return el(
      "div",
      "file",
      title,
      `Too large for this page. On the node: harrow get ${group} ${id} --out FILE`,
    );
  }
  if (!/\.(jpe?g|png|webp|gif)$/i.test(name)) {
    const place = el("p", "");
    const get = async () => {
      const link = await fetchInto(place, group, id, "application/octet-stream");
      if (link) Object.assign(link, { download: name, textContent: "Save" }).click();
      else place.replaceChildren(button("Download", get));
    };
    place.append(button("Download", get));
    return el("div", "file", title, place);
  }
  const frame = el("div", "photo", title);
  const sight = new IntersectionObserver(async (changes) => {
    if (!changes.at(-1)?.isIntersecting) return;
    sight.disconnect();
    // Under this type a browser shows any bitmap, and never SVG or HTML.
    const link = await fetchInto(frame, group, id, "image/jpeg");
    if (link) Object.assign(link, { target: "_blank" }).append(picture(link.href, name));
    else sight.observe(frame);
  });
  sight.observe(frame);
  return frame;
}

/**
 * Tries for as long as the place is shown, and then puts an empty link to the file there.
 * @param {HTMLElement} place
 * @param {string} group
 * @param {string} id
 * @param {string} type
 */
async function fetchInto(place, group, id, type) {
  place.textContent = "Loading…";
  while (place.isConnected) {
    try {
      const file = await withSlot("file", async (hasSlot) =>
        hasSlot ? download(group, id, type) : "other files are loading",
      );
      if (file instanceof Blob) {
        const link = el("a", "");
        link.href = URL.createObjectURL(file);
        place.replaceChildren(link);
        return link;
      }
      place.textContent = `Not here yet. ${sentence(meaning(file))}`;
    } catch {
      place.textContent = "Not here yet. This phone cannot reach its node.";
    }
    await pause(RETRY_MS);
  }
  return undefined;
}

/**
 * Returns the file, or the server's reason for not giving it.
 * @param {string} group
 * @param {string} id
 * @param {string} type
 */
async function download(group, id, type) {
  const request = new AbortController();
  const arm = () => setTimeout(() => request.abort(), STALL_MS);
  let alarm = arm();
  const response = await ask("file", { group, id }, request.signal);
  if (!response.ok || !response.body) return response.text();
  const reader = response.body.getReader();
  const pieces = [];
  for (let read = await reader.read(); !read.done; read = await reader.read()) {
    pieces.push(read.value);
    clearTimeout(alarm);
    alarm = arm();
  }
  clearTimeout(alarm);
  return new Blob(pieces, { type });
}
