# Cutting the power in the tests

## The problem

The manual says that tokens, kept messages and values outlast a power cut, and no test showed it. A killed process keeps its unsynced writes, so every test would have passed with no sync at all.

## The options

| option | why, or why not |
| --- | --- |
| Freeze the node, and copy its loop device | A model tester did this by hand, and 46 cuts of 46 held. But the kernel may write during the copy, and a test must not depend on that. It was not built here. |
| `dm-flakey`, or a file system in user space that forgets | They can also tear and reorder writes. One needs the device mapper, and the other would be a model of a disk that we wrote ourselves. Not tried. |
| **Shut ext4 down without flushing its journal** | Chosen. It is one `ioctl`, at one instant, and what was not synced is gone after the next mount. |

The disk is mounted with `commit=600,noauto_da_alloc`, so that neither time nor a rename saves anything. It needs root and a loop device. Without them the test is skipped, and the last lines of `./harrow test` say so.

## Can it fail?

`outside/power-cut --without-syncs` runs the same fourteen cases under strace, which answers every sync without making it. All before the last step is first written out, so only that step can be lost. All fourteen are, and the tests ask for that too.

We also left single syncs out of the code. With SQLite's `synchronous = OFF` the message, the token, the file, the receipt and the value were lost, and the resignation and the revocation held. Without `RecordLog`'s sync the resignation was lost, and the value and the revocation held.
At first such a patched jar passed every case. The JVM had taken the old class from the image's `harrow.aot`, so delete that file when you patch a jar.

## What it does not show

On ext4 any sync commits the whole journal, so a forgotten sync of a directory is hidden by a later sync of a file. No write is torn. The bridge's sessions, TAK's state and the archive are not among the cases.
