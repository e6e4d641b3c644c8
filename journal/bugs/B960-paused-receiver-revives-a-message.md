# B960: a paused node took an expired message for fresh

**How it showed.** After a pause, a busy node told and stored kept messages and values with all their time left.

**Cause.** Their age was taken on the store's desk's last reading of the clock, from before the pause.

**Fix.** The desk takes the engine's time with each event.

**Test.** `ConsumersTest.whatComesDuringAPauseIsStoredWithItsAge`.

**Found by.** A tester of the record, a model.
