// Times units that each have a connection and report every 2 s, spread evenly over the servers:
//   node rate.js UNITS SECONDS HOST:PORT|PACKAGE.zip...
// Each must get every other's reports once, and none of its own. Reports are made by node-cot, and
// only searched for their remarks on arrival, since parsing them all would take several cores.
import { once } from "node:events";
import net from "node:net";
import { createHistogram } from "node:perf_hooks";
import { setTimeout as sleep } from "node:timers/promises";
import tls from "node:tls";
import { point, unpack } from "./connect.js";

const PERIOD_MS = 2000;
const [units, seconds] = process.argv.slice(2, 4).map(Number);
const rounds = Math.floor((1000 * seconds) / PERIOD_MS);
const run = Date.now().toString(36);
const delaysUs = createHistogram();
let wrong = 0;

async function dialler(target) {
  if (!target.endsWith(".zip")) return () => net.connect(new URL(`tcp://${target}`).port, target.split(":")[0]);
  const options = await unpack(target);
  return () => tls.connect({ ...options, key: options.cert });
}

async function open(unit, dial) {
  const socket = dial().setEncoding("latin1").setNoDelay();
  const lastRound = new Int32Array(units).fill(-1);
  const remarks = new RegExp(`>${run} (\\d+) (\\d+) (\\d+)<`, "g");
  let rest = "";
  socket.on("data", (text) => {
    const all = rest + text;
    const end = all.lastIndexOf("</event>") + 1;
    rest = all.slice(end);
    for (const [, from, round, sentUs] of all.slice(0, end).matchAll(remarks)) {
      if (Number(from) === unit || Number(round) <= lastRound[from]) wrong++;
      lastRound[from] = Number(round);
      delaysUs.record(Math.max(1, Math.round(1000 * performance.now() - sentUs)));
    }
  });
  await once(socket, socket.encrypted ? "secureConnect" : "connect");
  return socket;
}

async function report(socket, unit, beginMs) {
  for (let round = 0; round < rounds; round++) {
    await sleep(Math.max(0, beginMs + PERIOD_MS * (round + unit / units) - performance.now()));
    const remarks = `${run} ${unit} ${round} ${Math.round(1000 * performance.now())}`;
    socket.write(point(`unit-${unit}`, { type: "a-f-G-U-C", how: "m-g", stale: 10_000, remarks }).to_xml());
  }
}

const diallers = await Promise.all(process.argv.slice(4).map(dialler));
const sockets = [];
for (let unit = 0; unit < units; unit++) sockets.push(await open(unit, diallers[unit % diallers.length]));
const beginMs = performance.now() + 1000;
await Promise.all(sockets.map((socket, unit) => report(socket, unit, beginMs)));
await sleep(3000);

const owed = units * (units - 1) * rounds;
const ms = (percentile) => Math.round(delaysUs.percentile(percentile) / 1000);
console.log(`${delaysUs.count} of ${owed} came, ${wrong} as echoes, repeats or out of order`);
console.log(`median ${ms(50)} ms, 99th percentile ${ms(99)} ms, slowest ${ms(100)} ms`);
process.exit(wrong === 0 && delaysUs.count === owed ? 0 : 1);
