# B668. Clients' records of kept messages filled the heap

- **Found by** a tester of the fixes, a model.
- **How it showed.** With 200 groups of 24 feeds, the node stopped answering at its 130th client.
- **Cause.** Each client has its own copy of its consumer's acknowledgements for every feed, and nothing counted those.
- **Fix.** A node keeps 131,072 such entries. Beyond that a client's copy is dropped after each page, as if it had reconnected. That costs a reading of the notes for each page, and may repeat a message or give a needless gap. Refusing the join would not have bounded what grows later, and would keep a client from its orders.
- **Test.** `ConsumersTest.manyClientsOfManyFeedsTakeBoundedMemoryAndMissNothing`: 600 clients took 64 MiB without the bound.
