// Puts the parts together, and redraws them at most once a frame.
import { Composer } from "./composer.js";
import { byId } from "./dom.js";
import { Groups } from "./groups.js";
import { follow } from "./link.js";
import { Model } from "./model.js";
import { Outbox } from "./outbox.js";
import { drawPresence } from "./picture.js";
import { recall, save } from "./saved.js";
import { Transcript } from "./transcript.js";

let isDue = false;
const model = new Model();
const outbox = new Outbox(model, changed);
const groups = new Groups(model, outbox, changed);
const transcript = new Transcript(model, outbox, changed);
const composer = new Composer(outbox, () => transcript.follow());

function changed() {
  if (document.hidden) drawTitle();
  if (!isDue) requestAnimationFrame(draw);
  isDue = true;
}

function draw() {
  isDue = false;
  const { group, isOutside } = groups.draw();
  drawPresence(model, group);
  composer.draw(model.hello, isOutside ? "" : group);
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
  if (item?.type === "hello") outbox.reconnected();
  if (item?.type === "post") outbox.learn(item);
  if (item?.type === "live") {
    groups.resume();
    outbox.release();
    outbox.flush();
  }
  changed();
};
document.addEventListener("visibilitychange", changed);
setUpTheme();
void follow(model);
