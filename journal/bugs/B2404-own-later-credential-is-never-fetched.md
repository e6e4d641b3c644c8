# B2404: a device never fetches its own later credential

**Found by** the model tester of the operator's tools.

**How it showed.** A device that had signed under a later credential was put back on its earlier one, and kept its state. It could neither join nor leave, so it was not missed and lost kept messages.

**Cause.** It can sign on only under the later credential, which its state did not hold. Members send a credential only with a registration that the node lacks, and it had this one.
Saving a device's own credential mends new states, but not those that earlier releases wrote.

**Fix.** A node whose register names a later credential of its own asks its peers for it, one at a time, and then signs what its users have asked for.

**Test.** `LackedOwnCredentialTest`.
