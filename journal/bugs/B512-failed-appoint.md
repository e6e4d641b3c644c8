# B512: a failed `appoint` strands its names

**How it showed.** It failed on a full stick, and could not be repeated. Nobody could then grant to ben.

**Cause.** The ledger and the deputy's record were saved first, and never undone.

**Fix.** The deputy's directory is written under a hidden name first. The record then commits the appointment, and a second run finishes one that was cut short after that.
`issue` had the like: it left keys that stopped the next try, and now takes them back. And a deputy that has lost its `warrants` no longer passes for a new authority.

**Test.** `CaTest`, from `anAppointmentThatFailsChangesNothing` on.

**Found by** the `operator` tester, a model.
