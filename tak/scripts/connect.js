// Connects as a TAK client. All that comes is cut into events by node-tak, and checked by node-cot.
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import net from "node:net";
import tls from "node:tls";
import CoT, { DataPackage } from "@tak-ps/node-cot";
import TAK from "@tak-ps/node-tak";

/** Takes HOST:PORT for plain TCP, or the path of a package. */
export async function connect(target, onEvent, onEnd) {
  return target.endsWith(".zip") ? viaPackage(target, onEvent, onEnd) : plain(target, onEvent, onEnd);
}

async function plain(address, onEvent, onEnd) {
  const [host, port] = address.split(":");
  const socket = net.connect(Number(port), host).setEncoding("utf8").setNoDelay();
  let rest = "";
  socket.on("data", (text) => {
    rest += text;
    for (let found; (found = TAK.findCoT(rest)); rest = found.remainder) onEvent(new CoT(found.event));
  });
  await once(socket, "connect");
  socket.on("error", () => {}).on("close", onEnd);
  return (xml) => socket.write(xml);
}

async function viaPackage(path, onEvent, onEnd) {
  const { host, port, ca, cert } = await unpack(path);
  // node-tak does not check its server, so another connection does.
  const check = tls.connect({ host, port, ca, cert, key: cert });
  await once(check, "secureConnect");
  check.on("error", () => {}).end();
  const tak = await TAK.connect("client", new URL(`ssl://${host}:${port}`), { cert, key: cert });
  tak.on("cot", onEvent).on("error", () => {});
  tak.client.on("close", onEnd);
  await once(tak, "ping").catch(onEnd);
  return (xml) => tak.write_xml(xml);
}

/** Finds the address and the keys by the package's own preferences. */
export async function unpack(path) {
  const zip = await DataPackage.parse(path, { cleanup: false });
  const names = zip.contents.map((content) => content._attributes.zipEntry);
  const read = async (ending) =>
    Buffer.concat(await (await zip.getFile(names.find((name) => name.endsWith(ending)))).toArray());
  const preferences = String(await read(".pref"));
  const entry = (key) => preferences.match(`key="${key}0"[^>]*>([^<]*)`)[1];
  const pem = async (location, password) =>
    execFileSync("openssl", ["pkcs12", "-nodes", "-passin", `pass:${entry(password)}`], {
      input: await read(entry(location).replace("cert/", "")),
    });
  const [host, port] = entry("connectString").split(":");
  const ca = await pem("caLocation", "caPassword");
  const cert = await pem("certificateLocation", "clientPassword");
  await zip.destroy();
  return { host, port: Number(port), ca, cert };
}

export function point(uid, properties) {
  return CoT.from_geojson({
    id: uid,
    type: "Feature",
    properties: { callsign: uid, ...properties },
    geometry: { type: "Point", coordinates: [7.74, 46.02] },
  });
}
