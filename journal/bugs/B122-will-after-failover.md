# B122: a will at SIGTERM replaced what its client had since published at another bridge

**How it showed.** A gauge with 30 readings queued failed over when its bridge got SIGTERM, and published a retained `online`. Its will came
out 1.5 s later, and `offline` stayed.

**Cause.** Within a view the order of delivery decides, and B81's fix sends the wills behind the backlog, just when the clients are moving.

**Fix.** If a stopping bridge's value replaces one of another bridge that came after its stamp, it restores that one with `undoes` (B96),
and waits for that within its 5 s. Subscribers hear the will, and then the right value again. It costs one message, whose `age_ms` may now
be negative.

**Test.** `ReconciliationTest.aWillDoesNotReplaceWhatWasPublishedElsewhereAfterItFellDue`, and the test after it. In the first case `online`
is now retained.

**Found by.** A tester, who was trying to break B81's fix.
