# A token bucket, and repairs that passed for a queue

Figures are from the simulator unless they say otherwise.

## A split of 5.34 s

On real nodes behind 128 kbit/s, a split came late a second after every member had sent a burst. In the record, the root had numbered 92 messages in 0.6 s, and had its view in 1.8 s. The other site spent the rest on the flush.
The same scenario held on 80 seeds of the simulator. The real uplinks were shaped by a token bucket of 3,100 bytes, which the lab did not have. With `burst_bytes` it failed in the same way.

The first packet train fits in such a bucket, and so showed 110 kB/s of an uplink of 16. The second overflowed the queue, and was ignored. The root then numbered 60 kB before anything was acknowledged.

| step | late splits, by seeds | mean of the slowest split |
| --- | --- | --- |
| before | 4 of 80 | 3.4 s |
| the first train counts only if it is the last, and one that overflows counts as far as it arrives | 3 of 120 | 3.0 |
| no more is presumed while an entry is overdue. The burst itself had raised the known rate to twice the uplink's. | 1 of 120 | 2.8 |
| a group presumes half of a thin uplink at most | 0 of 120 | 2.7 |

`burst-then-split` is the worst seed. It failed 7 of 12 draws before, 6 of 10 with only the last two steps, and none of 100 with all three.
With all three, one run of the real stage had a slowest split of 2.95 s. The fault had shown in one run of three, so that alone proves little.

A bucket of 32 kB passes the second train too, and 1 of 30 seeds is still late. To believe each train only as far as its own bytes go did not help: 2 of 30.
To believe only a trial's last train made ample uplinks known later, and `hunt-342-shrunk` up to a second worse. [B879](bugs/B879-a-large-bucket-passes-for-a-wide-uplink.md) goes on from there.

The change to the trains shifts the draws of every trial. `hunt-21` failed 2 of 150 draws both before and after it, but one of those became draw 1.
Its baseline had no failure in 371 draws. Of the next 400, 4fefa38b fails three.

## Repairs beside urgent messages

The survey's network 731500031 has thirteen dishes at 270 kbit/s, with 2.5% loss and 45% full. One urgent message a second set its horizon to 1.6 s.
Some member always awaits a repair there, so an entry takes about 1.9 s however little is sent. The limit fell to 5 kB/s, and rose to 20 once the urgent messages had stopped.

| option | a small copy of it, with no fault and no flood | `flood-on-satellite`, urgent wait p99 |
| --- | --- | --- |
| before | 4 of 4 seeds miss messages | 4.1 s, the mean of 4 draws |
| the rate never falls below the highest lately delivered | 3 of 4 | not run |
| the mean stall of the acknowledgements is added to the horizon | 0 of 3 | 4.9 s, of 4 |
| **twice that stall replaces the fade, if it is longer** | 0 of 3 | 4.5 s, of 8 |

The copy's wait p99 is still 15 to 26 s, against 5 to 12 without urgent messages. The whole network missed 1,741 messages, and **still misses 801,** with a needless view: ten seconds of restarts stop it for over twenty, and it has no room to catch up.
Networks 731500005 and 731500024 held in one run each. The second had been late just before, so that may be luck.

## Uplinks that are barely ample

`urgent-under-flood` had come to fail about half of its draws. Its 2 Mbit/s count as ample, so senders were told of no limit, and three of them overflowed the root's way in for nearly 3 s.
Beside urgent messages they are now always told the limit. The urgent wait p99 fell from 2.9–3.2 s to 0.9–1.2 s.

## One bucket

`session.Debt` has the arithmetic that `TokenBucket`, `Share`, `DialAllowance`, `Forwarder` and `GroupQueues` each had a copy of. `Limit`, `Sender`, `SlowStart`, `Scavenger` and `Effort` still keep such a time of their own, in a line or two each.
Two libraries were weighed and left. Bouncy Castle's certificate builder needs two more jars and the half of its first that the package leaves out, to save fifteen lines. Commons Statistics would have to be shipped, since `lab/scripts/draws` compiles against the shipped jar alone.
