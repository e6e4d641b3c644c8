# Restored authorities

**The problem.** A revocation voids a name up to a generation, and the ledger says which. A backup cannot know what was signed after it was made.
So it revoked too little ([B509](bugs/B509-restored-authority-revokes-nothing.md)), and issued credentials that ranked below the ones that they replaced ([B510](bugs/B510-restored-authority-issues-a-deaf-device.md)). The manual's remedy was for the operator to guess a high number.

| option | verdict |
| --- | --- |
| Have nodes remember the generations that they met, and warn. | A node that never met the device cannot, and a warning shuts nobody out. |
| Revoke a name for ever. | A replacement could not take it. |
| Always leap by a fixed margin. | The original leaps by the same margin, and so stays ahead. |
| Always take generations from the clock. | Nine digits hold one block in five minutes, so a backup would miss a replacement that was issued within the same five minutes. Every roster would also grow by three bytes a member. |
| Notice a copy, and only then go by the clock. | Chosen. |

These were weighed by reasoning, and only the last was built.

**How.** After each save of the ledger, the file `origin` notes its inode and time of change, which no copy keeps. If they differ, or the file is absent, the authority is a copy from then on.
Its floor is the clock's count of five minutes since 2025, in blocks, and at least a hundred blocks beyond its ledger. It issues nothing below the floor, and its revocations void everything up to it. Nodes compare generations as before, and read no clock.

**Cost.** Generations of eight digits, and three bytes more for each in a roster. An authority from an earlier version, or one that was moved to another disk, also counts as a copy, which is harmless.

**What is left.** A snapshot of the whole file system keeps the inode and the time, so it is not noticed. A deputy cannot leap beyond its warrants. A copy of a copy can miss what that one issued in the last minutes, or more if its clock is far behind.
For these, `revoke --socket` still fails if the node knows better, and `--generation` remains.
