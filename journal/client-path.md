# The client's path stays JSON

Once the engine no longer waited for a tick, the socket, the library and the tools limited one sender. JSON had been 15 to 22% of a node's
time in `relief-300`. The aims were a cheap JSON path under C1, the library at 80% of the socket, `pub` at 50,000 lines a second, and the bridge at Mosquitto's rate.

Rates are from `client/scripts/rates.py --seconds 1`, on eight cores of an otherwise idle AMD EPYC, in thousands a second. "Before" is `802564f3`. "After" has the changes
to the socket, the library, `pub` and `sub` together, and not yet the bridge's options. Each is the median of three runs in turn, with the range.

| | before | after |
| --- | --- | --- |
| socket, 256 bytes | 43 (31 to 56) | 66 (64 to 69) |
| socket, 4 KiB | 6.2 (4.3 to 6.9) | 8.5 (8.2 to 8.6) |
| socket, 60 KiB of text | 0.50 (0.43 to 0.53) | 0.72 (0.71 to 0.75) |
| library, 256 bytes | 41 (30 to 48) | 56 (51 to 59) |
| `pub` to `sub` | 14 (13 to 16) | 51 (50 to 54) |
| bridge, 1,000 in flight | 26 (23 to 29) | 27 (27 to 28) |

The socket's rows show the node's change by itself. The library's and the tools' changes were not timed apart from it.

## The node

Each request started a Jackson parser, and a text was passed over a byte at a time at every step: to find the newline, to decode it, to encode it, and to check for half a surrogate pair.
C1 vectorizes none of that. Now `Scan` searches eight bytes at a time, `PlainFields` reads a flat line of plain ASCII, and `LineWriter` puts deliveries and stable outcomes
together from pieces. They decline everything else, so Jackson still judges every odd line, and the rules of a request are written once.
Ten million mutations of a send found no line that `PlainFields` takes and Jackson reads otherwise.

A loop under C1 gave these, in µs of thread time (one run on a busy machine, the best of five rounds):

| before → after | parse a send | write a delivery | write an outcome |
| --- | --- | --- | --- |
| 256 bytes of text | 3.3 → 0.50 | 1.4 → 0.21 | 0.33 → 0.07 |
| 256 bytes of data | 2.3 → 0.98 | 0.59 → 0.52 | |
| 60 KiB of text | 241 → 17 | 140 → 14 | |
| 60 KiB of data | 252 → 109 | 82 → 82 | |

**A delivery of data gained little,** since most of its cost is the JDK's base64, which only C2 vectorizes. The lab sends data, and delivers far more than it sends, so
`relief-300` will gain much less than a flood of text does. That was not measured. Text with escapes or accents gained only the faster search for its end.

## No compact framing

We expected to need one. But in a profile of the sender's node, the `socket` package is now 10% of a flood of 256 bytes, and 4% at 60 KiB. Base64 adds 10% for 60 KiB of data.
A second framing could win no more than that, and would be a second decoder to keep safe. It was not built.
At 60 KiB the rest is the kernel (23%), the link with its walk of unacknowledged packets (about 15%), copies (12%), ciphers and hashes (11%) and the collector (10%).

## The library, `pub` and `sub`

The library started a parser for each line, and made a system call for each request. It now keeps one parser and one generator, and writes all that is queued at once.

`pub` spent a fifth of its time in reading its input a byte at a time. It also worded each outcome afresh, and it and `sub` wrote each line alone. They now print when
the library has handled all that it has read (`afterEachBatch`). A timer would have delayed a lone message.

The window stays at 512. It had held the library to 14,300 a second, but only because a confirmation took 20 ms. With 4,096, one run gave 58 beside the socket's 55, `pub` 46 and the bridge 28.
That is little gain, and it would cost on a thin link: by our reckoning 1,024 lines of 256 bytes take 38 s at 64 kbit/s, so `pub` would have them refused after its hold of 30 s, where now it waits.

## The bridge

We guessed that its window limited it, and were wrong. It ran with the options of a short command: C1, and a heap that starts at 16 MB. These are single runs, each with the window of 4,096.

| | bridge | Mosquitto in that run |
| --- | --- | --- |
| the wider window alone | 28 | 41 |
| and a young generation of 32 MB | 43 | 45 |
| and C2 | 50 | 46 |

It now has both options, and the old window. What they add to its memory was not measured. Both options moved `pub` only from 46 to 52, within the range that it has without them, so commands keep theirs.
Nothing moved the rate with 20 in flight, which is 11 against Mosquitto's 43. There each round waits about 1.8 ms for three nodes to hold it, where Mosquitto answers from its own memory.
To match it, a round would have to take 0.5 ms. On two cores the three nodes took 58% of the processor time, the publisher's bridge 27% and the subscriber's 15%.
A profile of the former, of only 90 samples, showed no method above a tenth, so the bridge was left as it is. An earlier PUBACK would be untrue.

## Against Corosync

Harrow's lead, where above 1 is ahead, with 3 members; 12 members. Each is the median of three runs in turn. The aim was 2 with three members, and above 1 with twelve.

| | `4fefa38b` | `98e41ee7` | its worst run |
| --- | --- | --- | --- |
| rate | 0.33; 0.77 | 0.55; 1.25 | 0.50; 1.21 |
| median confirmation at 2,000 a second | 0.02; 0.06 | 0.58; 1.06 | 0.49; 0.80 |
| processor time in a flood | 0.56; 0.72 | 0.53; 0.59 | 0.51; 0.59 |
| processor time at 2,000 a second | 5.5; 3.8 | 1.10; 1.10 | 1.08; 0.81 |

These hold every change between the two commits, the proofs and the engine among them. Every aim for three members is missed, and a flooded delivery is no cheaper than it was.
The races with 3 and 12 members ran side by side on separate cores. At `98e41ee7` the clients' benchmark ran beside them too, and Corosync's own rate fell from 146,000 to 119,000.
