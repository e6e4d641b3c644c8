# B921: five more paths round the fixes of the bridge and the page

**Found by** a tester of the fixes, a model.

**How it showed.** A restart without `--state` kept 100,000 of 115,000 messages. Idle sessions pinned 182 MiB of shared payloads. A client that published before its CONNACK was not told of a loss. A left group was forgotten at the next restart. The page ignored `[urgent]` on a put.

**Cause.** The ids of the inbox were held to the bound of the postponed. Every session of a save named its file. Any packet counted as having read the CONNACK. A session's file listed only the groups in use. The label was not parsed.

**Fix.** Each as its cause suggests.

**Test.** `AutosaveTest.andSoDoMoreThanCanBePostponed`, and additions to the tests of B616, B900, B907 and B909.
