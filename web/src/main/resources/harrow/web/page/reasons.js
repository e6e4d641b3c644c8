// A node gives its reasons in words for programmers. The page shows none of them, but says what each
// means for the person. The server prints the node's own words for the operator.

/** @type {[RegExp, string][]} The first that matches counts. */
const MEANINGS = [
  [/revoked/, "this device is revoked"],
  [/^resigned$|^requested$|left the group|leaving the group/, "this device has left the group"],
  [/before sending to it|join the group first/, "this device was not in the group"],
  [/does not serve you/, "this page does not offer you that group"],
  [/grant|credential/, "this device is not allowed in that group"],
  [/stopping|not running|^shutdown$|^disconnected$/, "the node had stopped"],
  [/keeps nothing/, "this page now sends no photos"],
  [/\d MiB.*expire/, "the group has no room for more until older lines expire"],
  [/disk.* is full|no space/i, "the disk is full"],
  [/disk|store|database/i, "the node's disk is not working"],
  [/Unicode|surrogate|UTF-8/, "it has a broken character, so type it anew"],
  [/too many|more than its network/, "too much was being sent at once"],
  [/hold_ms/, "the group could not be reached in time"],
  [/larger than|the limit|too (large|long)/, "it is too long, so split it up"],
  [/busy with other files|other files are loading/, "other files are loading"],
  [/no such file|expired/, "the node does not have it"],
  [/match the hash/, "the node's copy is damaged"],
  [/fetches the rest/, "the node is still fetching it"],
];

/**
 * Returns a clause.
 * @param {string} reason
 */
export function meaning(reason) {
  const known = MEANINGS.find(([pattern]) => pattern.test(reason.trim()));
  return known?.[1] ?? "the node's operator can see why";
}
