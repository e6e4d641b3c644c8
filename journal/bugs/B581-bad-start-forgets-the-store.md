# B581: a start that went badly forgot the store, or discarded wills

**Found by** the tester of the operator's tools, a model.

**How it showed.** The store failed for 3 s as the node started. It never offered its saved message, nor fired the last run's will. A single start with a credential that lacked the group discarded that will for good.

**Cause.** What an earlier run had left was read once, and a failure ignored. A refused join was taken for final.

**Fix.** `Inheritance` reads until it succeeds. A will waits until the node can join its group.

**Test.** `InheritanceTest`.
