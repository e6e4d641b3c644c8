# Attacks on the receipts

A review of A1 to A8 and O7 by a model that had not written them. Every find came from reading the code, and was then shown by a test on whole engines.
The fuzzers found none of them: each takes several lies that fit together.

## What broke

| attack | what happened | the mend | test |
| --- | --- | --- | --- |
| A root hides a message from one member, shows that member's objection to nobody else in the next view, and gives the third view the objector's digest. | The sender was told **`stable`** of a message that an honest member never had. | An objection is made in every view until each member of the disputed one is proved to have heard it. | `ForgeryTest.anObjectionThatOnlyItsMakerHears…` |
| A reader is cut off just after a forgery. | It came back, had a send confirmed by the victim, and never heard the objection. | The same. Clients are told of each objection once. | `ForgeryTest.aReaderThatWasCutOff…` |
| The victim sends urgent messages without a pause. | Its objection waited for an empty urgent lane, and so did every confirmation. | Objections know which of them are unsent. | `ForgeryTest.aVictimsOwnUrgentMessages…` |
| Any member submits junk under the victim's next counter. | The victim's second message was delivered by all, and was **`unknown`, `proved: true`**. | No `unknown` is proved of a view in which its sender delivered something in its own name out of turn. | `ForgeryTest.aMessageThatOvertakes…` |
| A leaf gives a false sum, and then the true one under a new serial. | The trace named its parent and the root, both honest, with advice to revoke one. | A trace names all whom it cannot rule out. | `FalseReceiptsTest.aLeafThatTakesItsLieBack…` |
| A lie in a group that makes over 128 entries stable in a round trip. | The terms are gone before the trace comes. | A member that has been asked keeps 4,096, and the sender traces again while the suspects grow fewer. | `FalseReceiptsTest.inABusyGroup…` |
| A child names 32 KB of signers who are not in the view, once. | Its parent repeated them in every acknowledgement. | Signers must be members, include the child, and stay the same under one serial. | `FalseReceiptsTest.signersWhoAreNot…` |
| Unsigned messages carry credentials. | Each was checked outside the quota of O11. | They count against it. | `ForgeryTest.falseCredentials…` |
| A root says that all is stable, gives no totals and never ends the view. | The sender remembered markers and urgent sends without bound. | Markers back off, and urgent sends stop at a log's worth. | `FalseReceiptsTest.whatWaitsForProof…` |

The first could also be mended in one line, by letting a sender's own dissent taint all of its open views. That would have left the second.

A trace that always ends at two names was considered, by keeping the terms of markers or by asking upwards along a total's path. Neither was built.
Memory is bounded, so a liar can always push its term out, and can always say that it has forgotten, as an honest member may have.

## What held

The schedule fuzzer ran whole honest engines without preloaded credentials, under kills, pauses, cuts, slow readers, leaves and floods. It was given checks for
`RECEIPTS_FALSE`, `forgery`, views ended by a stall, a `partial` that lists a member who moved along, an `unknown` that is not proved, and messages that are not proved.

- In over 1,800 seeds before the mends and 2,824 after (seven modes) there was no crash, false receipt, objection, stall, false outcome or lost outcome.
  Every urgent message was proved, and no message of a quiet run went unproved for want of a credential.
- A `partial` listed a member who had moved along only when its sender was leaving, or after a revocation.
- Five seeds were late with an outcome, a probe or a view, by 9 to 14 s. Four had round trips of 600 ms, and the fifth had just had 65% loss. They were not traced.
- In 788 seeds one member's frames were changed, dropped or repeated at random, field by field and in both directions. Nothing crashed, and no outcome was false.
  In one the liar was left without a view of its own.

By reading alone: a tag cannot be reflected or moved to another view, a count cannot cancel a tag, a false list of movers gets no proof, and `min_members` with invented members ends in a true `partial`.

## What is left

- **A false leave hides a gap.** Any member can name another as departed in its answer. If that one is in fact cut off, the view lists it as having left, which is taken to need no `gap`. The view's list was seen on whole engines. It needs the leaver's signature, which [was added later](attacks-on-store-and-register.md).
- **A leave is confirmed on one member's word** for the others, and a root can number a member's next marker ahead of time and so lift its hold (O13). Both are from reading. They give a member nothing that it could not leak anyway.
- **Signing less under congestion** raised the deliveries that are not proved, in runs of up to 100 messages a second, from 0.08% to 2.9% of all deliveries. Of nine such seeds that were looked at, eight had thin uplinks and one only 3% loss.

A wrong guess: the first check for needless `partial`s fired in 40% of seeds. It read `moved_with` before the view that goes with the outcome had been announced.
