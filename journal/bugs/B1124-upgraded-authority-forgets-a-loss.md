# B1124: an upgraded authority forgot a loss

**Found by** a tester of the mends, a model.

**How it showed.** An authority of 7f75c2a6 revoked a lost device, and gave its name to a deputy. After an upgrade it issued a replacement, whose key opened the lost disk.

**Cause.** A new key [inherits](../stores-and-new-keys.md) from all since the name's last revocation, and having no record of one passed for there having been none. That version kept no record once the name had moved on.

**Fix.** A key inherits across no step that may have hidden a loss. Those are an earlier version's appointment, which its warrant shows, and that version's next issue after it. Its other issues took the old credentials out of `issued`. If `losses` is damaged, every step counts.

**Cost.** That version left the same files whether or not it had revoked the name first. So a device that was never lost, and whose name it gave to a deputy, now keeps its store only with `--same-key`. The command says so.

**Still open.** The authority cannot know of a revocation by a deputy or by another copy, and a deleted `losses` looks like that of an authority which has revoked nothing. To inherit nothing in those cases would be to inherit nothing at all. An `inheritance` that has been handed out cannot be taken back.

**Test.** `InheritanceTest.nothingComesFromBeforeAnEarlierVersionsAppointment` and the two after it. `ReissueTest.butNotOneThatTheDeputyHasRevoked` is expected to fail.
