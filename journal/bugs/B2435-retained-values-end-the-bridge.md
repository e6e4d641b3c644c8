# B2435: retained values end the bridge of a small machine

**Found by** the model tester of the clients and connectors. With 264 MB retained, a bridge on 1 GB ran out of memory at each start, and half of the time ran on without its node.

**Cause.** It holds every retained message, in a heap of a quarter of the machine, and nothing watched the library's thread.

**Fix, in part.** As TAK's server does, it may use 60% of the machine, and ends at once if memory runs out on any thread. Its memory still grows with what all its groups retain. To bound that, it must read values on demand, for which the socket has no request.

**Test.** `BridgeFaultsIT.aSmallMachinesBridgeHasRoomForAFullStoreAndEndsIfItRunsOut` checks the settings in force.
