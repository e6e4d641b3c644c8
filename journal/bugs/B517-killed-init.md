# B517: a killed `ca init` can be neither used nor repeated

**How it showed.** It was killed between its key and its ledger.

**Cause.** That looked like an authority that has lost its ledger, whose key must never be replaced.

**Fix.** `init` first leaves a mark. With the mark and no ledger, a second run sets the key aside and begins again. `ca request` likewise takes its key back if it fails.

**Test.** `CaTest.anInitThatWasKilledAfterItsKeyCanBeRunAgain`.

**Found by** the tester of the operator's tools, a model.
