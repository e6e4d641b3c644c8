# B86: idle groups kept their last burst, until the ration ended calm views

**How it showed.** One file of 1.4 MB to each of 60 groups, one after another, with no fault, gave 36 needless views and four `partial` sends.

**Cause.** A child that awaits no message of its own learned what is stable only from later messages. So it kept whatever was in flight when the group fell silent, and that counted against its ration.

**Fix.** A child is told what is stable once that frees 16 KiB of its log. This replaces the 2 s timer for couriers' children. *Cost:* at most two small notes for each child and 16 KiB. The second is for the end of a burst, whose last pieces were otherwise kept or not as the timing fell.

**Test.** `IdleLogTest`. On real processes all 1,440 sends were `stable`, with no needless view.

**Found by** a tester.
