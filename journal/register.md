# Credentials, the register and audits

**The problem.** Who was missing was hearsay in memory. When two of three nodes restarted together, `pub` said "reached all" while the third was away, and any member could erase or invent a name (B236).
Receipts also needed every member's credential, and fetching those through the root had [sunk an earlier attempt](bugs/B51-false-stable.md).

## Credentials

Enrolment preloads them, under one signature for the whole file. Checking each alone would have cost about 110 ms of the protocol's thread at 2,000 members.
For 4,000 devices the file has 611 kB, and all their directories take 64 MB, since they share it by hard links. A node with it took 1.3 to 1.9 MB more, and started no slower in three runs on a busy machine.

Two sites of 30 that had never met were merged on the test network, 600 ms apart, with three seeds. This is the time from the merged view to the first `stable`:

| link | preloaded | fetched |
| --- | --- | --- |
| 64 kbit/s | 1.34 to 1.36 s | 2.06 to 2.30 s |
| 256 kbit/s | 1.24 s | 1.30 to 1.44 s |

The merge itself took equally long. The survey was not run without the preload.

## The register

Signed entries alone leave a hole: a device can be in a view, and be lost, before its entry arrives. So a view lists each member's serial number, and each node notes that on its own disk.
Passing those notes on would have brought hearsay back. A node that has only a note says that it is not done instead.

The notes also mean that nobody waits for the entries of members who are present. It took three tries to make use of that.

| pacing on far links | `quiet-radio`, uplink, worst of two draws | seeds in which every key is in time after bursts (B193) |
| --- | --- | --- |
| no register | 50.4 kbit/s | 33 of 100 |
| small batches at once | not run | 0 of 100 |
| a sixteenth of the uplink, and a device's own entry at once | 75.8 | 0 of 20 |
| a 256th, and strangers compare after the merge | 54.7 | 16 of 60 |

The second column was a surprise. The first guess was that comparisons on new edges delayed the rekey, but silencing the register during the fault changed nothing.
A few kilobytes at the groups' *forming* had raised the uplink's estimate, so that about 68 messages were numbered before the crash instead of about 45, and the flush missed its deadline.
Making long comparisons wait for a settled view then brought `quiet-radio`'s slowest heal from 5.3 to 4.6 s, against 4.2 s without a register. Its bar of 50 kbit/s is still missed.

Two more tries at that bar were not enough as they stood. Sparing the members that saw a split all news of it left six draws of six over the bar, at 53.8 kbit/s in the median.
The guess had been that the word "done" was the cost, but it was 23 kB of the register's 580 kB: the rest is the first filling of 30 registers, and the lists that compare them meanwhile.
Slowing that filling to a 2,048th still left six draws of twelve over, and an emptied node then failed to catch up within 300 s.
Both were kept, but the filling is slowed only after congestion, and then to a 4,096th.
With no register on far links at all, one draw of six was over, and `narrow-split` had needless views in three of six, with 48 in the median.

On 30 surveyed networks, from seed 7 and before that last change, the wait's p99 was 1.00 times what it was without the register in the median, and 0.86 to 1.28 times in all. The same one network failed, by two deadlines instead of one.
`hunt-18128` failed 41 draws of 110 before and 36 after, with the second pacing. One of the 36 never healed, which none of the 41 did. No audit ran in it, and the cause was not found.

## Invented names

The plan was for a parent to demand the register's entry for each name that it did not know, and to delete vouchers. That was not built. An entry lasts, so a thief can replay it: it could still list a real device that is away, or a present one twice.
It would also have put entries ahead of every first answer.

Vouchers failed only because the root asked for them by name. An audit asks everybody who is not exempt, so a new name does not escape it. It finds the liar at the second attempt rather than the first, and after up to three views if the name is a real device's.
Both of B50's open tests now pass, with four new lies. An honest group can be audited too: one was in `churn-on-dishes`, for 6 kB into the root.
