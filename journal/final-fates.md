# A kept message's end is final

**The problem.** Replaced and expired messages came back (B2241 to B2243, and six earlier pages). All that showed an end expired itself: the replacement, or a tombstone. A holder that has been switched off keeps its copy beyond both.

**The choice.** A node keeps a copy out on any of three grounds.

| it knows | by | and also needs |
| --- | --- | --- |
| that the message was replaced | its author's signature, on a message or a tombstone that has been here | nothing |
| that it has told readers `expired` for that number | a member's word | a copy that cannot show itself to be fresh |
| that the number has expired or was replaced | a member's word | that, and its own wall clock |

An honest word never meets a fresh copy: a replacement or its tombstone outlasts the old message by its author's count.

| option | why not |
| --- | --- |
| One fate for each number, final on any member's word | The word is unsigned. One stolen member could then silently keep any keyed message from a device for good, where today it can only hold it up. |
| Keep tombstones for ever | They count against the group's room, and reach devices that never need them. |
| Leave a refused number out of what the node has had | Every ask would fetch it again, and a backlog of more than one reply would never end. |
| Find a tombstone's rows by a sweep in the background | A tombstone may end, or the node be killed, before the sweep comes to it. |

None of these was built; they fell on paper.

**What is left.** A device that never had the replacement, and whose clock is slow, can be told the old message with a `fresh_ms` of 0. So can one that has seen over 16,384 other keys expire since.
