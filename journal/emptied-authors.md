# What an emptied disk sends alone

A node that has lost its disk and meets nobody cannot know its last message, and its clock may be slow. Its new messages then sort before its old ones, or name no predecessor (B433, B434, B734).

| option | verdict |
| --- | --- |
| Refuse until it has caught up | A node that is truly alone must go on. |
| Every run's first message says that its predecessor is unknown | Built a second time. Over a dozen tests showed the wait, and every member would poll the author. |
| Give nothing until it has fetched its own | A short contact would end before an urgent order had left. |
| Sign again what has lost, under a new id | It was there, and stays as the last resort. The id and the place are lost. |
| **Move them by the clock's leap** | Chosen for the time. The first offer shows how slow the clock was. Nobody has seen them, so they keep their ids. |
| **Mark the feed, unsigned** | Chosen for the predecessor. The author marks it only if a neighbour may have, or has had, messages that it lacks. |

Moving is safe only for what has never left the disk, and a tester found three ways in which it had. A live copy was still on its way. The feed's note had not been written since. And the disk was a backup from before.
So a feed stays where it is if a copy is in flight, if a later one is settled, if the file is a copy, or if a neighbour knows it.

A backup that was written into the same file still moved a replaced message, if it first met a faster clock. Never moving an earlier run's would have brought back the emptied disk that restarts before the heal. So those move only if a neighbour tells of messages that the disk has lost. If the first neighbour knows of none, the two cases look the same, and the message stays where it is.
