# B2295: a node that has ever used very many groups cannot start again

**Found by** the model tester of the node under stress.

**Symptom.** After one value in each of 32,000 groups, every start ran out of memory. With kept messages the running node grew too, to 238 MB at 12,000 groups.

**Cause.** A start loaded every group on the disk at once, and a group stayed in memory for as long as anything in it was to expire.

**Fix.** Beside the groups in use, 512 stay in memory. Of the others `Dormant` keeps only the name and when each is next due. A start reads the claims straight from the disk, and then tends 64 groups at a time, between clients' jobs. The cost is that such a group is loaded again when it is due, and forgets an exchange with outsiders as at a restart. A group whose disk is failing, or whose own messages are on no other disk, stays in memory.

**Test.** `DormantGroupsTest`.
