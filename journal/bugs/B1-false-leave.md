# B1: a leave was confirmed, and a member then sealed under the leaver's key

**How it showed.** A roll call stayed open for seconds. A member answered it, was cut off with the leaver, and made a view with it. The slow roll call then listed that member, and the leaver was told that it had stopped.

**Cause.** V11 took everybody who is listed in a later view to have left the leaver's. One may have answered for the later view first, and installed the leaver's afterwards.
A sibling: any `Absent` from a member counted as its word, even one that had lain in a link since before it joined.

**Fix.** A `Released` speaks only for its sender, for those who answered from the leaver's view, and for those who have left it. The leaver asks the rest themselves. A node that is no member answers with a `Released` that names the view, and `Absent` confirms nothing.

*Cost.* A member that did not come along from the leaver's view takes one more round trip to confirm, and the leave ends unconfirmed if the leaver cannot reach it.

**Test.** `ConfirmedLeaveTest`, for both. On real processes that leave ended unconfirmed in three runs of three.
The [model](../../dev/spec/README.md) now has the confirmation. With the old rule (`LISTED_IN_A_LATER_VIEW`) Spin finds the false one, and with the new rule none (`ModelIT`).

**Found by** review.
