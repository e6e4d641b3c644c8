# B1230: a gap came just before an addendum, and "cancel" before "go"

**Found by** the store's hunt, in a shrunk plan of seed 20101.

**How it showed.** A device met an author that had left it out of a message. The only recipients that knew of the device came back 7.7 s later. It got a gap and the author's next message, and 0.4 s after those the first.

**Cause.** The wait for an addendum (H11) ran from the first echo, whoever came afterwards. It is meant to give each witness in reach its time.

**Fix.** If a recipient that has not had that time is in the view when the wait ends, the wait begins again. *Cost:* such a device's later messages from that author can wait 10 s more for each such arrival.
Beginning again at every view was not chosen, since a member that comes and goes would hold them back for ever.

**What it does not cover.** A witness that comes after the wait has ended, as in seed 21138 and the whole of 20101. The device then has a gap before the later message. [The manual](../../docs/kept.md#limits) says so.

**Test.** `LeftOutTest.andForAWitnessThatComesBackMeanwhile`.
