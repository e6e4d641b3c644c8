// A TAK client for tests: node client.js HOST:PORT|PACKAGE.zip
// It sends what each line of its input says, and prints a line for each event that it gets.
// The line `map LABEL` prints its map: each uid's remarks, as it last sent or got them.
import { createInterface } from "node:readline";
import CoT, { DirectChat, ForceDelete } from "@tak-ps/node-cot";
import { connect, point } from "./connect.js";

function chat(to, message) {
  return new DirectChat({ from: { uid: "me", callsign: "me" }, to: { uid: to, callsign: to }, message });
}

const commands = {
  position: (uid, remarks) => point(uid, { type: "a-f-G-U-C", how: "m-g", stale: 120_000, remarks }),
  marker: (uid, remarks, seconds = 3600) =>
    point(uid, { type: "a-h-G", how: "h-g-i-g-o", archived: true, stale: 1000 * seconds, remarks }),
  markerFor: (callsign, uid) => commands.marker(uid, "secret").addDest({ callsign }),
  delete: (uid, seconds = 20) => {
    const deletion = new ForceDelete(uid);
    deletion.raw.event._attributes.stale = new Date(Date.now() + 1000 * seconds).toISOString();
    return deletion;
  },
  chat: (message) => chat("All Chat Rooms", message),
  chatTo: chat,
  ping: () => CoT.ping(),
};

function describe(cot) {
  const { _attributes: event, detail } = cot.raw.event;
  const remarks = detail?.remarks?._text;
  if (event.type === "t-x-c-t-r") return "pong";
  if (event.type === "t-x-d-d") return `delete ${detail.link._attributes.uid}`;
  return cot.is_chat() ? `chat ${remarks}` : `${event.uid} ${remarks}`;
}

const map = new Map();

function take(cot) {
  const [first, second] = describe(cot).split(" ");
  if (first === "delete") map.delete(second);
  else if (first !== "pong" && first !== "chat") map.set(first, second);
  return cot;
}

const write = await connect(
  process.argv[2],
  (cot) => console.log(describe(take(cot))),
  () => {
    console.error("closed");
    process.exit();
  },
);
console.error("connected");
for await (const line of createInterface({ input: process.stdin })) {
  const [command, ...words] = line.split(" ");
  if (command === "map") console.error(`map ${words[0]}: ${[...map].map(String).sort().join(" ")}`);
  else write(command === "raw" ? words.join(" ") : take(commands[command](...words)).to_xml());
}
