# B916: a restarted bridge forgot a group that a wildcard covered

**Found by** the tester of clients and connectors, a model.

**How it showed.** A stored session on `#` heard nothing of a group that another client had made the bridge join.

**Cause.** A session was saved only when it changed itself, though its file lists the bridge's groups.

**Fix.** A change of those counts too.

**Test.** `AutosaveTest.aGroupThatAWildcardCameToCoverIsJoinedAgain`.
