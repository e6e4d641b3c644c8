# B27: a few large messages on a thin uplink stop a group for minutes

**How it showed.** Four sites of three on 128 kbit/s, with one message of 60 kB in ten seconds and three cuts. On real processes at 823493d messages waited two minutes or more in three runs of three, and one run fell into a loop of 15 needless views.

**Cause.** Everything above a link worked in whole messages, and one of these takes 3.75 s for each copy. A courier passed on nothing until it had all. A flush gave up after 4 s without a whole one, though its bytes were arriving, and the root called again.

**Fix.** A long message is sealed in pieces of 4 KiB, which are ordered, relayed and flushed as small ones are (O15). Longer timers had been tried three times, and did not help.
*Cost:* about 22 bytes for each piece, and the beginnings of messages in memory, which count against the ration (wire version 4). A long message that the view ends in the middle of is `unknown`.
On such uplinks the group still carries only about what is offered here, so with the cuts the slowest waits are 25 to 95 s.

A tester then found that a sender of whole multiples of 4 KiB kept the sequencer's turn, since its messages look like pieces of one. A turn now ends after sixteen (`SequencerTest`).

**Test.** `scenarios/regressions/large-messages.toml`, unchanged, which now keeps every promise under ten draws of ten, and `LongMessageTest`.

**Found by** review.
