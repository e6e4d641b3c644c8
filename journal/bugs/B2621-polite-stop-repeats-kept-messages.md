# B2621: a polite stop of the bridge repeats kept messages

**Found by** the second reader of [B2283](B2283-bridge-acknowledges-before-it-saves.md)'s tests, of which none bounded the repeats any more.

**Symptom.** A stored session's client had acknowledged 3,000 kept messages. After SIGTERM and a new start it got up to 637 of them again on crowded cores, and 558 to 1,265 if the node was paused for 1.5 s around the stop. `ae18ae94` repeated up to 1,059.

**Cause.** A kept message comes twice, live and from the disk, and only memory knew which had been passed on. A later run passed on again whatever the follower had yet to reach, and whatever the node had not read an acknowledgement for.

**Fix.** The ids that were passed on are saved after the sessions, in the new file `passed-on`, and the next run starts with them. A state without that file opens as before. Waiting at the stop for the follower and the node would not help with a node that is paused, or with traffic that goes on.
The cost is one more small file, written and synced at each save while kept messages come. It holds the latest 256 KiB of runs of ids.

**Test.** `AutosaveTest.whatWasPassedOnBeforeAStopIsNotPassedOnAgain`.
