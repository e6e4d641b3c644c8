# The last wrong answers

These were left in [the defects](../docs/defects.md) after receipts, the register and the store. Each mend has a test that fails without it.

## A wait in the network

An expiring publication did not age between its sealing and its arrival (B237). The node had an estimate of that wait, but a sender's clock that had lost time looked just the same, and fresh commands were dropped (B248).

| option | verdict |
| --- | --- |
| Each hop adds the time for which it held the message, as PTP's transparent clocks do | It adds bytes at each hop, and misses the queues in links and routers, which are the long ones. |
| A receiver in doubt asks the sender | Every receiver would dial it, just when the path is congested. |
| Notice lost time from the stamps that links already carry | Chosen. It costs no bytes, and a few additions for each echo. |

Neither end knows whose clock slipped, so both allow for it. After ten freezes of 0.7 s a fresh message is dated within 0.1 s, but a true wait of up to about 8 s goes uncounted until the next view. That is the harmless direction.
Nodes whose clocks all stop together, and that have no other peer, notice nothing, and B248 returns for them.

## Late wills

A restarted node waited for a moment at which it was fetching nothing. A busy neighbour offers once a second, and at 600 ms a fetch takes longer, so that moment need never come. One whole offer from each neighbour now suffices.
This was reproduced on stores alone. The two runs of real processes in which wills took 51 and 77 s were not repeated.

## False sightings

A member could list a device with a serial number that no leave would reach.

| option | verdict |
| --- | --- |
| The device signs a still higher number | The liar lists the highest there is. |
| Limit how far a sighting may lead the last registration | After such an outbidding true numbers lead as far, so an old leave could cover a true join. |
| Forget sightings when somebody is revoked | That forgets true ones too. |
| Challenge the device (G9) | Chosen. An answer is provably later than the listing, and nothing is sent unless a sighting contradicts a signed leave. |

## Withheld names

A count of the absent in the view's terms would bind only a thief that is not the root, and any member can become that. Having members tell every newcomer would cost bytes in each partial heal.
So the new node asks, once in the life of its disk and over sessions that it already has (G10). Its list does not wait for the answer, since a node with a single peer would then never have a complete one.
At first an inquiry waited out congestion. In `quiet-radio` all nodes then asked together after two minutes, and the worst uplink of 12 draws rose from 51.6 to 53.9 kbit/s. Such nodes now ask only within their sites.

## What was not built

`min_members` could wait for a marker's receipts. That would add a round trip and a wait for credentials to the first such send of each view, and a false root could still keep the message from everybody.
A leaver could ask each member itself, at a handshake for each, and the liar could still give the key away. Both are now among the limits.

## Two traces

**Audits among honest nodes** are not rare in `churn-on-dishes`: there were 56 in 30 draws. Every one came from V20's rule on three views in a row that lose members without settling, which ten crashes in ten seconds meet honestly.
A guess was that they cause that trial's longer waits. With the rule switched off, the median of the waits' p99 was 41.2 s against 41.6 s, and three draws missed messages against none. So the rule stays.

**"All hear all"** in `halvesMeetInOneMemberOnLongWays` is lateness. Of 1,200 seeds 16 took 10.6 to 15.1 s, and none lost a message. In the two that were traced, one node gave up links across the cut 4.6 s apart, although they were no edges of the group.
Each verdict holds sends until a new marker has gone round (O13), which takes 3.6 s in a tree of depth three.

## MQTT sessions on disk

The node's store is shared by the group, and a session concerns one bridge, so sessions have files of their own. A log that is synced before each delivery would put a disk on every message's path, and the session would still have missed
whatever came while the bridge was down. So changed sessions are copied about once a second, and a restored one is called new. The bridge holds no key, which is why this is off by default.
