// What the server's feed says, and what the page makes of it. Only the type checker reads this.

/**
 * @typedef {{count: number, names: string[]}} Roll Some devices. A crowd's names are cut short.
 * @typedef {{at: number, here: number, away: number}} Era
 * @typedef {{stored: Roll, owed: Roll, expired: boolean, all: boolean}} Tally `all` says that the
 *   node has known everybody who belongs, and that each has it.
 * @typedef {{run: string, since: number, at?: number}} Tried The feed, and the server's clock.
 * @typedef {"good" | "warn" | "bad" | "plain"} Tone
 * @typedef {{tone: Tone, text: string, detail?: string}} Verdict
 */

/**
 * @typedef {{result: "sending"} | {result: "forgotten"} | {result: "uninvited"}
 *   | {result: "refused", reason: string}
 *   | {result: "unknown", sure: boolean}
 *   | Confirmed} Fate
 * @typedef {{result: "stable" | "partial", reached: Roll, missing: Roll, sure: boolean}} Confirmed
 */

/**
 * @typedef {object} Placed
 * @property {string} group
 * @property {string} key
 * @property {number} n Its number in its group, without gaps, in one run of the server.
 * @property {number} at
 * @property {number} rev
 * @property {string} run Added by the page: the run that first told of it, and that numbered it.
 * @property {string} version Added by the page.
 */

/**
 * @typedef {object} Said
 * @property {"line"} type
 * @property {string} device
 * @property {boolean} proved
 * @property {string} person
 * @property {boolean} urgent
 * @property {number} waitedMin
 * @property {string} text
 * @property {boolean} [forged]
 * @property {boolean} [kept]
 * @property {number} [expiresAt] Of a kept line, by the server's clock.
 * @property {boolean} [fromLog] Whether the node held it before the server joined its group.
 * @property {string} [subject] The key under which it replaces its device's earlier line.
 * @property {boolean} [mayHaveExpired] Its node cannot show that it has any time left.
 * @property {boolean} [inConflict] Another with its subject may be the later.
 * @property {boolean} [unordered] It may be older than its device's lines that came before it.
 * @property {boolean} [replaced] Added by the page.
 * @property {string} [notKept] Why the node would not keep a line that was typed here.
 * @property {number} [lateFrom] When it was sent, by its author's clock, if it came after its view.
 * @property {{name: string, bytes: number}} [file]
 * @property {Tally} [tally] Only of this device's kept lines.
 * @property {Fate} [fate] Only of lines that were typed at this server.
 */

/**
 * @typedef {Placed & Said} Line
 * @typedef {Placed & {type: "note", kind: string, devices: Roll, quote?: string}} Note
 * @typedef {Line | Note} Entry
 */

/**
 * @typedef {object} Presence
 * @property {"group"} type
 * @property {string} group
 * @property {"offered" | "joining" | "open" | "rekeying" | "closed"} phase
 * @property {boolean} granted Whether the device's credential lets it in.
 * @property {string} reason
 * @property {string} keyId
 * @property {Roll} here
 * @property {Roll} away
 * @property {boolean} complete Whether nobody else is away.
 * @property {Era[]} eras
 * @property {number} rev
 */

/**
 * @typedef {"up" | "silent" | "down" | "revoked" | "stopping"} Health
 * @typedef {"in" | "joining" | "offered" | "unoffered" | "unknown"} Standing A person's, in a group.
 * @typedef {"connecting" | "behind" | "live" | "lost" | "denied"} LinkState
 * @typedef {{type: "hello", run: string, node: string, person: string, mayName: boolean,
 *   keepS: number}} Hello
 * @typedef {{type: "post", id: string, line: string | null, kept: boolean, fate: Fate, rev: number}} Post
 * @typedef {Hello | Entry | Presence | Post
 *   | {type: "node", health: Health, rev: number} | {type: "live", at: number, rev: number}} Item
 */

/**
 * A line that this phone holds, until another device has it or is owed it, or its author lets it go.
 * @typedef {object} Typed
 * @property {string} id
 * @property {string} group
 * @property {string} text
 * @property {boolean} urgent
 * @property {string} photo A JPEG in base64, or empty.
 * @property {string} [pending] The id of its photo, until that is prepared.
 * @property {number} typedAt
 * @property {number} order
 * @property {Tried} [tried] From before the first try that the server may have taken.
 * @property {string[]} [isNot] The keys of entries with its words that are known to be other lines.
 * @property {Fate} [fate]
 * @property {string | null} [line] The key of its entry, if the node has delivered it.
 */

/**
 * What the disk knows of a line that was handed in, or let go.
 * @typedef {object} Attempt
 * @property {string} id
 * @property {string} folder Where the outbox saves it.
 * @property {number} at
 * @property {Typed} [line] Until it is let go.
 */

export {};
