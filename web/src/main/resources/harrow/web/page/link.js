// The page's requests, and the feed, which it reopens for ever from where it had got to.
/** @import {Model} from "./model.js" */
import { forget, recall, save } from "./saved.js";

/** The server beats every 2 s. */
const SILENCE_MS = 6000;
const RETRY_MS = 1000;
export const REQUEST_MS = 30_000;

/** A browser has six connections to a server for all of its tabs, and lines must always find one. */
const SLOTS = { feed: 2, file: 2, photo: 1 };
/** A tab that has no slot for the feed asks for its news this often. */
const POLL_MS = 500;

let token = takeToken();
let contact = new AbortController();

/**
 * An invitation's token comes after the #, and must not stay in the address bar. It replaces the
 * phone's own only once the server has accepted it.
 */
function takeToken() {
  const given = new URLSearchParams(location.hash.slice(1)).get("t");
  if (given && save("offered", given)) history.replaceState(null, "", location.pathname);
  // Whoever opens an invitation starts afresh, since it may be to other groups.
  if (given && recall("offered") === given) forget("group", "tab");
  addEventListener("hashchange", () => location.reload());
  return given ?? (recall("offered") || recall("token"));
}

/**
 * Takes the server's word on the token. Returns whether there is now another to try.
 * @param {boolean} isAccepted
 */
function settleToken(isAccepted) {
  if (recall("offered") === token && (!isAccepted || save("token", token))) {
    forget("offered");
    if (isAccepted) forget("holder");
  }
  const own = recall("token");
  if (isAccepted || !own || own === token) return false;
  token = own;
  return true;
}

/** Whose the phone's own token is, as `Model.owner`, or the empty string if that is not known. */
export function holder() {
  return recall("holder");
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

/**
 * Asks what may take minutes to send, and is safe to ask twice. A browser cannot tell a slow
 * connection from a dead one, so a second try runs beside the first, and is renewed ever more rarely.
 * @param {string} verb
 * @param {object} body
 * @returns {Promise<Response>}
 */
export function askAtLength(verb, body) {
  return new Promise((resolve, reject) => {
    const first = whileInTouch();
    /** @type {AbortController | undefined} */
    let second;
    /** @type {ReturnType<typeof setTimeout>} */
    let timer;
    let isOver = false;
    /** @param {AbortController} [winner] */
    const end = (winner) => {
      isOver = true;
      clearTimeout(timer);
      for (const each of [first, second]) if (each !== winner) each?.abort();
    };
    /** @param {AbortController} request */
    const run = (request) =>
      ask(verb, body, request.signal).then((response) => {
        end(request);
        resolve(response);
      });
    /** @param {number} waitMs */
    const hedge = (waitMs) => {
      timer = setTimeout(() => {
        second?.abort();
        second = whileInTouch();
        hedge(2 * waitMs);
        run(second).catch((problem) => console.debug("a second try ended", problem));
      }, waitMs);
    };
    hedge(REQUEST_MS);
    run(first).catch((problem) => {
      // If the second try has won, its answer is still being read.
      if (!isOver) end();
      reject(problem);
    });
  });
}

/** For a request that may be slow: when the usual time is up, it ends only if the feed was lost. */
function whileInTouch() {
  const { signal } = contact;
  const request = new AbortController();
  setTimeout(() => {
    if (signal.aborted) request.abort();
    else signal.addEventListener("abort", () => request.abort());
  }, REQUEST_MS);
  return request;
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
  if (response.status === 401) return settleToken(false) ? "lost" : "denied";
  if (!response.ok || !response.body) return "lost";
  settleToken(true);
  for await (const line of lines(response.body, onHeard)) {
    const item = JSON.parse(line);
    // One that goes on from where the last was current changes nothing.
    if (item.type !== "hello" || item.run !== model.run || model.link !== "live") model.take(item);
    if (item.type === "hello" && recall("token") === token) save("holder", model.owner);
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
