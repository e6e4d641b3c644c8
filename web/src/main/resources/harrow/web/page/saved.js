// What the phone remembers across reloads. The prefix has the version of the stored forms.
const PREFIX = `harrow1${new URL(".", location.href).pathname}`;

/** @typedef {"tab" | "browser"} Scope What the browser holds, all of its tabs share. */

/**
 * Returns undefined where the browser forbids storage.
 * @param {Scope} scope
 */
function storage(scope = "browser") {
  try {
    return scope === "tab" ? sessionStorage : localStorage;
  } catch {
    return undefined;
  }
}

/**
 * @param {string} name
 * @param {Scope} [scope]
 */
export function recall(name, scope) {
  return storage(scope)?.getItem(PREFIX + name) ?? "";
}

/**
 * Returns whether it was saved. Storage may be forbidden or full.
 * @param {string} name
 * @param {string} value
 * @param {Scope} [scope]
 */
export function save(name, value, scope) {
  try {
    storage(scope)?.setItem(PREFIX + name, value);
    return !!storage(scope);
  } catch {
    return false;
  }
}

/**
 * @param {string} name
 * @param {Scope} [scope]
 */
export function forget(name, scope) {
  storage(scope)?.removeItem(PREFIX + name);
}

/**
 * @param {string} start
 * @param {Scope} [scope]
 */
export function namesStartingWith(start, scope) {
  return Object.keys(storage(scope) ?? {})
    .filter((key) => key.startsWith(PREFIX + start))
    .map((key) => key.slice(PREFIX.length));
}
