# B166: a suspect child that is accounted for is sought at every poll

**How it showed.** In a trace of `thin-root`, a root on 131 kbit/s sent 2,250 `Seek` frames in two seconds, during a roll call.

**Cause.** A parent asks its other children once to try a silent one (T7), and forgot that it had whenever nobody was missing. A suspect child is not missing if another speaks for it too, or, since B139's fix, if it has answered the call.

**Fix.** It remembers for as long as the child is suspect. It costs nothing.

**Test.** `SeekStormTest`.

**Found by** review.
