# Seeing and moving a fleet

## The problem

A trial as a new agency found that nobody could see a whole fleet, and that moving a device to another group meant touching it.
The remedy was not to change the protocol, make a group of everybody, or add a process. An idle device may originate 100 bytes of reports a minute, and an idle site's uplink carry a tenth more.

## Where reports live

The tightest budget is a metered site of four, whose uplink carries 4,600 bytes a minute. A tenth is 460. A signed report is 364 bytes before its envelope, and every member acknowledges it.

These are simulated hours of whole nodes with real stores: two coordinators, camps of four, one group of all, and a round trip of 60 ms. Each cell is the rise in a camp's bytes, both ways, over the same run without a fleet.

| each step by itself | one camp | one camp, metered | six camps | six, metered |
| --- | --- | --- | --- | --- |
| without a fleet, bytes a minute | 27,900 | 4,590 | 27,300 | 7,560 |
| a group for each site, which no coordinator visits | 0.5 to 2% | 0.2% | 2% | 0% |
| and both coordinators call once an hour (chosen) | 1.6 to 3% | 3.6% | 3 to 4% | 2 to 4% |
| and one also calls every ten minutes | 6 to 7% | 16% | 5 to 9% | 10 to 21% |
| or one stays instead | 5 to 7% | 11% | 18 to 21% | 10 to 18% |

At 600 ms, one camp paid 2, 4 and 2% for the last three rows, or 3, 15 and 9% if metered.
So a coordinator that simply belongs to each group, as first proposed, breaks the budget. It would also be searched for from every site while it is off. `--watch` stays, since a person is looking. `--metrics` calls every 15 minutes.

The guess was that to call is always cheaper than to stay. With one camp it is not, since the link to headquarters beats anyway.

Devices only visit their own fleet group too. So one that is switched off is missed by nobody there, and one that moves to another site leaves nothing behind.

**A miss (B1880).** A group that is all at one site was expected to cost no uplink anything. But its root sends a claim up the backbone every 20 s (D3), and the backbone's root gets them all.
With 30 sites of two, 28 paid 3 to 4% more, and headquarters 6%. The site of the backbone's root paid 43% more, which is 220 bytes a minute for each site. Only the directory can mend that, by claiming less often for a group that has long been whole.

## What makes a report current

A heartbeat alone would take over ten minutes to show a cut. The view says within seconds who is there, for nothing. So a report counts only if its author is in the reader's view, as the incarnation that wrote it, and it is not overdue.
Its age is the time for which nodes have held it, which needs no clock, and which the store tells only of a value that expires. So reports expire after a year. After a holder's reboot that count is short, and the stamp is asked too.

A change must last two looks, 10 s apart, and changes are paced by a bucket of six that refills every two minutes. Without the first rule, each short split would have every device of a large group write to every disk of its site.
`relief-300` has not been run with a fleet, since the lab's nodes have no such settings. The bucket allows its 300 devices about 2,100 reports, each to at most 30 neighbours, beside its 337,500 messages.

## What carries an instruction

| option | why, or why not |
| --- | --- |
| A kept message | It expires, goes only to devices that the sender knew to belong, and its receipt shows a disk and not an act. |
| One value for each device | Two coordinators that move it in different groups during a split would undo each other. |
| A value for each device, group and coordinator (chosen) | The highest stamp on a group stands. An emptied device obeys again from its neighbours. Revoking one coordinator voids no other's. |

Any member can put any key, so each key names its one writer, and readers ignore the rest. An answer is a value of its own, so a device's history does not grow its reports.

The device acts, waits for its register to be saved, saves the stamp, and then answers. A kill in between only makes it obey again.
The package's credentials are read-only, so a credential that was sent is kept with the stamps, and taken as a widening at each start.

The agent is a client inside the node. One on the socket would have needed a thread, and would have been sent every message of the groups that it kept the node in.

## Four thousand devices

`dev/fleet-swarm` runs the devices in three processes. With all 4,000 alive, those and the coordinator shared three cores, and the devices answered seconds late.
The first look then called 128 of 200 sites out of touch after its fixed 10 s, which a thin uplink at headquarters would cause too. The wait now counts from the last site that was found.
That run was not repeated, for want of cores. [The figures](past-figures.md#the-fleet) are with three devices of each site still running.

## An operator's day

Twelve native nodes at three sites, with clocks 3 days fast and 400 days slow, went through cuts, kills, and old and empty disks. No device obeyed a stranger or a revoked coordinator. What was wrong was mostly in what the desk was told.

| id | what was wrong | cause, and cure |
| --- | --- | --- |
| B1960 | After `harrow leave` at the device, `assign` still said "done", and an emptied disk joined again. | The answer spoke of the past, and only settings could make an entry lapse. Now the register's word does too, and each answer is checked against the present. |
| B1961 | A coordinator that was cut off showed old answers, or none, with no sign of that. Its own instruction vanished if another's crossed it. | `assign` names both. |
| B1962 | What a device had obeyed became "refused" once it no longer named that coordinator. | The name was checked before the entry. |
| B1963 | A device that came from a site with a fast clock called every new instruction overtaken, until that time had come. | Stamps of two groups' clocks were compared. Its reports and answers are now stamped after all that it has obeyed (Lamport's rule). To lower the entry's stamp instead would have let an old instruction back in. |
| B1964 | A credential that added nothing was "taken". A node without the grant saved half of a command, and said to run it again. A revoked coordinator saw only silence. | The first two are refused before anything is saved, and the third is told. |
| B1965 | Every instruction had an `age_s` of 0, since one fast clock had pulled the group's ahead. | A value that never expires has no age, so the field is gone. |

B1962 and B1963 were found by reading, and shown on the simulated clock.

## What `assign` left out

Three faults of that day were at first only documented.

| what was wrong | options | cure |
| --- | --- | --- |
| What a moved device had obeyed, or a revoked coordinator had ordered, was in force and not shown. | Put it in the report: that is repeated every ten minutes, within 100 bytes a minute. Put it in the answer: that shares its key with the coordinator's next instruction. | The device writes one more value for each group, once, and again at its next site. An idle device pays nothing, and an instruction costs three puts where it cost two. |
| What a moved device had not obeyed vanished, and `assign` exited with 0. The coordinator also stayed at the old site for ever, awaiting the answer. | Visit every site for each `assign DEVICE`: 6 to 10 s at 200 sites. | `ca apply` notes a device's former groups in the coordinator's list, and `assign` reads those too. |
| A device that the list no longer had was `silent` for a year, until its last report expired. | Hide it: that also hides one that the list has yet to gain. | It is `unlisted`, and counts in no total. |
