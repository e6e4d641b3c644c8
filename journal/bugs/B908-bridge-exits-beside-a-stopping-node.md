# B908: the bridge exited if it started while its node was stopping

**Found by** the tester of clients and connectors, a model.

**How it showed.** `harrow mqtt --group` said "the node is stopping", and exited with 1.

**Cause.** Any refusal of its first joins was final.

**Fix.** It tries again after a passing one.

**Test.** `BridgeTest.itWaitsOutANodeThatIsStopping`.
