// The page's requests, and the feed, which it reopens for ever from where it had got to.
/** @import {Model} from "./model.js" */
import { recall, save } from "./saved.js";

/** The server beats every 2 s. */
const SILENCE_MS = 6000;
const RETRY_MS = 1000;
const REQUEST_MS = 30_000;

const token = takeToken();

/** An invitation's token comes after the #, and must not stay in the address bar. */
function takeToken() {
  const given = new URLSearchParams(location.hash.slice(1)).get("t");
  if (given && save("token", given)) history.replaceState(null, "", location.pathname);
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
    let denied = false;
    try {
      const response = await ask("feed", { run: model.run, after: model.rev }, attempt.signal);
      denied = response.status === 401;
      if (response.ok && response.body) {
        for await (const line of lines(response.body)) {
          heardAt = Date.now();
          model.take(JSON.parse(line));
        }
      }
    } catch (problem) {
      console.debug("the feed ended", problem);
    }
    attempt.abort();
    model.lose(denied);
    await new Promise((resume) => setTimeout(resume, denied ? 10 * RETRY_MS : RETRY_MS));
  }
}

/** @param {ReadableStream<Uint8Array<ArrayBuffer>>} body */
async function* lines(body) {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (let read = await reader.read(); !read.done; read = await reader.read()) {
    const whole = (rest + read.value).split("\n");
    rest = whole.pop() ?? "";
    yield* whole;
  }
}
