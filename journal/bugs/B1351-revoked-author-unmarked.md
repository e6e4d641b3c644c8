# B1351: `get` and a piped `sub` did not mark a revoked author

**Found by** a tester of the clients, a model, as a lead.

**How it showed.** A terminal showed a stolen device's kept message as unproved. A pipe got it, and `get` wrote its file, without a word.

**Cause.** The mark was part of the sender's name, which neither shows.

**Fix.** Both warn on standard error.

**Test.** `KeptWordsTest`.
