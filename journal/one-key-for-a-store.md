# One key for a store

**The problem.** `ca issue` made a new key for a living device, so [its store had to open by other keys](stores-and-new-keys.md). Each rule about which keys lost a store in one case ([B520](bugs/B520-issued-again-without-its-store.md)) or opened one in another ([B1124](bugs/B1124-upgraded-authority-forgets-a-loss.md), [B1260](bugs/B1260-authority-opens-every-store.md)). Issuing again now signs the same key, so none is needed.

**The invariant.** Only the whole device key opens a store, and a node starts beside no store but its own (X12).

| option for the secret | verdict |
| --- | --- |
| A random one, wrapped in key files | Those files needed two copies, syncs, and checks for having come or gone under a running node. |
| **Derived from the whole device key** | Chosen. Nothing is written, so nothing can go astray. |

| option for earlier stores | verdict |
| --- | --- |
| Only delete the key files | Any earlier backup has them, and would open all later copies. |
| Copy into a new file | It needs as much room again, and a store that has filled its disk never shrinks. |
| **Seal each row again in place** | Chosen. It needs the log's reserve only, a kill costs one batch, and the store is in use meanwhile. |

The tables number groups, authors and keys by a keyed hash, and not every number can be traced back to its name. So a converted store keeps its earlier secret for those alone. Whoever has the authority's key and an earlier backup can test guesses against them.
For a device that inherited its store, that secret cannot be derived, and must be saved. It is in the file's name, under the device's key. A rename is atomic and takes no room, and a name cannot be parted from its file.

The rename comes first. Otherwise an earlier key could still find the file, take the resealed rows for damaged, and delete them.

**What stays.** A disk that was lost before its first start under this version, and any earlier backup, is still open to the authority.
