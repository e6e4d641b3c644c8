# B783: in a view of two, a list is complete on one member's word (open)

**Found by** a model that read the documents.

**How it showed.** A new node can reach only a stolen member, which withholds an absent device's registration. The new node calls its list complete.

**Why it is open.** Take a third device that is granted the group and switched off. In one world it has never joined, and the companion is honest. In the other it has, and the companion plays the first world's frames. The new node has the same disk and hears the same in both.
It could only call every list incomplete while some granted device is unknown. Most granted devices never join, so an honest pair would never be told "reached all", and its `pub --keep` would exit with 3. That was tried on four real nodes, two of them in a group: after 40 s without a fault, neither list was complete. The companion's word decides nothing for a node that has had the name from anybody else.

**Test.** `CorroborationTest.norDoesItSucceedInAViewOfTwo`, which is expected to fail.
