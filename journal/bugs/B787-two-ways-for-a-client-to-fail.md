# B787: `pub` of many lines dies, and a join of a huge name hangs

**Found by** a tester of the clients, a model, as leads.

**How it showed.** `pub` holds its first reports until the node knows who is missing, and threw an exception if 65,535 lines were sent meanwhile. `Client.join` of a name of 600,000 characters never completed.

**Cause.** Nothing bounded the held reports. The node refuses an overlong line before it has read the group, so its error names none.

**Fix.** The wait ends at 16,384 reports. The library refuses such a name itself.

**Test.** `FirstReportsTest`, and `ClientTest.soDoesOneWhoseGroupIsTooLongForTheNodeToRepeat`.
