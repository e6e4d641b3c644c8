// A write-ahead log: a line is on the disk before the server hears of it. The storage of saved.js is
// written seconds late, so a browser that is killed may come back with a sent line as a draft.
/** @import {Attempt} from "./types.js" */
import { withStore } from "./database.js";

/** A database that hangs must not hold up a line, nor the page, for longer. */
const PATIENCE_MS = 3000;

/**
 * @template Result
 * @param {(store: IDBObjectStore) => IDBRequest<Result>} use
 * @returns {Promise<Result | undefined>}
 */
function withAttempts(use) {
  return Promise.race([
    withStore(" attempts", "attempts", use),
    new Promise((resolve) => setTimeout(resolve, PATIENCE_MS)),
  ]);
}

/** @param {Attempt} attempt */
export function logAttempt(attempt) {
  return withAttempts((store) => store.put(attempt, attempt.id));
}

/** @param {string} id */
export function dropAttempt(id) {
  return withAttempts((store) => store.delete(id));
}

/** @returns {Promise<Attempt[]>} */
export async function loggedAttempts() {
  return (await withAttempts((store) => store.getAll())) ?? [];
}
