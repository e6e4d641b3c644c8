# B571: unread answers to `status` ended the node

**Found by** the `stress` tester, a model.

**How it showed.** Five clients of a node in 200 groups of 24 went on asking for `status` without reading. It ended with `OutOfMemoryError`. So did a node whose 250 clients asked.

**Cause.** The weight of an answer left out its maps of addresses. And a client may always go over its allowance by one notice, which for a status can be megabytes.

**Fix.** The maps are weighed. An answer that does not fit the budget of all clients becomes an `error`, and the library fails that request's future.

**Test.** `MemoryTest.aStatusPaysForItsAddresses` and `norMoreAnswersToStatus`.
