// Puts the parts together, and redraws them at most once a frame.
import { Composer } from "./composer.js";
import { byId } from "./dom.js";
import { Drafts } from "./draft.js";
import { Groups } from "./groups.js";
import { follow } from "./link.js";
import { Membership } from "./membership.js";
import { Model } from "./model.js";
import { Outbox, recoverLines } from "./outbox.js";
import { Owed } from "./owed.js";
import { Photos } from "./photos.js";
import { drawPresence } from "./picture.js";
import { recall, save } from "./saved.js";
import { Transcript } from "./transcript.js";

let isDue = false;
const model = new Model();
const drafts = new Drafts();
await drafts.claim(await recoverLines());
const photos = new Photos(() => {
  outbox.flush();
  changed();
});
const outbox = new Outbox(model, photos, changed);
const owed = new Owed(model);
const membership = new Membership(model, changed);
const groups = new Groups(model, membership, outbox, drafts, changed);
const transcript = new Transcript(model, outbox, changed);
const composer = new Composer(model, drafts, photos, outbox, () => transcript.follow());

function changed() {
  if (document.hidden) drawTitle();
  if (!isDue) requestAnimationFrame(draw);
  isDue = true;
}

function draw() {
  isDue = false;
  const { group, standing, isNaming } = groups.draw();
  drawPresence(model, group, standing);
  composer.draw(isNaming ? "" : group, standing);
  transcript.draw(group);
  drawTitle();
}

function drawTitle() {
  const rooms = [...model.rooms.values()];
  const unread = rooms.reduce((sum, room) => sum + room.unread.all, 0);
  const urgent = rooms.some((room) => room.unread.urgent.size) ? "URGENT " : "";
  const title = unread ? `${urgent}(${unread}) Harrow` : "Harrow";
  if (document.title !== title) document.title = title;
}

function setUpTheme() {
  const dark = matchMedia("(prefers-color-scheme: dark)");
  const { dataset } = document.documentElement;
  const system = () => (dark.matches ? "night" : "day");
  dataset.theme = recall("theme") || system();
  dark.addEventListener("change", () => (dataset.theme = recall("theme") || system()));
  byId("theme", HTMLElement).addEventListener("click", () => {
    dataset.theme = dataset.theme === "day" ? "night" : "day";
    save("theme", dataset.theme === system() ? "" : dataset.theme);
  });
}

model.onChange = (item) => {
  if (model.link === "denied") outbox.onDenied();
  if (item?.type === "hello") outbox.reconnected();
  if (item?.type === "post") outbox.learn(item);
  if (item?.type === "line") owed.learn(item);
  if (item?.type === "live") {
    owed.review();
    membership.resume();
    outbox.release();
    outbox.flush();
  }
  changed();
};
photos.onReady = (id, photo) => {
  for (const draft of drafts.all()) {
    if (draft.content.pending === id) draft.change({ photo, pending: "" });
  }
  outbox.complete(id, photo);
};
for (const draft of drafts.all()) photos.failure(draft.content.pending);
void photos.sweep();
byId("roster", HTMLElement).addEventListener("scroll", changed, { passive: true });
document.addEventListener("visibilitychange", changed);
setUpTheme();
void follow(model);
