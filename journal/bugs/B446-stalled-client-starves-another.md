# B446: a client that stopped reading kept late messages from the others

- **Found by** a tester of the core, a model.
- **How it showed.** With 800 kB unread at one client, another got no late message for 80 s, and one expired.
- **Cause.** All clients shared one reader of the disk, which waited for the slowest.
- **Fix.** Each client has its own `Inbox`, at the cost of its own reads.
- **Test.** `ConsumersTest.theSlowerOfTwoClientsUnderOneNameIsToldEverythingToo`.
