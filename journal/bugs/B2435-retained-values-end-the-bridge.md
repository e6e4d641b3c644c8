# B2435: retained values end the bridge of a small machine

**Found by** the model tester of the clients and connectors. With 264 MB retained, a bridge on 1 GB ran out of memory at each start, and half of the time ran on without its node.

**Cause.** It held every retained message, in a heap of a quarter of the machine, and nothing watched the library's thread.

**First fix.** It may use 60% of the machine, and ends at once if memory runs out on any thread. Three full groups still ended it at each start.

**Fix.** `RetainedRoom` counts what all mirrors hold. Beyond an eighth of the heap, payloads go to a `BodyFile`, which has no name and is encrypted under a key of that process. A `Publication` reads its payload when it is written to a client, so a subscription to everything loads one at a time. Topics and stamps stay in memory, up to five eighths of the heap: about 700,000 topics for each GB of the machine. Beyond that the bridge refuses new retained topics at once. What others retain still goes to its subscribers but is not held, the value that it replaces is forgotten, and a gap says `memory`.

**Not chosen.** A request that reads one value from the node needs no file, but every subscriber's queue would wait on the node, and stop while that is away. A temporary database would bound the topics too, but would slow every retained message. Freeing a payload's slot when it is replaced needs a count of every queue that refers to it, so the garbage collector does that, and is called once 64 MiB wait for it.

**Cost.** Nothing until an eighth of the heap is retained. Then each payload is encrypted and written once, on the bridge's one thread, and the file takes up to twice the payloads' size.

**Test.** `RetainedRoomTest`.
