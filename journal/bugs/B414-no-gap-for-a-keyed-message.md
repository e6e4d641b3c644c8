# B414: a keyed message expired without a gap

**How it showed.** A returning device heard nothing of it.

**Cause.** Keyed feeds raised no gaps, since their holes may be replacements.

**Fix.** They pass on their last expired number too, and raise a gap if that very message never came.

**Test.** `KeyedTest.oneThatExpiresUnfetchedIsAGapAndOneThatIsReplacedIsNot`.

**Found by.** The `kept` tester, a model.
