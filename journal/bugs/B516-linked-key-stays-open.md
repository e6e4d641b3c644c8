# B516: a passphrase leaves a linked key open

**How it showed.** `authority.key` was a link to a stick. `ca passphrase` succeeded, and the stick's key stayed unlocked.

**Cause.** It replaced the link.

**Fix.** It replaces the file that the link leads to.

**Test.** `CaTest.aPassphraseLocksTheKeyThatALinkLeadsTo`.

**Found by** the tester of the operator's tools, a model.
