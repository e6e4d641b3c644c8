# B2243: a device that rejoined told a replaced message as current

**Found by** the model tester of kept messages. Seed 90011 of the record's model tester fits it.

**How it showed.** A device resigned, a key that it held was replaced, and it joined again. It went on giving the old message, with no gap or mark.

**Cause.** The replacement did not list it, and an author signed a tombstone only for a message that would outlast its replacement.

**Fix.** It also signs one if the replacement leaves out anybody whom the old message listed. *Cost:* one tombstone for each live key, after a device has left or a visitor has gone.

**Test.** `FinalFateTest.aDeviceThatRejoinsDropsWhatWasReplacedMeanwhile`.
