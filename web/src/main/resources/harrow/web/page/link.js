// The page's requests, and the feed, which it reopens for ever from where it had got to.
/** @import {Model} from "./model.js" */
import { forget, recall, save } from "./saved.js";

/** The server beats every 2 s. */
const SILENCE_MS = 6000;
const RETRY_MS = 1000;
const REQUEST_MS = 30_000;

/** A browser has six connections to a server for all of its tabs, and lines must always find one. */
const SLOTS = { feed: 2, file: 2, photo: 1 };
/** A tab that has no slot for the feed asks for its news this often. */
const POLL_MS = 500;

const token = takeToken();
let contact = new AbortController();

/** An invitation's token comes after the #, and must not stay in the address bar. */
function takeToken() {
  const given = new URLSearchParams(location.hash.slice(1)).get("t");
  if (given && save("token", given)) history.replaceState(null, "", location.pathname);
  // Whoever opens an invitation starts afresh, since it may be to other groups.
  if (given && recall("token") === given) forget("group", "tab");
  addEventListener("hashchange", () => location.reload());
  return given ?? recall("token");
}

/**
 * @param {string} verb
 * @param {object} body
 * @param {AbortSignal} signal
 */
export function ask(verb, body, signal = AbortSignal.timeout(REQUEST_MS)) {
  return fetch(`api/${verb}`, {
    method: "POST",
    headers: {
      "content-type": "application/json",
      authorization: `Bearer ${encodeURIComponent(token)}`,
    },
    body: JSON.stringify(body),
    signal,
  });
}

/** For a request that may be slow: when the usual time is up, it ends only if the feed was lost. */
export function whileInTouch() {
  const { signal } = contact;
  const request = new AbortController();
  setTimeout(() => {
    if (signal.aborted) request.abort();
    else signal.addEventListener("abort", () => request.abort());
  }, REQUEST_MS);
  return request.signal;
}

/**
 * Runs a task, and tells it whether it may hold a connection for long. It never waits for a slot,
 * since a tab that has one may be frozen.
 * @template Result
 * @param {keyof typeof SLOTS} kind
 * @param {(hasSlot: boolean) => Promise<Result>} task
 */
export async function withSlot(kind, task) {
  /** @type {(() => void) | undefined} */
  let free;
  for (let slot = 0; slot < SLOTS[kind] && !free; slot++) {
    free = await new Promise((take) => {
      navigator.locks
        .request(`${kind} ${slot}`, { ifAvailable: true }, (lock) =>
          lock ? new Promise((release) => take(() => release(undefined))) : take(undefined),
        )
        // A browser that forbids storage forbids locks too. It can only read, so needs no spare.
        .catch(() => take(() => {}));
    });
  }
  return task(!!free).finally(free);
}

/** @param {Model} model */
export async function follow(model) {
  let attempt = new AbortController();
  let heardAt = Date.now();
  // Timers stop while a phone sleeps, and the wall clock does not.
  const watch = () => {
    if (Math.abs(Date.now() - heardAt) > SILENCE_MS) attempt.abort();
  };
  setInterval(watch, 500);
  document.addEventListener("visibilitychange", watch);
  addEventListener("offline", () => attempt.abort());
  for (;;) {
    attempt = new AbortController();
    heardAt = Date.now();
    const { signal } = attempt;
    const read = (/** @type {boolean} */ stay) =>
      readFeed(model, stay, signal, () => (heardAt = Date.now()));
    let end = "";
    try {
      while ((end = await withSlot("feed", read)) === "current") await pause(POLL_MS);
    } catch (problem) {
      console.debug("the feed ended", problem);
    }
    attempt.abort();
    contact.abort();
    contact = new AbortController();
    model.lose(end === "denied");
    await pause(end === "denied" ? 10 * RETRY_MS : RETRY_MS);
  }
}

/**
 * @param {Model} model
 * @param {boolean} stay Whether to wait for more once the model is current.
 * @param {AbortSignal} signal
 * @param {() => void} onHeard
 */
async function readFeed(model, stay, signal, onHeard) {
  const response = await ask("feed", { run: model.run, after: model.rev }, signal);
  if (response.status === 401) return "denied";
  if (!response.ok || !response.body) return "lost";
  for await (const line of lines(response.body, onHeard)) {
    const item = JSON.parse(line);
    // One that goes on from where the last was current changes nothing.
    if (item.type !== "hello" || item.run !== model.run || model.link !== "live") model.take(item);
    if (item.type === "live" && !stay) return "current";
  }
  return "lost";
}

/** @param {number} ms */
export function pause(ms) {
  return new Promise((resume) => setTimeout(resume, ms));
}

/**
 * @param {ReadableStream<Uint8Array<ArrayBuffer>>} body
 * @param {() => void} onHeard Told of each piece, since one line may take long on a slow link.
 */
async function* lines(body, onHeard) {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  try {
    for (let read = await reader.read(); !read.done; read = await reader.read()) {
      onHeard();
      const whole = (rest + read.value).split("\n");
      rest = whole.pop() ?? "";
      yield* whole;
    }
  } finally {
    await reader.cancel();
  }
}
