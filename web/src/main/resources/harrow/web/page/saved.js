// What the phone remembers across reloads. The prefix has the version of the stored forms.
const PREFIX = `harrow1${new URL(".", location.href).pathname}`;

/** Returns undefined where the browser forbids storage. */
function storage() {
  try {
    return localStorage;
  } catch {
    return undefined;
  }
}

/** @param {string} name */
export function recall(name) {
  return storage()?.getItem(PREFIX + name) ?? "";
}

/**
 * Returns whether it was saved. Storage may be forbidden or full.
 * @param {string} name
 * @param {string} value
 */
export function save(name, value) {
  try {
    localStorage.setItem(PREFIX + name, value);
    return true;
  } catch {
    return false;
  }
}

/** @param {string} name */
export function forget(name) {
  storage()?.removeItem(PREFIX + name);
}

/** @param {string} start */
export function namesStartingWith(start) {
  return Object.keys(storage() ?? {})
    .filter((key) => key.startsWith(PREFIX + start))
    .map((key) => key.slice(PREFIX.length));
}
