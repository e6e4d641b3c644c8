# A node in 1,000 groups, and kept sends a second

## Catching up

**The problem.** A node that returned to 1,000 groups took about 11 s to fetch one kept message in each, against a bar of 10. Beside other load it had a quarter of them after 20 s.

**The roofline.** A message costs two signature checks and a row, or about 0.3 ms. So 1,000 should take well under a second.

Profiles of `lab/scripts/many-groups` found four kinds of work that grew with the square of the groups, since each was done for all groups at each step of one.

| what | share of its thread, on the JVM | now |
| --- | --- | --- |
| Groups that found a device's 16 asks taken looked again every 100 ms, each in a transaction of its own | 64% of the store's | They wait in line (`AskTurns`), and up to 64 that are due share a commit. |
| Every group's neighbours were reviewed ten times a second | 14% of the loop's | The node makes at most 1,000 such reviews a second. A new view is still seen at once. |
| Any answer from the store gave every group a turn | 36% of the loop's, after the first two | Rounds are 1 ms apart for each 64 groups. |
| Each join reviewed every group's clients | too small to see | It reviews its own. |

In three pairs of native runs in turn, on a quieter machine, catching up took 3.2, 5.3 and 1.7 s against 3.5, 9.8 and 7.8. Those differ in the collector's policy too.
On the JVM, the first two and the last took catching up from 19 s to 4.6, in one profiled run each. On the native program all four took it from 8.7 and 15.4 s to 5.6. With the collector's new policy too it took 4.3 s, which is still 18 times as long as in 100 groups. The host's speed varied twofold between runs, so they were not timed apart.

**What it costs.** A group whose records are damaged fails the transaction that it shares, so up to 63 others report a failure and rest for 2 s. That happens once, since a failing group has transactions of its own. Requests already shared that fate.
In 1,000 groups a change of the tree within a view reaches the store up to 1 s late, and a page reaches a client up to 15 ms late.

**What is left.** Each poll still passes over all groups in `Groups.stand`, `BulkLinks.fillLinks` and `Registrar.save`. Collections took 45% of a native node's time, since each looked through 100 MB of old objects to free 4 MB; [the collector's policy](collector-pauses.md) has changed since.
Sixteen asks at a time bound catching up over a long path: at 600 ms, 1,000 groups need at least 38 s. That is computed, and was not measured.

## Kept sends

**The problem.** One sender kept about 4,000 messages of 200 bytes a second, against a bar of 20,000. **The bar is still missed.**

| thread | µs for a message, in the quickest run | of which |
| --- | --- | --- |
| the sender's loop | 43 | |
| the sender's store | 91 | a signature, about half |
| a receiver's loop | 83 | its check, over half |
| a receiver's store | 41 | |

**The roofline.** The bar allows 50 µs on each thread. So a signature for each message rules it out on these processors, which allow about 11,000 a second.

The rate was not that of the slowest thread, but of their sum. A transaction took one job for each 6 µs of the last commit, and a larger transaction made a longer commit. So it soon took most of the client's 1,000 open sends, and the threads worked in turn.
A transaction now ends after four times as long as the last commit. Batches fell from about 700 sends to 150, and the sender's peak memory from 104 MB to 75. Runs on a busy host gave 4,379 and 2,924 a second, against 2,541 to 4,041 before, which is within the noise. Three pairs in turn on a quieter machine, which also differ in the collector's policy, gave 4,415, 2,787 and 3,439 against 3,563, 2,624 and 2,862. Receivers still check hundreds of messages in one cycle before they answer.

| option | verdict |
| --- | --- |
| The sender signs only the last of each transaction, and each live copy carries a `Proof` | It is the way to the bar: a member can then check one signature for a run, and no message can be read in two ways. Not built. It adds 56 bytes to a message for runs of eight, and a row must be written before it is known to be the last. |
| Check signatures on other threads | It saves no processor time, and delivery would have to wait for them. |
| Fewer syncs | They took 15% of the sender's store thread, so there is little to gain. |

## Puts

Timing every way in showed that puts had become quadratic: 870 a second at 6,000 values, and 400 to 500 at 10,000, so that 50,000 never ended. SQLite had planned the search for a key's versions on the index of positions, and read the whole group for each put. The query now names its index, and `DiskTest` checks the plan. One run on the JVM then did all 50,000 at a level 3,000 a second.
