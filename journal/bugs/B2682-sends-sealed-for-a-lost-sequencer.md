# B2682: sends were sealed for a sequencer that was known to be lost

**Found by** a model, in [a trace of simulated splits](../after-a-fault.md).

**How it showed.** On the side without the sequencer, a view that came late made every send of the split `unknown`. Each then waited for a proof in the new view, and again as a new message.

**Cause.** Those sends are held while the way to the root is in doubt (O19). After the head's verdict it was the root, so the way was sure again. The hold also ended after a second, which is before the median split of `storm-4000`.

**Fix.** The hold lasts while the way does not lead to the sequencer, and for up to 2.5 s. A lying parent can now delay a patient send by that much.

**Test.** `PreparedViewTest.whatIsSentWhileThatSideAwaitsItsViewIsKeptForIt`.
