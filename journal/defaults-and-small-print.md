# Defaults that can mislead, and promises that had shrunk

A model compared the manuals of `07192c7e` and `ae18ae94`, and listed what had been narrowed, and the defaults under which something can be lost or leak. This page says what became of each. The reasons are argued, and not measured, unless a page is named.

## Promises

| what had gone | now |
| --- | --- |
| A keyed message never comes after its replacement. | It holds for all that comes from the store ([final fates](final-fates.md)), and for the Java library. It is not restored for a live message on the bare socket: promise 4 has every member deliver that, and it can be slower than a replacement that is fetched. The replacement's `replaces` names it. |
| `missing_complete` is false until the node has met another member. | The code never changed (G6), and the manual says it again. "All that they know of" stays, since [a thief can hide a name](bugs/B783-one-members-word.md). |
| Clients of one bridge lose nothing in a split. | Not restored for a bare payload at QoS 0: [the other choice tells it twice](bugs/B1561-bare-payload-comes-twice.md), which MQTT forbids, whereas it allows the loss. The manual no longer says both. |
| A stopping node serves a client however slowly it reads. A peer is answered from the dialled address. Refused writes of revocations are tried again. | All still held, and are in the manual again. |
| Credentials that mail has wrapped are read. | `CredentialFilesTest.filesThatMailHasWrappedLoadTheSame` still holds it. The manual need not say that a file works. |

## Defaults

| default | mended, or why the other choice is worse |
| --- | --- |
| A follower can stall with no gap. | Mended: [barriers](barriers.md). |
| A busy group's senders are not proved. | With every group signed, [the main job collapsed, or waited over twice as long](who-sent-it.md). Each message says whether it is proved. |
| A row or group that leaves the roster only brings a warning. | A revocation is for ever, and voids what the device has saved. A row is more often lost by a filter or an old copy than meant. The node now shuts its clients out of a [lost group](lost-grants.md). |
| Clearing a value at another device left it for later members. | Mended: [it is withheld](withholding-replaced-values.md). |
| Jobs without `--consumer` share one place. | Nothing tells a job's next run from another job. With no shared place, each run of `sub` or `chat` would repeat every order that the node holds ([consumers](consumers.md)). |
| `pub --keep` exits with 0 while only its own disk has the message. | That is what keeping is for: a device that is cut off must be able to go on. A failure would have scripts send it again, as a second message. It fails if the message is for nobody, a repeat no longer turns failure into success, and the README now agrees. |
| MQTT 3.1.1 hears of a split only on the topic of gaps. A PUBACK may mean this node alone. | The protocol has no other place for it but to close the connection, which says no more, and stops a side from working. [A reconnecting Mosquitto](not-bugs.md) cannot be told from a new publisher. |
| Without `--group`, a node forwards nothing while no client is attached. | Otherwise any device that had once joined would stay in the view and hold its key, and a sender would be told `stable` of a device at which nobody listens. It still fetches its own, and hands over what only it holds. |
| The page keeps lines for 24 hours. A record is not encrypted. | A phone sleeps, and would otherwise miss most lines. A record is made on purpose, to outlast the keys and the nodes. Its files are private to their owner. |
| TAK loses what it had not read at a kill. | No server can keep what it has not read, and TAK's clients repeat nothing. What it has read [is in files](tak-outbox.md). |
| A spreadsheet that expects another separator could run a piece of text. | Mended: [B2718](bugs/B2718-formula-under-another-separator.md). |
| The authority's key has no passphrase. MQTT has no TLS. | [A forgotten passphrase](deputies.md#the-passphrase) loses the fleet, and scripts have no terminal. The bridge listens only on loopback until it is told otherwise, and TLS needs a certificate that its clients trust. |
| A `min_members` send with a short hold trusts the list. | [Waiting for proof](bugs/B842-false-list-released-min-members.md) refused a quarter of honest sends. It stays an open defect. |
