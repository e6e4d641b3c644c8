# Kept messages when a client stops

**The problem.** A node counts a kept message as told once it has left for a client. An outside check sent 50 a second while it stopped the receiving program, and found acknowledged messages that no later client got.

| what was stopped | lost before | lost now | repeated now |
| --- | --- | --- | --- |
| a bridge with `--state`, by SIGTERM | 4 to 7 | 0 | 1 or 2 |
| the same, by SIGKILL | 2 or 3 | 0 | up to 55 |
| the same, by SIGKILL as a heal's backlog came | 161 | 0 | up to 166 |
| `harrow sub`, by SIGTERM, three times | 49 of 740 | 0 of 758 | 0 |

Even a polite stop lost some, since the socket stays open for about 0.3 s after the JVM has begun to exit.

**The bridge.** Only the last of these was built.

| option | verdict |
| --- | --- |
| Leave the groups before the last save | It mends a stop, but no crash. |
| Use `follow` alone | Every kept publication would wait for the disk, and lose its order among the same client's plain ones. |
| A cursor in each session's file | Each message would rewrite every session, whether or not it had subscribed to that topic. |
| Listen as before, also follow, and pass on the first copy. Save the cursors in one file, after the sessions. | Chosen. Live messages keep their speed and order, and the sessions' files keep their form. Each kept message crosses the socket twice. |

A group without a saved cursor is read to its end and skipped, or a new subscriber would be handed yesterday's orders.

**`sub` and `chat`** save nothing, so they leave their groups at a signal and print what comes until `left`. `sub --resume` had lost none.
