# B783: in a view of two, a list is complete on one member's word (a limit)

**Found by** a model that read the documents.

**How it showed.** A new node can reach only a stolen member, which withholds an absent device's registration. The new node calls its list complete.

**Why it is open.** Take a third device that is granted the group and switched off. In one world it has never joined, and the companion is honest. In the other it has, and the companion plays the first world's frames. The new node has the same disk and hears the same in both.
It could only call every list incomplete while some granted device is unknown. Most granted devices never join, so an honest pair would never be told "reached all", and its `pub --keep` would exit with 3. That was tried on four real nodes, two of them in a group: after 40 s without a fault, neither list was complete. The companion's word decides nothing for a node that has had the name from anybody else.

**A second reader,** a model, tried three more designs. A third member's signature needs a third member in reach, and a stored one is no newer than the thief chooses. A hash chain of the joins proves no length, since the thief shows the prefix.
The authority could list who belongs, but it is offline, and a device belongs from its own first join. None tells the two worlds apart, so the row is now a limit. In both, the product speaks only of the companion's word.

**Test.** `CorroborationTest.inAViewOfTwoItSucceedsOnlyUntilAnotherMemberIsMet`.
