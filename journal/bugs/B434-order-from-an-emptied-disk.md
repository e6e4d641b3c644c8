# B434: order from an emptied disk (open)

**Found by** a model that read the documents against the promises.

**How it shows.** A message that is sent alone from an emptied disk can be told before its author's earlier ones.

**Cause.** An emptied disk does not know its author's last message.

**Test.** `anEmptiedDiskThatSendsAloneKeepsItsOrder`, expected to fail.
