# Restored authorities

This design has been replaced by [one key for a name](one-key-for-a-name.md).

**The problem.** A revocation voids a name up to a generation, and the ledger says which. A backup cannot know what was signed after it was made.
So it revoked too little ([B509](bugs/B509-restored-authority-revokes-nothing.md)), and issued credentials that ranked below the ones that they replaced ([B510](bugs/B510-restored-authority-issues-a-deaf-device.md)). The manual's remedy was for the operator to guess a high number.

| option | verdict |
| --- | --- |
| Have nodes remember the generations that they met, and warn. | A node that never met the device cannot, and a warning shuts nobody out. |
| Revoke a name for ever. | A replacement could not take it. |
| Always leap by a fixed margin. | The original leaps by the same margin, and so stays ahead. |
| Always take generations from the clock, at an even rate. | Nine digits hold one block in five minutes, so a backup would miss a replacement that was issued within the same five minutes. |
| Notice a copy, and only then go by the clock. | Built first. The original then revoked nothing that its copy had issued ([B524](bugs/B524-original-misses-its-copy.md)), and a snapshot of a whole disk was not noticed. |
| Put the time in credentials and revocations. | Older nodes would refuse both. |
| Every revocation goes by a clock that slows down. | Chosen. |

Only those two were built.

**Why a clock.** Copies that never meet have nothing else by which to order numbers. A second reader, a model, showed that numbers are not the only way: a revocation could void every credential that does not cite it. No clock or backup could then revoke too little. That needs a new form of credential, which older nodes would refuse, and was not built.

**How.** `GenerationClock` counts a block for each tenth of a second of the authority's first day, and from then on one for each 800,000th of its age. That is 3 s after a month, 40 s after a year and 7 minutes after ten, and lasts 40 years.
The time of birth is the beginning of the key's seed. It was first in a file of its own, and a backup without that ran on another clock. An older key counts from 2027.
Clocks that nobody sets drift apart ten times as fast. A command waits for a fresh block if one comes within 2 s. A revocation voids all up to the present block, and a replacement begins beyond it. Nodes compare generations as before, and read no clock.

A name that was never revoked keeps its small generations, which rosters spell in one byte. A copy must still outrank what the original issued without revoking (B510), so `origin` notes the ledger's inode and time of change, which no copy keeps. A copy issues nothing below the block in which it noticed that.
If its clock is earlier than the ledger's last use, it takes the time to be as much later instead, for that command only: a guess that was saved spoilt later commands. If that still does not raise its floor, it leaps a hundred blocks.

**Cost.** A replacement's generation has eight or nine digits, and takes three or four bytes more in a roster. A command waits 0.1 s, or up to 2 s in the authority's first weeks.
A first restore used to need no clock. Now one whose clock is slow, or whose original's was fast, misses a replacement that was issued within that error.

**What is left** is [B521](bugs/B521-rollback-revokes-too-little.md): that, commands within one block, and deputies. For these, `revoke --socket` still fails if the node knows better, and `--generation` remains.
