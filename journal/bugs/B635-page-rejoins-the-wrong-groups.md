# B635: after a restart the page undid a leave, or dropped a group

- **Found by** the `clients` and `page` testers, each a model.
- **How it showed.** A page that was left open joined a group again after `harrow leave`. A group that had been joined with "+" was gone, while its composer still took lines.
- **Cause.** The phone decided by what the last run had been in, and only for groups on offer. Only the node knows whether the device still belongs.
- **Fix.** The phone asks `api/resume` for each group that it remembers, and the server joins only if the node answers the new request `belongs` with yes. Any other group has a Join button. Visiting the group would have answered that with no new request, but would put a device that has left into the view.
- **Test.** `RestartsIT.aRestartedServerShowsEachKeptLineOnceAndUndoesNoLeave`, `GapsTest.aDeviceIsSaidToBelongUntilItResigns`.
