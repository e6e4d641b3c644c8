# B2747: a device got `may_have_belonged` for messages that had all been replaced

**Found by** the store's hunt (`--busy` 94), and traced by a model.

**How it showed.** An author kept positions for a list that left a device out. After the heal the device got the latest position, and a gap as well.

**Cause.** An author adds a device only to a feed that still holds a message, and one that is no recipient was told nothing of replacements.

**Fix.** Members tell such a device when all of a feed was replaced. It then goes without nothing, and raises no gap.

**Its kin** (35000471). A true gap went on being told after its message had come, since an earlier one of that feed, which was older than the device, was still lacking. That one no longer counts.

**Test.** `LeftOutTest.itGetsNoGapForWhatHasAllBeenReplaced`, and the one after it.

**The other seeds** of `FALSE_GAP` show true gaps, which the judge takes for needless:

| seed | why the device could not be added |
| --- | --- |
| 74010400 | The only witness's disk was full. It worked again by the time that a program read the gap. |
| `--small` 26200052 | The only witness was a visitor, and no recipient. The judge counts it as one, since it was in an earlier view of the author's. |
| 31000913 | The witness had known the device for some milliseconds, which is less than the margin for its word's way. |

In 31000488, 32000734, `--small` 35020128 and `--busy` 33040042 the judge reports `OUT_OF_ORDER` after such a gap. The witness was away, its disk failed, or a full link delayed its word, so the message came later and marked, as [the manual](../../docs/kept.md#limits) says.
