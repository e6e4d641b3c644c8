// Reads what earlier versions of the page saved in a form that this one does not write.
import { forget, namesStartingWith, recall, save } from "./saved.js";

const ENDINGS = ["", "/photo", "/urgent"];

/** They kept each draft in its tab's own storage, and usually a copy in the browser's. */
export function moveTabDrafts() {
  const whole = (/** @type {string} */ part) => part.split("/", 4).join("/");
  for (const name of new Set(namesStartingWith("draft/", "tab").map(whole))) {
    const parts = ENDINGS.map((ending) => ({ ending, value: recall(name + ending, "tab") }));
    const key =
      namesStartingWith(`${name} `)
        .map(whole)
        .find((copy) => parts.every(({ ending, value }) => recall(copy + ending) === value)) ??
      `${name} ${crypto.randomUUID()}`;
    if (!parts.every(({ ending, value }) => !value || save(key + ending, value))) continue;
    save(`held/${name}`, key, "tab");
    for (const ending of ENDINGS) forget(name + ending, "tab");
  }
}
