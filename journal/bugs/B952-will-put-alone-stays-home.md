# B952: a will that was put alone stayed home after a restart

**How it showed.** A node without `--group` fired a will in a split, and was restarted. After the heal the others still had the client as online.

**Cause.** That the node had to stay in the group for it was only in memory.

**Fix.** A note without a will says so, if others belong. It is removed once the node has had company for a minute. Keeping each will's own note would grow without bound at a node that stays alone.

**Test.** `UnheardWillTest`.

**Found by.** A tester of the record, a model.
