# The journal

These pages tell why Harrow is as it is: each problem, the options with their numbers, and what failed. Each speaks of the code of its own day; [the manual](../README.md#the-manual) describes the present.
Their authors, and the testers and reviewers that they mention, were all language models.

## Decisions

### What users are told, and what is kept

- [Receipts from end to end](receipts.md)
- [Three crossings](three-crossings.md)
- [Credentials, the register and audits](register.md)
- [Who sent it](who-sent-it.md)
- [Telling a receiver of gaps, and what `pub`'s status means](gaps.md)
- [One store for values and wills](store.md)
- [Every start may be a restore](every-start-a-restore.md)
- [What rests on an earlier run says so](an-earlier-runs-word.md) (B1490, B1491, B1492)
- [A value for each writer](a-value-for-each-writer.md)
- [Kept messages](kept-messages.md)
- [Six wrong answers, and the bars of kept messages](kept-truths.md)
- [The four bars of kept messages and relays](kept-bars.md)
- [The bridge on the node's store](bridge-on-the-store.md)
- [Kept messages when a client stops](kept-at-a-stop.md)
- [How MQTT maps onto groups](mqtt-bridge.md)
- [The client library takes a listener](client-library.md)
- [The client's path stays JSON](client-path.md)
- [The page: a feed without queues, and lines that go at most once](web-page.md)
- [The page: one owner for the group, the draft and the photo](page-owners.md)
- [When a client stops reading](slow-clients.md)
- [netcheck watches for six seconds](netcheck.md)
- [When a kept message stops waiting for its predecessor](author-order.md)
- [Who says that a kept message has been had](consumers.md)
- [Finds that are not treated as bugs](not-bugs.md)
- [Silence needs proof](silence-needs-proof.md)
- [A starved head, among crashes](starved-head.md)
- [What an emptied disk sends alone](emptied-authors.md)
- [An ending assumes nothing that nobody confirmed](endings.md)
- [A TAK server at every site](tak-server.md)
- [Where a send's token lives](send-tokens.md)
- [What a killed TAK server had read](tak-outbox.md)
- [A record that a kill cannot spoil](archive.md)
- [Kept messages say what is known](kept-messages-say-what-is-known.md)
- [Forks in an author's history](forks.md)
- [Keys on time](keys-on-time.md)
- [Kept messages for devices that their author had not heard of](left-out-devices.md)
- [Stores and new keys](stores-and-new-keys.md)
- [One key for a store](one-key-for-a-store.md)
- [Damage costs only the damaged record](damage-costs-one-record.md)
- [Feeds are paged out](paged-feeds.md)
- [A node in 1,000 groups, and kept sends a second](many-groups.md)
- [One barrier, and a least share](barriers.md)
- [A kept message's end is final](final-fates.md)
- [Withholding replaced values](withholding-replaced-values.md)
- [TAK's map as a mirror of the store](tak-mirror.md)

### Keys and trust

- [The key tree: folded into the roll call, or built after it](key-tree.md)
- [Deputies: a warrant for each name](deputies.md)
- [A wider credential on a running node](widening.md)
- [The link handshake](link-handshake.md)
- [Keys in memory, and who holds a seat](keys-in-memory.md)
- [Holding sends after a verdict](holding-after-a-verdict.md)
- [Streams begin with a digest of the revocations](revocation-digests.md)
- [Naming the devices that trouble a group without being listed](unlisted-devices.md)
- [Asking before trusting](asking-before-trusting.md)
- [Waiting for a stalled peer](waiting-for-a-stalled-peer.md)
- [One deadline for silent peers](one-deadline-for-silent-peers.md)
- [A site that restarts](a-site-restarts.md)
- [One attempt, or one node's word, is no proof](silence-and-one-word.md)
- [One key for a name, revoked for ever](one-key-for-a-name.md)
- [Enrolling from a roster](roster.md)
- [Seeing and moving a fleet](fleet.md)
- [A version for each build](build-versions.md)
- [A deputy revokes for ever](deputies-revoke-for-ever.md): why its end undoes no revocation, and what that costs
- [Restored authorities](restored-authorities.md)
- [A revoked key stays revoked](revoked-keys.md)
- [A device that loses a group](lost-grants.md)
- [Defaults that can mislead, and promises that had shrunk](defaults-and-small-print.md)

### The tree and the change of view

- [A leave on everybody's word](leaves-proved-by-tags.md)
- [One tree, mended before the verdict](one-tree.md)
- [Between sites: a star, shared forwarding, or both](between-sites.md)
- [A trunk, or direct links](trunk-or-direct-links.md)
- [Couriers: share the copies, and leave the tree alone](couriers.md)
- [Roots on ample uplinks, and narrow searches](thin-uplinks.md)
- [One admission limit, and roots by a measured uplink](one-limit.md)
- [Slow members, and windows that outlast them](slow-members.md)
- [Backlogs that fed themselves](backlogs.md)
- [Spreading a backlog](spreading-a-backlog.md)
- [Sharing a shortfall, and a hub for a full root](sharing-a-shortfall.md)
- [A token bucket, and repairs that passed for a queue](token-buckets.md)
- [Ten failures of the survey](survey-failures.md)
- [Busy parents: move the edges, and not the copies](busy-parents.md)
- [Starved nodes: a site that restarts on slow cores](starved-nodes.md)
- [`storm-1000` on 250 machines](storm-1000.md)
- [Deep trees, and `storm-4000` on 1,000 machines](deep-trees.md)
- [Forwarders: choose them by machine, and move few children](forwarders.md)
- [Ten nodes to a core](ten-to-a-core.md)
- [A cold node joins first](joining-first.md)
- [One copy for each machine](one-copy.md)
- [Remote roots: hand over while the group forms](remote-roots.md)
- [A root that keeps coming back](flapping.md)
- [Calling the roll before the verdict](head-start.md)
- [Early calls](early-calls.md)
- [Losses first](losses-first.md)
- [Late splits in `storm-4000`](late-splits.md)
- [Between a fault and its messages' outcomes](after-a-fault.md)
- [Closing a view's receipts](closing-a-view.md)
- [Dated ways, and who is left out](dated-ways.md)
- [One silent link speaks for a site, and what a storm is made of](lookout.md)
- [Cuts through sites, at 600 ms](cuts-through-sites.md)
- [Halves that meet in one member, again](bridges.md)
- [Finding margin at 600 ms](long-ways.md)
- [Riding out freezes](riding-out-freezes.md)
- [The verdict by missing beats](beats.md)
- [A move as a fade ends](fade-and-move.md)

### Links and congestion

- [The second timing layer: the design](timing-layer.md)
- [Routes beneath sessions, and relays](routes.md)
- [Metered sites](metered-sites.md)
- [Odd hosts](odd-hosts.md)
- [Keeping groups from relays, and strangers from replies](hidden-groups.md)
- [How long a tick is](tick.md)
- [An engine driven by events, and what a node costs](event-engine.md)
- [Leaves rest, parents do not](leaves-rest.md)
- [One level of load, and one clock](one-clock.md)
- [Congestion that was not there](false-congestion.md)
- [What gave way under load](sender-window.md)
- [Far more than the machine can carry](overload.md)
- [A jam that passed for a long way](collapse.md)
- [Routes that look like queues, and jams that feed themselves](routes-and-jams.md)
- [Thin uplinks that never caught up](thin-failovers.md)
- [The first burst on a thin uplink](first-burst.md)
- [Spare copies on far links](spare-copies.md)
- [A late copy must not cost a newer message](late-copies.md)
- [What idling and searching cost](idle-links.md)
- [A starved processor looks like a full link](starvation.md)
- [Finding a site whose local network is slow](slow-sites.md)

### The process

- [A socket that only sends](sending-socket.md)
- [A node compiled ahead of time](native-node.md)
- [How a node's JVM is set up](jvm.md)
- [A drill at the start](warm-start.md)
- [Native cryptography](native-crypto.md)
- [Where a node's processor time goes](processor-time.md)
- [What a wake-up, a packet and a start cost](node-cost.md)
- [What a change of view costs a member](view-cost.md)
- [What a packet costs on the machines of the large runs](price-of-a-packet.md)
- [What the lab takes from a one-core machine](lab-cost.md)
- [What a delivery costs](delivery-cost.md)
- [Doing less for each message](message-path.md)
- [What a node spends outside the protocol](node-runtime.md)
- [The collector's pauses](collector-pauses.md)
- [What a calm wait is made of](calm-wait.md)
- [Where a hop waits](where-a-hop-waits.md)
- [The quarter storm, on machines](quarter-runs.md)
- [Where the time goes in `storm-4000`](where-time-goes.md)

### The lab and the tests

- [Real processes: cuts, delay and many machines](real-process-lab.md)
- [Checking every delivery without keeping it](condensed-checking.md)
- [A stricter judge](stricter-judge.md)
- [Older tests that were changed](changed-tests.md)
- [Eight scripts that can no longer be set up](successors-of-scripts.md)
- [Telling worse from unlucky in the lab's tests](worse-or-unlucky.md)
- [Cutting the power in the tests](power-cuts.md)
- [Draws for the tests of `protocol` and `security`](test-draws.md)
- [Real-time tests that failed by chance](tests-by-chance.md)
- [Running the tests side by side](test-time.md)
- [Making the simulator pay for work](simulated-machines.md)
- [What a simulation costs](simulator-speed.md)
- [Cold JVMs in the simulator](cold-jvms.md)
- [NAT in the lab](lab-nat.md)
- [The lab's heap, touched too late](lab-heap.md)
- [The outside check](outside.md)
- [Making the model small enough to check in the tests](model.md)
- [An attacker that does not know the key schedule](attacker.md)
- [Seeing faults in the key from outside](key-audit.md)
- [Hunting the store](store-hunt.md)
- [What a record of gaps and lists can ask](what-a-record-can-ask.md)

## Attacks and checks

- [Attacking the engine from inside its links](attacks.md)
- [Attacks on the receipts](attacks-on-receipts.md)
- [Attacks on the store, the register and gaps](attacks-on-store-and-register.md)
- [The last wrong answers: slipping clocks, late wills, false sightings and withheld names](last-wrong-answers.md)
- [Getting round the fixes](getting-round-the-fixes.md)
- [What the second hunt found](hunt.md)
- [Past runs of the outside checks](promise-runs.md)
- [One checker for real nodes](one-checker.md)
- [Checking promise 8 and the store from outside](checking-promise-8.md)
- [Runs of the fuzzers](fuzzing-runs.md)
- [A minute's flood](results/flood.md)
- [A soak of 30 minutes](results/soak.md)

## Measurements

The reports of the large runs are in [results/](results).

- [The baseline](baseline.md)
- [How the lab settles what the scenario format leaves open](lab-rulings.md)
- [Past figures of the performance page](past-figures.md)
- [Past runs on one machine](past-performance.md)
- [From 300 machines to 1,000](many-machines.md)
- [Past runs on many machines](past-scale.md)
- [Giving JGroups its best shot](jgroups.md)
- [Past runs against JGroups](past-jgroups.md)
- [Why real splits were slower than simulated ones](span.md)
- [What the measurements changed in the second timing layer](timing-measurements.md)
- [The second timing layer on real machines](real-machines.md)
- [What the fixes since 823493d cost](what-the-fixes-cost.md)

## Bugs

[bugs/](bugs) has a page for each: how it showed, its cause, its fix and what that cost, its test, and how it was found.

### Open, in whole or in part

[docs/defects.md](../docs/defects.md) says what to do meanwhile, and [docs/limits.md](../docs/limits.md) which of them no design can avoid. [One page](how-late.md) has their finer rates.

- [B3](bugs/B3-revoked-hub.md): revoking the device that others had as their only peer never reached them
- [B28](bugs/B28-thin-root.md): a large group whose root is on a thin uplink does not recover from ten restarts
- [B49](bugs/B49-unfinished-joins.md): a device that never finishes joining ends views
- [B50](bugs/B50-spoilt-answers.md): a member stalls every change of view, and the logs name honest nodes
- [B52](bugs/B52-copied-key.md): a copied key confirms a leave, and one group delays others on a link
- [B61](bugs/B61-heal-through-one-pair.md): a heal through one pair of members is found by chance
- [B62](bugs/B62-left-out.md): reachable members were left out of a view
- [B66](bugs/B66-stale-routes.md): verdicts come late after bad times, and members chase routes to a dead root
- [B68](bugs/B68-perishable-flood.md): a flood of perishable sends holds everything else up for a minute
- [B70](bugs/B70-own-congestion.md): Harrow congests its own uplinks
- [B71](bugs/B71-thin-uplinks.md): on thin uplinks the search fills the link that the roll call needs
- [B72](bugs/B72-starved-and-frozen.md): a starved processor makes splits late, and frozen machines end views
- [B75](bugs/B75-green-by-luck.md): the regressions were green by the luck of their random numbers
- [B76](bugs/B76-tests-that-cannot-fail.md): two tests passed with the failure detector off, and none ran the known failures
- [B78](bugs/B78-untrue-documents.md): statements in the documents were untrue, and promises had been weakened
- [B87](bugs/B87-burst-in-many-groups.md): one burst in many groups ended their views, and threw the sends away
- [B93](bugs/B93-bridged-cut.md): one bridged cut in five is not mended within 5 s
- [B94](bugs/B94-large-message-splits.md): one large message on a thin uplink with a deep queue splits a calm group
- [B104](bugs/B104-long-chain.md): the tail of a long chain of links never gets a key
- [B117](bugs/B117-strangers-use-up-handshakes.md): a stranger uses up a node's handshakes, or its notices
- [B118](bugs/B118-another-groups-device.md): a device of another group can stop a group that it was not granted
- [B140](bugs/B140-forgotten-revocation.md): a node that restarts with an empty disk shares a key with a revoked device that it meets first
- [B169](bugs/B169-late-more-often.md): two marginal splits are late more often than they were
- [B176](bugs/B176-site-outrun.md): the sequencer runs a megabyte ahead of a thin site
- [B193](bugs/B193-flush-behind-bulk.md): other groups' bulk makes a key late at a thin site
- [B205](bugs/B205-overshoot.md): near its uplinks' limit, a group's backlog drains too slowly
- [B228](bugs/B228-cookies-fill-an-uplink.md): a stranger's junk draws replies that fill a thin uplink
- [B233](bugs/B233-name-not-followed.md): a peer's name is not followed to its other addresses
- [B235](bugs/B235-fade-before-full-queues.md): a fade that is followed at once by full queues ends a view
- [B1630](bugs/B1630-fade-on-a-thin-lossy-uplink.md): a key's renewal was taken for a fade that ended the view
- [B1631](bugs/B1631-starved-forwarder-keeps-children.md): a starved forwarder seemed to keep some children
- [B1632](bugs/B1632-repeated-questions-on-thin-uplinks.md): the repeated questions of R7 cost needless views on thin uplinks
- [B1860](bugs/B1860-relays-in-use-are-lost.md): sides stayed apart once the relays in use were lost
- [B1861](bugs/B1861-newcomer-waits-for-an-abandoned-attempt.md): a newcomer waited 16 s for an attempt that had been abandoned
- [B1940](bugs/B1940-offers-carried-opening-markers.md): an offer to a new parent carried a view's opening markers
- [B252](bugs/B252-two-addresses-take-the-cookies.md): junk from two addresses takes all the cookies
- [B273](bugs/B273-normal-waits-behind-bulk.md): a long `normal` send waits behind another group's `bulk`
- [B276](bugs/B276-costly-exchange-of-revocations.md): sides exchange many times the revocations in which they differ
- [B277](bugs/B277-false-news-costs-traffic.md): false news of the uplink doubles an idle node's traffic
- [B300](bugs/B300-late-behind-nat.md): views are late behind NAT
- [B301](bugs/B301-crawl-behind-nat.md): a group crawls behind NAT
- [B330](bugs/B330-a-metered-day-costs-too-much.md): a metered day costs over 10 MB
- [B435](bugs/B435-time-switched-off.md): time switched off
- [B522](bugs/B522-asking-breaks-two-figures.md): asking before trusting breaks two figures
- [B545](bugs/B545-starved-root.md): a starved root keeps its group behind
- [B780](bugs/B780-kept-message-leaves-a-device-out.md): a kept message leaves out a device that first joined on the other side
- [B783](bugs/B783-one-members-word.md): in a view of two, a list is complete on one member's word (no fix exists)
- [B785](bugs/B785-one-name-for-two-nodes.md): `netcheck` does not miss the second node of one name (no fix exists)
- [B816](bugs/B816-no-pass-shows-grants.md): a device without a pass shows its groups to a relay
- [B821](bugs/B821-replacement-born-revoked.md): a name that only another copy has revoked is issued void (no fix exists)
- [B1600](bugs/B1600-ended-deputy-revokes.md): an ended deputy can revoke a kept device through a node that has not heard (a limit)
- [B840](bugs/B840-default-hold-waited-in-vain.md): under lasting overload, a send waited all its 30 s to be refused
- [B842](bugs/B842-false-list-released-min-members.md): a false root releases a `min_members` send
- [B849](bugs/B849-slow-cores-fall-behind.md): large, busy groups fall behind on slow cores
- [B878](bugs/B878-later-verdicts.md): verdicts come later than their tests ask
- [B879](bugs/B879-a-large-bucket-passes-for-a-wide-uplink.md): a shaper's large bucket passed for a wide uplink
- [B881](bugs/B881-leavers-dial-across-the-uplinks.md): a mass leave on long paths ended unconfirmed
- [B994](bugs/B994-newcomer-gets-a-needless-gap.md): after a reboot, a newcomer gets a gap for older messages (a limit if no member knows better)
- [B998](bugs/B998-commands-wait-for-a-frozen-node.md): commands wait for ever at a frozen node
- [B1023](bugs/B1023-stamp-freezes-a-key.md): a stamp far ahead freezes a key
- [B1024](bugs/B1024-unproved-names.md): a member can send under another's name
- [B1290](bugs/B1290-a-guest-holds-a-roll-call.md): a guest holds roll calls up for eight seconds
- [B2161](bugs/B2161-a-slow-crew-stays-two-sites.md): a crew on a slow local network can stay two sites
- [B2181](bugs/B2181-searches-choke-relayed-sites.md): sites behind relays choked on their own searches
- [B2186](bugs/B2186-fast-clock-delivers-a-token-twice.md): a fast clock made a token deliver twice
- [B2198](bugs/B2198-expired-line-is-called-owed.md): an expired line was still said to be owed
- [B2257](bugs/B2257-state-from-before-a-first-join-hides-a-gap.md): a device whose state is from before its first join misses a gap
- [B2258](bugs/B2258-unheard-leave-beats-a-later-join.md): an unheard leave beats a later join after two lost disks
- [B2281](bugs/B2281-send-overtakes-a-fired-will.md): a send overtakes the will that its client has fired
- [B2287](bugs/B2287-puback-for-nobody.md): a PUBACK for a reading that is kept for nobody
- [B2335](bugs/B2335-long-news-stalls-a-thin-site.md): a deputy's end took 25 s to shut a device out of a thin site (mended in part)
- [B2340](bugs/B2340-later-deputys-end-disarms-an-earlier.md): the end of a later deputy disarmed an earlier one
- [B2342](bugs/B2342-false-root-lists-anybody.md): a false root can list members that are not there
- [B2343](bugs/B2343-root-never-calls-the-roll.md): a listed root can keep a departed member's key in use (narrowed)
- [B2344](bugs/B2344-restored-coordinators-slow-clock-loses-after-a-move.md): after a move, a restored coordinator with a slow clock loses to its own earlier instruction
- [B2345](bugs/B2345-revoked-earlier-credential-strands-a-message.md): a message is stranded if its only holder loses the group, and its earlier credential is revoked first
- [B2402](bugs/B2402-stalled-peer-lets-a-revoked-device-in.md): a peer that stalls for a moment lets a revoked device in (narrowed)
- [B2430](bugs/B2430-refusal-reorders-publications.md): a refusal reorders an MQTT client's publications
- [B2435](bugs/B2435-retained-values-end-the-bridge.md): retained values end the bridge of a small machine
- [B2472](bugs/B2472-two-slow-disks-side-by-side.md): two slow disks that are neighbours are not both gone around
- [B2502](bugs/B2502-burst-at-one-root-stalls-calm-groups.md): one burst in many groups with one root stalled calm groups
- [B2502](bugs/B2502-burst-at-one-root-stalls-calm-groups.md): one burst in many groups with one root stalls calm groups
- [B2436](bugs/B2436-publications-pass-a-refused-one.md): an MQTT client's publications pass one that the node refuses
- [B2520](bugs/B2520-one-publisher-shuts-out-the-nodes-other-senders.md): one MQTT publisher on a thin link shuts out the node's other senders
- [B2533](bugs/B2533-address-taken-for-a-ditto-mark.md): a roster was refused for an address of two lines
- [B2534](bugs/B2534-later-deputy-signs-a-revoked-key.md): a deputy signed a revoked key under a new name
- [B2552](bugs/B2552-rejoin-takes-a-revoked-device-in.md): a node that left and joined again let a revoked device in
- [B2553](bugs/B2553-urgent-is-refused-for-another-groups-flood.md): urgent sends are refused for another group's normal flood
- [B2560](bugs/B2560-leave-is-unconfirmed-long-after-a-fade.md): long after a harmless fade, a leave took 5 s and was not confirmed
- [B2562](bugs/B2562-caught-up-beside-a-damaged-store.md): beside a damaged store, a member was told that it had caught up while it lacked values

### Ended by receipts, the register or the store

Their pages were written while they were open.

- [B19](bugs/B19-unknown-yet-delivered.md): an `unknown` message was delivered by a member that `moved_with` names
- [B51](bugs/B51-false-stable.md): a listed member makes `stable` false
- [B131](bugs/B131-first-stamp-read-late.md): a value that is read late is misdated if it bears its bridge's first stamp in the view
- [B185](bugs/B185-dated-when-read.md): a value that waited in the bridge's socket was dated when it was read
- [B188](bugs/B188-dead-values-push-out-live-ones.md): values that had expired or been cleared pushed out the only live one
- [B198](bugs/B198-qos-0-value-repeated.md): a retained value is repeated after each older one that was left in a socket
- [B215](bugs/B215-wills-behind-a-backlog.md): a will that waited behind a backlog was lost
- [B236](bugs/B236-leaver-missed-for-ever.md): a member that was away when another left missed it for ever
- [B249](bugs/B249-value-gives-way-to-older-will.md): a client that has failed over can be left retained as `offline`
- [B250](bugs/B250-killed-bridge-loses-wills.md): a killed bridge loses its wills

### Fixed

- [B813](bugs/B813-liar-confirms-a-leave.md): a lying member could have a leave confirmed
- [B734](bugs/B734-signed-again-loses-its-place.md): a message that is signed again loses its place and its receipts
- [B815](bugs/B815-short-wait-does-not-age.md): a short wait in the network did not age a message
- [B135](bugs/B135-one-generation-twice.md): of two credentials of one generation, the earlier keeps the later out
- [B432](bugs/B432-reissued-device-is-owed-nothing.md): reissued device is owed nothing
- [B521](bugs/B521-rollback-revokes-too-little.md): a restored deputy, or an authority whose whole disk was rolled back, revokes too little
- [B995](bugs/B995-gap-comes-early.md): a gap said "expired" of messages that had not
- [B1021](bugs/B1021-next-deputy-spares-a-lost-device.md): appointing the next deputy first kept a lost device owed
- [B1261](bugs/B1261-lower-generation-is-deaf.md): a device under a lower generation gets no kept messages
- [B1320](bugs/B1320-order-after-two-freezes.md): an author's order breaks in a merge after a freeze
- [B1](bugs/B1-false-leave.md): a leave was confirmed, and a member then sealed under the leaver's key
- [B2](bugs/B2-forgotten-leave.md): a member forgot a leave, and sealed in a view that listed the leaver
- [B4](bugs/B4-revocation-after-full-disk.md): a revocation that met a full disk was never saved
- [B5](bugs/B5-stop-drops-queued.md): SIGTERM threw away stable messages that a client was still reading
- [B6](bugs/B6-retained-rolls-back.md): after a pause, an old retained value replaced a newer one at every bridge
- [B7](bugs/B7-retained-forgotten.md): a running bridge erased its retained values when its node restarted
- [B8](bugs/B8-old-connection-overtakes.md): a client's old connection and its will overwrote what it had published since
- [B9](bugs/B9-not-authorized-while-away.md): while its node was away the bridge said "not authorized", and subscribers stayed deaf
- [B10](bugs/B10-no-local.md): No Local hid messages from a client of the same id at another bridge
- [B11](bugs/B11-poison-topic.md): one retained topic with a control character shut out every Mosquitto subscriber
- [B12](bugs/B12-pub-exits-0.md): `pub` exited 0 without sending, or after destroying the text
- [B13](bugs/B13-sub-full-disk.md): `sub` to a full disk exited 0 in silence
- [B14](bugs/B14-library-wrong-answers.md): the library gave wrong answers, and stranded futures
- [B15](bugs/B15-no-rejoin-after-restart.md): after a polite restart of the node, no client rejoined its groups
- [B16](bugs/B16-ca-destroys-files.md): `ca init` emptied a ledger, and two commands at once overwrote keys
- [B17](bugs/B17-expired-hold.md): a held send went out long after its `hold_ms`
- [B18](bugs/B18-sated-flush.md): when the memory ration ended a view, connected members missed messages
- [B19](bugs/B19-left-out-of-order.md): messages followed a `left`
- [B20](bugs/B20-socket-replaces-fifo.md): `--socket` at a FIFO deleted it
- [B21](bugs/B21-wedged-by-load.md): load alone stopped a group for good
- [B22](bugs/B22-muted-sender.md): after a burst, a dropped send was never repeated
- [B23](bugs/B23-last-message.md): the last message before a silence got no outcome
- [B24](bugs/B24-repairs-after-loss.md): a busy link crawled for a minute after a short spell of loss
- [B25](bugs/B25-left-alone.md): a node that was cut off from a large network ran out of memory
- [B26](bugs/B26-long-sleep.md): after a sleep of 18 to 36 minutes a laptop ended its group's view again and again
- [B27](bugs/B27-large-messages.md): a few large messages on a thin uplink stop a group for minutes
- [B29](bugs/B29-log-not-read.md): a node or bridge whose log was not being read stopped dead
- [B30](bugs/B30-out-of-descriptors.md): running out of descriptors ended the node, and left the bridge dead but running
- [B31](bugs/B31-names-and-probes.md): a client's field names filled the node's heap, and its probes had no bound
- [B32](bugs/B32-announce-stops-the-node.md): `ca announce` stopped the node for as long as its disk took
- [B33](bugs/B33-fetched-tail.md): a fetched tail was delivered all at once
- [B34](bugs/B34-long-list-of-revocations.md): over 8,192 revocations locked a new node out
- [B35](bugs/B35-stranger-spends-the-budget.md): a stranger held a revocation back, and prevented heals
- [B36](bugs/B36-only-members-speak.md): a joiner could falsify the view that it was never in
- [B37](bugs/B37-burst-fills-a-link.md): one burst stopped a group, and held a revocation back for a minute
- [B38](bugs/B38-granted-device-fills-the-heap.md): one granted device ran a node out of memory
- [B39](bugs/B39-false-delay.md): a device without the grant stopped a group with ten packets a second
- [B40](bugs/B40-costly-frames-and-hoards.md): a device without the grant ended a view, and a dozen ended a node
- [B41](bugs/B41-lies-that-outlast-the-liar.md): a device broke the directory, or a node's address, beyond its own revocation
- [B42](bugs/B42-earlier-credential.md): an earlier credential kept the real device out, and signed in a group that it was not granted
- [B43](bugs/B43-revoked-parent.md): revoking a group's root stopped the group for 8 s or more
- [B44](bugs/B44-local-impostor.md): another user of the machine could pose as the node, or get onto its socket
- [B45](bugs/B45-commands-escape.md): the commands passed others' escape sequences to the terminal
- [B46](bugs/B46-any-password.md): a bridge that listened beyond loopback took any password
- [B47](bugs/B47-suites-disagree.md): the two suites judged a signature differently
- [B48](bugs/B48-false-root-keeps-key.md): a false root keeps a dead member's key in use
- [B53](bugs/B53-strangers.md): a laptop that started out of range never merged, unless it could reach the root
- [B54](bugs/B54-second-address.md): a laptop that gained a second address dropped out of its group
- [B55](bugs/B55-answer-from-elsewhere.md): a peer that answered from another of its addresses was never reached
- [B56](bugs/B56-lost-hub.md): nodes that met through a peer that had died did not find each other
- [B57](bugs/B57-own-address.md): a node gave out its first address for as long as it ran
- [B58](bugs/B58-useless-sessions.md): a heal waited up to 32 s for a dial
- [B59](bugs/B59-behind-one-nat.md): two laptops on one Wi-Fi behind a NAT were each alone when the uplink died
- [B60](bugs/B60-all-new-addresses.md): nodes that all got new addresses never met again, and a name was looked up only once
- [B63](bugs/B63-mere-suspicion.md): a mere suspicion ended a view
- [B64](bugs/B64-waiting-for-leavers.md): searches and roll calls waited for members that had left or could not come
- [B65](bugs/B65-lost-frame.md): one lost frame of a roll call missed the deadline on a satellite link
- [B67](bugs/B67-urgent-under-flood.md): under a flood of normal sends, most urgent ones are refused
- [B69](bugs/B69-sleep-is-no-queue.md): after a sleep an idle link was taken for congested
- [B73](bugs/B73-ended-view-counts.md): the lab took a view that has ended for a key
- [B74](bugs/B74-lenient-judge.md): the lab passed splits that take over 5 s
- [B77](bugs/B77-stray-packets.md): a plain restart was counted as an attack
- [B79](bugs/B79-reversed-by-a-join.md): publications that waited for the bridge's join went out in reverse, so the oldest retained value won
- [B80](bugs/B80-view-read-late.md): a bridge that was stopped across a heal took its newer retained value for the older
- [B81](bugs/B81-wills-thrown-away.md): wills were thrown away while the node was away, and when the bridge was stopped
- [B82](bugs/B82-announce-at-a-revoked-node.md): revocations that followed a node's own went nowhere, and the command exited 0
- [B83](bugs/B83-old-authority-misses-generation.md): a revocation from a restored authority looked like success, and left the thief in
- [B84](bugs/B84-netcheck-wrong-answers.md): `netcheck` and `status` gave wrong answers about dead, refused and revoked peers
- [B85](bugs/B85-chat-drops-tabs.md): `chat` dropped the tabs from what was typed
- [B86](bugs/B86-idle-logs.md): idle groups kept their last burst, until the ration ended calm views
- [B88](bugs/B88-lost-grant.md): members hung for good from a node whose new credential lacked the group
- [B89](bugs/B89-own-revocation.md): a node that was given its own revocation never ended its open sends
- [B90](bugs/B90-held-for-others.md): one client's held sends got every other client's sends refused
- [B91](bugs/B91-two-of-one-name.md): two running devices of one name stop its groups
- [B92](bugs/B92-full-node-called-stopped.md): a node with 256 clients was said not to be running
- [B95](bugs/B95-backup-and-restore.md): restoring from a backup lost revocations, or could not revoke
- [B96](bugs/B96-value-that-waited.md): a retained value that waited at a paused node replaced one that was published 8 s later
- [B97](bugs/B97-speaker-stops.md): if the bridge that spoke for a digest stopped, the others never agreed
- [B98](bugs/B98-one-group-holds-up-all.md): one congested group held up the bridge's publications to every other
- [B99](bugs/B99-netcheck-fills-the-uplink.md): netcheck threw its own node out of the group
- [B100](bugs/B100-deaf-from-the-start.md): a firewall that was there from the start was never called "one way"
- [B101](bugs/B101-false-capacity.md): false news of an uplink outlasted its sender's revocation
- [B102](bugs/B102-later-view-lists-the-leaver.md): a leave was confirmed while a later view that listed the leaver was in use
- [B103](bugs/B103-junk-proofs.md): proofs in reports exhausted a node's heap
- [B105](bugs/B105-check-said-ok.md): `node --check` said "ok" of settings with which the node could not start
- [B106](bugs/B106-directory-sync.md): `ca` failed where a directory cannot be synced
- [B107](bugs/B107-broken-pipe-translated.md): a broken pipe was an error in other languages
- [B108](bugs/B108-own-directory-refused.md): clients refused the directory that their own node had made
- [B109](bugs/B109-gap-in-unread.md): a memory that was set aside was never read once an earlier one was deleted
- [B110](bugs/B110-old-authority-unseen-device.md): a revocation from a restored authority looked like success at a node that did not see the device
- [B111](bugs/B111-slow-stop.md): a stop takes over 5 s while a client is behind
- [B112](bugs/B112-dropped-claims.md): the last of a hundred groups never met
- [B113](bugs/B113-forged-alias.md): one forged packet ended the dials to a peer
- [B114](bugs/B114-news-waited.md): a bystander heard of a revocation 48 s late
- [B115](bugs/B115-outdated-word.md): two members that both moved never met, if their hub was not granted the group
- [B116](bugs/B116-flood-of-claims.md): a flood of claims keeps groups from meeting
- [B119](bugs/B119-kept-will-poisons.md): a kept will carried its Will Delay Interval, and subscribers hung up
- [B120](bugs/B120-kept-will-outlasts-its-client.md): a live gauge that reconnected while the node was away read `offline` for good
- [B121](bugs/B121-retained-repeats.md): two publishers on one retained topic made QoS 0 messages repeat
- [B122](bugs/B122-will-after-failover.md): a will at SIGTERM replaced what its client had since published at another bridge
- [B123](bugs/B123-will-in-an-unused-group.md): a kept will never went out in a group that the bridge had not used
- [B124](bugs/B124-payload-like-a-mark.md): the bridge altered or dropped a payload that began with `[once UUID] `
- [B125](bugs/B125-aborted-scrapes.md): scrapes that hung up early put the metrics port out of service
- [B126](bugs/B126-stop-during-a-revoke.md): SIGTERM left a `revoke` that waited for the disk unanswered
- [B127](bugs/B127-round-cut-short.md): a value that waited at its node wins if the round is cut short
- [B128](bugs/B128-stopping-node-keeps-its-port.md): a node that waited for a client kept the next from starting
- [B129](bugs/B129-old-address-fails-netcheck.md): a bare `netcheck` fails for the old address of a peer that has moved
- [B130](bugs/B130-false-move.md): any device could choose a node's address, by changing its word
- [B132](bugs/B132-retained-overflow.md): over 8 MiB of retained values, a heal brings a replaced one back
- [B133](bugs/B133-started-in-mid-view.md): a bridge that starts in the middle of a view has no retained values
- [B134](bugs/B134-queued-replies.md): many granted devices can fill a node's memory with replies
- [B136](bugs/B136-notices-used-up.md): a stranger's junk delayed a heal after a change of address
- [B137](bugs/B137-first-word.md): a first word on an address did not replace an outdated one
- [B138](bugs/B138-rivals-view.md): a leave was confirmed while a rival root's view that listed the leaver was in use
- [B139](bugs/B139-leave-after-merge.md): a root leaves just after a merge, and its site-mate makes a view of itself alone
- [B141](bugs/B141-memory-changed-under-the-node.md): revocations were lost when `memory` changed under a running node
- [B142](bugs/B142-announce-stops-at-the-first.md): at a node with a full disk, only the first of several revocations was handed over
- [B143](bugs/B143-hold-across-a-suspend.md): a held send outlived its `hold_ms` while the laptop was suspended
- [B144](bugs/B144-second-try-from-an-old-authority.md): the second `ca revoke` from a restored authority exited 0
- [B145](bugs/B145-large-publications-refused.md): the bridge's large publications were refused long before 32 MiB waited
- [B146](bugs/B146-password-guesses.md): passwords could be guessed at the bridge as fast as it answered
- [B147](bugs/B147-takeover-drops-unread.md): a client that connected again lost what its old connection had written
- [B148](bugs/B148-three-of-mqtts-rules.md): No Local, Maximum Packet Size and Message Expiry each had a gap
- [B149](bugs/B149-list-at-each-start.md): a node that kept nothing waited 47 s for the revocations at its third start
- [B150](bugs/B150-own-revocation-first.md): a node's own revocation outran the others that it held
- [B151](bugs/B151-backlog-beats-a-later-value.md): retained values that waited behind a backlog replaced a later one
- [B152](bugs/B152-listener-throws-a-checked-exception.md): a listener's checked exception ended the client for good
- [B153](bugs/B153-payload-that-looks-marked.md): `pub` exited 0 for lines that `sub` altered or dropped
- [B154](bugs/B154-newcomer-knows-no-missing.md): a member that joins during a split is not told who is missing
- [B155](bugs/B155-netcheck-on-a-healthy-network.md): `netcheck` said "no answer" on a healthy network, in three ways
- [B156](bugs/B156-starved-node.md): a starved node refuses late, and goes at a slow reader's pace
- [B157](bugs/B157-confirmed-after-left.md): a retained publication got its PUBACK, and was retained nowhere
- [B158](bugs/B158-silent-rival.md): a root gave up a rival that did not answer
- [B159](bugs/B159-own-claims.md): a node's own claims were dropped, the same ones each time
- [B160](bugs/B160-no-backstop.md): a view that stood still for an unknown reason stayed so for good
- [B161](bugs/B161-live-clients-dropped-as-silent.md): a bridge that had stood still dropped live clients as silent
- [B162](bugs/B162-straddling-echo.md): one echo that straddles a change of route makes a link crawl
- [B164](bugs/B164-followed-answer.md): a forged answer drew a whole initiation to an unproved address
- [B166](bugs/B166-seek-storm.md): a suspect child that is accounted for is sought at every poll
- [B167](bugs/B167-bulk-fills-the-window.md): a node's starved bulk messages hold back its normal ones
- [B168](bugs/B168-slow-cold-start.md): new nodes that wait for revocations form their groups late
- [B170](bugs/B170-refused-after-a-flood.md): just after a flood, a plain bulk send is refused as overload
- [B171](bugs/B171-a-waiting-node-holds-its-group.md): a node that waits for its given peers holds up its whole group
- [B172](bugs/B172-refused-undoing.md): an undoing that the node refused was not sent again
- [B173](bugs/B173-needless-ask.md): `sub` printed, and counted, a joining bridge's request to compare
- [B174](bugs/B174-stop-drops-unread.md): a stopped bridge lost the QoS 0 publications that it had not yet read
- [B175](bugs/B175-churn-numbers-little.md): under churn, sends wait several times as long as they did
- [B177](bugs/B177-second-copy-lost.md): the second copy of the revocations is overwritten, or not looked for
- [B178](bugs/B178-absent-for-good.md): a peer that once said it was absent is never greeted again
- [B179](bugs/B179-backup-without-the-marks.md): `ca revoke` from a backup of key and ledger exited 0, and voided nothing
- [B180](bugs/B180-hung-disk.md): at a node whose disk hangs, only the first of several revocations was handed over
- [B181](bugs/B181-revocations-lost-from-both-copies.md): a refused second copy is not tried again, and a run under another authority wipes both
- [B182](bugs/B182-own-address-among-peers.md): a node takes its own address for a dead peer
- [B183](bugs/B183-kept-will-beats-a-later-value.md): a will that could not go out replaced a later value
- [B184](bugs/B184-short-rounds-never-end.md): with many retained topics and frequent views, the bridges never agreed
- [B186](bugs/B186-restarted-neighbour.md): a neighbour that had just restarted took a head's orphans into a view of their own
- [B187](bugs/B187-wait-for-a-latecomer.md): a root waited for a latecomer, and then called again anyway
- [B189](bugs/B189-no-local-keeps-the-loser.md): a subscriber with No Local was left with the losing value
- [B190](bugs/B190-expired-value-is-heard.md): a retained publication that had expired on its way reached subscribers
- [B191](bugs/B191-urgent-burst.md): a burst of urgent sends stops its group for minutes
- [B192](bugs/B192-groups-take-turns.md): a flood in one group stops another on the same link
- [B194](bugs/B194-tail-of-a-mover.md): a heal took over 10 s when the holder of a tail moved
- [B195](bugs/B195-restarted-root.md): a root that had just restarted made a view of the first piece that found it
- [B196](bugs/B196-slow-start-uses-up-the-wait.md): a slow start uses up the wait for the given peers
- [B197](bugs/B197-round-begins-apart.md): bridges that saw a round begin seconds apart kept the older value, or disagreed
- [B199](bugs/B199-two-bursts-cut-short.md): two kinds of burst are cut short
- [B200](bugs/B200-road.md): a crash split a side whose members stand along a road
- [B201](bugs/B201-will-dated-late.md): a stopping bridge dated a will up to 10 s late
- [B202](bugs/B202-will-dated-early.md): a will lost to a value from before its client died
- [B203](bugs/B203-netcheck-fellows.md): `netcheck` had not heard of a fellow member, and `status` listed a refused peer twice
- [B204](bugs/B204-frozen-out-unheard.md): a member that missed its install was not heard for 3 s
- [B206](bugs/B206-root-leaves-in-flush.md): a root's leave was confirmed while its own next view was in use
- [B207](bugs/B207-busy-listener.md): a node's acknowledgements keep its own sends from going out
- [B208](bugs/B208-a-hung-disk-holds-both-copies.md): a state disk that hangs keeps the second copy of the revocations unwritten
- [B209](bugs/B209-a-name-that-leads-home.md): a name that once resolves to this machine is never looked up again
- [B210](bugs/B210-dials-fill-a-thin-link.md): dials to members that are off fill their site's thin link
- [B211](bugs/B211-notices-fill-an-uplink.md): junk makes a node that has met no peer yet fill its uplink
- [B212](bugs/B212-a-parent-aims-dials.md): a parent can aim any number of its children's dials
- [B213](bugs/B213-a-leaver-that-stays-is-named-late.md): a leaver that stays under another member is named late
- [B214](bugs/B214-large-send-starved.md): a large send waited for as long as smaller ones kept coming
- [B216](bugs/B216-rosters-kept-for-twins.md): past lists of members were kept outside the ration
- [B217](bugs/B217-stop-takes-over-five-seconds.md): a stop took just over 5 s if a leave could not be confirmed
- [B218](bugs/B218-replay-hides-a-twin.md): a replayed dial hides a twin, and delays its takeover
- [B219](bugs/B219-builds-without-a-number.md): the builds between wire versions 1 and 2 were never named as another version
- [B220](bugs/B220-swapped-addresses.md): two laptops that swap addresses never meet again
- [B221](bugs/B221-name-resolves-to-the-nat.md): a name that once resolves to the NAT's address is never looked up again
- [B222](bugs/B222-seen-at-the-loopback-address.md): a node whose first peer is on its own machine gives out 127.0.0.1
- [B223](bugs/B223-memory-sum.md): the lab started a run that it should have refused for its memory
- [B224](bugs/B224-suspicion-flaps.md): a suspicion ended without an answer, and a dead root was offered again
- [B225](bugs/B225-root-waits-after-a-decline.md): a root waited for seconds before it called again
- [B226](bugs/B226-declined-below-the-root.md): a member that declined below the root was left out
- [B227](bugs/B227-slow-look-up-skips-the-wait.md): a slow look-up of a peer's name skips the wait for its revocations
- [B229](bugs/B229-will-waits-for-a-view.md): a will that ended `unknown` waited for the next view
- [B230](bugs/B230-way-through-a-leaver.md): a member took a way to a root that it knew to have left
- [B231](bugs/B231-crowded-packet.md): on a thin link, receipts leave no room for a repair, and messages stand still
- [B232](bugs/B232-machine-on-two-networks.md): a machine on two networks gives out only the address at which it was first seen
- [B234](bugs/B234-netcheck-and-old-addresses.md): `netcheck` fails on a healthy network after an address has changed hands
- [B237](bugs/B237-expiry-stops-counting.md): a publication was heard long after its Message Expiry
- [B238](bugs/B238-interrupt-ends-client.md): a listener's interrupt flag ended the client
- [B239](bugs/B239-values-that-came-together.md): one of two clients' simultaneous values was heard dozens of times
- [B240](bugs/B240-takeover-after-a-polite-stop.md): a twin's takeover is late after a polite stop of the other
- [B241](bugs/B241-dates-too-early.md): dates were too early throughout a view that began late at the sender
- [B242](bugs/B242-second-address-not-awaited.md): a start does not wait at a name's second address, and a revoked device reads on
- [B243](bugs/B243-one-machine-offline.md): nodes of one machine part when it goes offline
- [B244](bugs/B244-other-address-fails-netcheck.md): after an outage, a name's other address fails `netcheck`
- [B245](bugs/B245-forwarded-port.md): a machine behind a forwarded port gives out only its private address
- [B246](bugs/B246-referral-private-address.md): a referral names only the private address of a machine on two networks
- [B247](bugs/B247-will-after-failover.md): at a stop a will came after its client was back at another bridge
- [B248](bugs/B248-expired-on-an-estimate.md): a fresh publication was dropped as expired
- [B251](bugs/B251-outrun-in-many-groups.md): groups that shared a link which had slowed each ran far ahead of it
- [B253](bugs/B253-delivered-will-sent-again.md): a stop sent a delivered will again, after its client was back
- [B254](bugs/B254-guessed-address-fails-netcheck.md): `netcheck` failed on an address that was dialled only for a supposed twin
- [B302](bugs/B302-fade-onto-a-longer-route.md): a fade that ends on a longer route ends a link's views
- [B400](bugs/B400-holes-closed-by-a-bound.md): a burst in two priorities was partly lost, and signed for
- [B401](bugs/B401-receipts-of-96-ranges.md): receipts never named a device that had the message
- [B402](bugs/B402-overwritten-beyond-the-share.md): overwritten values never reached a later member
- [B403](bugs/B403-caches-of-many-groups.md): kept traffic in many groups filled the heap
- [B404](bugs/B404-stable-taken-for-a-disk.md): the only holder of a kept message said that it was not
- [B405](bugs/B405-hung-disk-stops-the-exchange.md): one hung disk stopped the others' exchange
- [B406](bugs/B406-full-disk-and-newcomer.md): a full disk and a newcomer stranded kept messages
- [B407](bugs/B407-caught-up-by-a-timer.md): `caught_up` came after 60 s, whatever had been fetched
- [B408](bugs/B408-detour-ended-at-one-end.md): a returning device heard of no expired message
- [B409](bugs/B409-order-given-up-by-a-timer.md): a follower had "cancel" before "go"
- [B410](bugs/B410-group-clock-lost-at-a-restart.md): a later value lost after a restart
- [B411](bugs/B411-keyed-message-from-an-old-disk.md): a keyed message lost to the one that it was to replace
- [B412](bugs/B412-replaced-message-came-back.md): a keyed message outlived its replacement
- [B413](bugs/B413-stamped-put-with-another-payload.md): a put with a stamp and another payload was confirmed
- [B414](bugs/B414-no-gap-for-a-keyed-message.md): a keyed message expired without a gap
- [B415](bugs/B415-revoked-device-suppresses-its-replacement.md): a revoked device suppressed its replacement's message
- [B416](bugs/B416-revoked-device-erases-values.md): a revoked device erased values at nodes that knew
- [B417](bugs/B417-revocation-without-a-gap.md): a revocation withheld confirmed kept messages, with no gap
- [B418](bugs/B418-visitors-and-kept-messages.md): receipts waited for the author, and a visitor got no file
- [B419](bugs/B419-damaged-note-erases-a-feed.md): one flipped bit erased 500 sound messages
- [B420](bugs/B420-reading-needed-a-write.md): a full store could not be read, or gave expired messages
- [B421](bugs/B421-refill-lacks-live-messages.md): a refilled store lacked what had come while it was damaged
- [B422](bugs/B422-log-out-of-time.md): a listener's fast clock scrambled the log
- [B423](bugs/B423-small-file-behind-a-large-one.md): a small file expired behind a large one
- [B424](bugs/B424-kept-send-without-an-outcome.md): a kept send on a hung disk had no outcome
- [B425](bugs/B425-exchange-under-several-faults.md): the exchange stalled under several disk faults
- [B426](bugs/B426-in-flight-forgotten.md): a message came by the exchange, and then live
- [B427](bugs/B427-detour-without-a-link.md): nothing crossed a newcomer or a full disk that was the only way
- [B428](bugs/B428-no-fetch-without-a-client.md): a kept message expired beside a node without a client
- [B429](bugs/B429-faults-of-the-store-fixes.md): ten faults that the store's fixes brought
- [B430](bugs/B430-long-off-after-a-fast-clock.md): long off after a fast clock
- [B433](bugs/B433-replacement-from-an-emptied-disk.md): replacement from an emptied disk
- [B434](bugs/B434-order-from-an-emptied-disk.md): order from an emptied disk
- [B436](bugs/B436-no-gap-after-seven-days.md): no gap after seven days
- [B438](bugs/B438-kept-send-moves-the-clock.md): kept send moves the clock
- [B440](bugs/B440-sent-is-taken-for-had.md): a kept message that was only written to a socket counted as had
- [B441](bugs/B441-follower-loses-the-live-copy.md): a follower never got a stable message that its disk did not take
- [B442](bugs/B442-live-message-comes-again-as-kept.md): a message came live and again as `kept`
- [B443](bugs/B443-cursor-loses-its-epoch.md): a good cursor began again at the start
- [B444](bugs/B444-receipts-watch-never-ends.md): `receipts --watch` waited for ever
- [B445](bugs/B445-piped-log-gets-no-answer.md): `log`, `receipts` and `download` piped into socat got no answer
- [B446](bugs/B446-stalled-client-starves-another.md): a client that stopped reading kept late messages from the others
- [B447](bugs/B447-concurrent-uploads-are-refused.md): concurrent `sendFile` calls were refused
- [B448](bugs/B448-false-example-and-manual.md): the Python example could not find its node, and the manual named a method that was gone
- [B449](bugs/B449-mended-message-is-told-again.md): a message that was damaged and fetched again was told twice
- [B450](bugs/B450-files-renamed-without-a-sync.md): `get` and `sub --resume` renamed files that were not on the disk
- [B470](bugs/B470-polite-stop-hides-messages.md): a polite stop hid missed messages
- [B471](bugs/B471-no-gap-after-talking-apart.md): devices that had talked apart came back without a gap
- [B472](bugs/B472-complete-without-a-lost-device.md): a list was called complete without a lost device
- [B473](bugs/B473-upgrade-forgets-old-nodes.md): a rolling upgrade forgot the old nodes
- [B474](bugs/B474-leave-on-disk-is-undone.md): a leave that was on disk was undone
- [B475](bugs/B475-leave-never-spreads-after-a-grant.md): a leave never spread after a grant
- [B476](bugs/B476-earlier-credential-stands-in.md): an earlier credential stood in for a device
- [B477](bugs/B477-no-cross-check-on-a-thin-uplink.md): a new node behind a congested uplink checked its list with nobody
- [B478](bugs/B478-arrival-gap-omits-a-device.md): a client was never told of a second absent device
- [B479](bugs/B479-reached-all-of-an-old-view.md): `pub` said "reached all" while a device was missing
- [B480](bugs/B480-join-after-visit.md): `join` after `visit` did nothing
- [B481](bugs/B481-first-join-is-not-made-again.md): a join that had no view yet was not made again
- [B482](bugs/B482-no-gap-without-a-position.md): a client that reconnected without a position got no gap
- [B483](bugs/B483-watch-shows-a-frozen-node.md): `status --watch` showed a frozen node as well
- [B484](bugs/B484-kept-unknown-on-no-disk.md): `pub --keep` said `unknown` of lines that were on no disk
- [B485](bugs/B485-register-vouches-for-a-lost-write.md): `resigned` could come for a leave that was on no disk
- [B486](bugs/B486-damaged-header-loses-the-register.md): one bit in the register's first line lost all of it
- [B487](bugs/B487-file-reached-before-anybody-had-it.md): `pub --file --min-members 2` succeeded when nobody else had the file
- [B488](bugs/B488-garbled-keys-replace-each-other.md): two keys in Latin-1 became one
- [B489](bugs/B489-netcheck-blames-the-relay.md): `netcheck --group` blamed a relay
- [B490](bugs/B490-leave-with-a-will-unconfirmed.md): a leave with a will was never confirmed
- [B491](bugs/B491-paused-receiver-dates-late.md): a paused receiver dated a message by the end of its pause
- [B492](bugs/B492-restored-disk-repeats-a-leave.md): a disk that is put back repeats its leave
- [B493](bugs/B493-doubt-ends-with-its-holders.md): the doubt about an unfinished list ends with those who had it
- [B500](bugs/B500-restarted-node-trusts-first.md): a restarted node sends to a revoked device, beside a node that knows
- [B501](bugs/B501-returning-node-trusts-first.md): a node that comes back into range talks with a revoked device
- [B502](bugs/B502-only-peer-hides-its-revocation.md): an only peer hides its revocation on one local network
- [B503](bugs/B503-withdrawn-person-reads-on.md): a withdrawn person reads later lines and photos
- [B504](bugs/B504-two-invitations-at-once.md): two invitations at once leave two links
- [B505](bugs/B505-another-local-user.md): any user of the machine speaks as its node
- [B1750](bugs/B1750-a-reset-connection-takes-the-next-owner.md): a connection that was reset passes as the next from its port
- [B506](bugs/B506-replacement-reads-held-messages.md): a replacement reads kept messages from before its enrolment
- [B507](bugs/B507-kept-send-for-one-view.md): a kept send for one view is read outside it
- [B508](bugs/B508-narrower-revocation.md): ending a deputy overwrites a wider revocation
- [B509](bugs/B509-restored-authority-revokes-nothing.md): a restored authority revokes nothing
- [B510](bugs/B510-restored-authority-issues-a-deaf-device.md): a restored authority issues a device that gets no kept messages
- [B511](bugs/B511-deputy-blames-the-authority.md): ending a deputy advises revoking the device that was kept
- [B512](bugs/B512-failed-appoint.md): a failed `appoint` strands its names
- [B513](bugs/B513-bang-in-the-path.md): the page is 404 under a folder whose name ends in `!`
- [B514](bugs/B514-stop-during-the-start.md): SIGTERM during a node's start exits with 143
- [B515](bugs/B515-slow-download-is-cut.md): the page cuts off a download that takes over a minute
- [B516](bugs/B516-linked-key-stays-open.md): a passphrase leaves a linked key open
- [B517](bugs/B517-killed-init.md): a killed `ca init` can be neither used nor repeated
- [B518](bugs/B518-second-copy-not-made-again.md): the second copy of the revocations is not made again
- [B519](bugs/B519-deputy-is-not-told.md): a deputy is not told that its revocation misses
- [B523](bugs/B523-list-stuck-after-a-heal.md): after most heals, the list of the missing stayed incomplete
- [B524](bugs/B524-original-misses-its-copy.md): an authority does not revoke what its copy has issued
- [B525](bugs/B525-short-absence-skips-the-asking.md): a node that was alone for under 5 s does not ask for revocations
- [B540](bugs/B540-slow-wifi.md): on slow Wi-Fi no site was found, and the uplinks collapsed
- [B541](bugs/B541-starved-window.md): a starved node was sent far less than it could take
- [B542](bugs/B542-sealed-again-and-again.md): under overload each view sealed the whole backlog again
- [B543](bugs/B543-second-relay-over-tcp.md): where UDP was blocked, a second relay was tried a minute late
- [B544](bugs/B544-key-of-the-night-before.md): after a suspension, a send went out under a key ten hours old
- [B546](bugs/B546-radios-on-one-subnet.md): thin radios on one subnet were taken for one site
- [B547](bugs/B547-report-behind-a-greeting.md): a view stalled after a merge
- [B548](bugs/B548-rate-from-before-a-merge.md): a burst just after a troubled merge kept a site from its key
- [B570](bugs/B570-pages-of-many-groups.md): a client that joined many groups with backlogs ended its node
- [B571](bugs/B571-unread-status.md): unread answers to `status` ended the node
- [B572](bugs/B572-refused-after-a-failed-sync.md): a put or kept send that was `refused` was delivered
- [B573](bugs/B573-full-store-never-empties.md): a store that had filled its disk could never be emptied
- [B574](bugs/B574-backup-beside-a-newer-log.md): a backup that was copied back after a kill was corrupted
- [B575](bugs/B575-restore-under-a-running-node.md): what was confirmed after a restore under a running node was lost
- [B576](bugs/B576-blind-watcher.md): a watcher missed values after a damaged file was moved away
- [B577](bugs/B577-early-expiry-without-a-boot-id.md): without a boot id, a disk error expired messages early
- [B578](bugs/B578-wills-and-a-failing-disk.md): a failing disk lost wills in three ways
- [B579](bugs/B579-power-cut-after-a-write-error.md): a power cut after a passing write error lost all that was saved since
- [B580](bugs/B580-read-only-store.md): a sound store on a read-only disk could not be read
- [B581](bugs/B581-bad-start-forgets-the-store.md): a start that went badly forgot the store, or discarded wills
- [B582](bugs/B582-damaged-time.md): one wrong bit in the store's clock expired everything
- [B583](bugs/B583-will-after-a-clean-end.md): a will fired after a clean DISCONNECT on a full disk
- [B584](bugs/B584-three-ways-round-the-disk-fixes.md): three ways round the fixes of a failing disk
- [B600](bugs/B600-late-message-expires-early.md): a late MQTT message expired early
- [B601](bugs/B601-qos-2-backlog-lost.md): a QoS 2 backlog was lost at a restart
- [B602](bugs/B602-kept-backlog-cut-short.md): a stop of the bridge lost kept messages beyond 16 MiB
- [B603](bugs/B603-full-session-never-drains.md): a full session never drained
- [B604](bugs/B604-false-session-present.md): Session Present was 1 for a session that had missed something
- [B605](bugs/B605-new-publication-overtakes-refused-ones.md): a restart of the node reordered QoS 2
- [B606](bugs/B606-kept-publication-overtakes.md): `--keep` reordered a client's publications at its own bridge
- [B607](bugs/B607-cleared-value-stays.md): a subscriber was left with a value that had been cleared
- [B608](bugs/B608-second-copies.md): a second copy lost its gap mark, and its age
- [B609](bugs/B609-bridged-broker-hears-itself.md): a bridged Mosquitto heard itself after a crash
- [B610](bugs/B610-restart-discards-sessions.md): a restart of the bridge discarded stored sessions
- [B611](bugs/B611-stored-session-undoes-a-leave.md): a stored session undid `harrow leave`
- [B612](bugs/B612-local-topic-with-a-group-value.md): a local topic ended on a stale value from the group
- [B613](bugs/B613-bridge-without-state.md): without `--state`, a restart of the bridge loses kept messages
- [B614](bugs/B614-local-topics-wait-for-the-node.md): local topics do not work until the bridge has first reached its node
- [B615](bugs/B615-view-of-a-frozen-node.md): `$harrow/views` stayed whole while the node was frozen
- [B616](bugs/B616-session-files-repeat-payloads.md): each session's file has its own copy of every payload
- [B617](bugs/B617-faults-of-the-session-fixes.md): the fixes of MQTT sessions lost, reordered and repeated messages
- [B630](bugs/B630-typed-text-becomes-a-label.md): typed text became a sender and an urgency
- [B631](bugs/B631-double-tap-deletes-a-line.md): a double tap deleted an unsent line
- [B632](bugs/B632-photo-goes-to-another-group.md): a photo went to another group
- [B633](bugs/B633-earlier-line-taken-for-a-twin.md): the page advised letting go of a line that never went
- [B634](bugs/B634-line-kept-for-nobody.md): a line that was kept for nobody could not be sent again
- [B635](bugs/B635-page-rejoins-the-wrong-groups.md): after a restart the page undid a leave, or dropped a group
- [B636](bugs/B636-tabs-overwrite-a-draft.md): two tabs overwrote each other's draft
- [B637](bugs/B637-unread-counts.md): read lines counted as unread, and an unseen urgent one as read
- [B638](bugs/B638-stale-doubt-and-zero-minutes.md): "others may be missing" outlasted the doubt, and 20 s was "0 min"
- [B639](bugs/B639-never-confirmed-of-a-confirmed-line.md): the page said "Never confirmed by bob" of a line that bob had confirmed
- [B640](bugs/B640-page-drops-kept-lines.md): the page dropped kept lines in three ways
- [B641](bugs/B641-line-overtakes-a-photo.md): a later line overtook one with a photo
- [B642](bugs/B642-six-tabs-send-nothing.md): with six tabs open, the page was green and sent nothing
- [B643](bugs/B643-refused-photo-called-unknown.md): a photo that the node refused was called Unknown
- [B644](bugs/B644-page-drops-a-key.md): the page dropped a kept message's key
- [B645](bugs/B645-page-proves-a-revoked-author.md): the page showed a revoked device's kept lines as proved
- [B646](bugs/B646-page-reads-an-outcome-with-a-later-view.md): the page read an outcome with a later list of the missing
- [B647](bugs/B647-turned-away-line-ends-unknown.md): a line that the server had turned away ended unknown at its restart
- [B648](bugs/B648-phone-cuts-a-slow-transfer.md): the phone cut off a slow transfer, and began it again for ever
- [B660](bugs/B660-acknowledged-before-its-feed.md): A message that was acknowledged while the disk failed came again
- [B661](bugs/B661-acknowledgements-lost-at-a-stop.md): A polite stop repeated acknowledged messages
- [B662](bugs/B662-sub-drops-a-told-message.md): `sub` did not show a late message that came after its signal
- [B663](bugs/B663-gap-hides-a-later-expiry.md): An acknowledged gap hid the later expiry of an earlier message
- [B664](bugs/B664-two-programs-one-consumer.md): Two Java programs took each other's kept messages
- [B665](bugs/B665-go-after-cancel.md): A follower that was behind got an expired "go" after its "cancel"
- [B667](bugs/B667-cursor-names-too-few-feeds.md): After a full disk, a follower was told most live messages again
- [B668](bugs/B668-inboxes-fill-the-heap.md): Clients' records of kept messages filled the heap
- [B669](bugs/B669-two-failing-disks.md): Two failing disks hold up a third member
- [B690](bugs/B690-belong-is-never-answered.md): `belong` was never answered on a device that already belonged
- [B691](bugs/B691-old-leave-is-repeated.md): a device repeated an old leave, though its later join was on its disk
- [B692](bugs/B692-doubt-outlasts-a-resignation.md): lists stayed incomplete for good after a resignation
- [B693](bugs/B693-pub-at-an-earlier-node.md): `pub` at an earlier node counted a visitor
- [B694](bugs/B694-newcomer-ends-the-doubt.md): a short list is called complete once a newcomer joins
- [B695](bugs/B695-leave-noted-by-a-stale-member.md): a leave that only a stale member noted is undone by a restart
- [B696](bugs/B696-double-tap-picks-the-next-group.md): a double tap on a group opened the next one
- [B697](bugs/B697-restart-locks-invited-people-out.md): a restart of the page locked invited people out of a group
- [B698](bugs/B698-send-ignored-behind-a-photo.md): a second Send was ignored while a photo was prepared
- [B699](bugs/B699-tabs-upload-one-photo.md): every tab uploaded the same photo
- [B700](bugs/B700-mqtt-client-that-does-not-wait.md): the bridge refuses a client that publishes and closes at once (a limit)
- [B701](bugs/B701-thin-uplink-does-not-ask.md): a node with company on a thin uplink does not ask for revocations
- [B702](bugs/B702-unvetted-attachment.md): a tampered device can attach unvetted just after another was admitted
- [B703](bugs/B703-late-stop-on-a-slow-disk.md): SIGTERM takes over 5 s on a slow disk
- [B704](bugs/B704-quick-reconnection-gets-no-gap.md): a quick reconnection without a position gets no gap
- [B705](bugs/B705-talk-apart-on-a-full-disk.md): devices that talked apart on full disks come back without a gap
- [B706](bugs/B706-second-tab-erases-a-draft.md): typing in a second tab erased the lasting copy of the first tab's draft
- [B707](bugs/B707-read-lines-count-again.md): read lines of a resumed group count as unread
- [B730](bugs/B730-older-value-past-a-revoked-one.md): an older value returns past one that a revoked device overwrote
- [B731](bugs/B731-outsider-gets-go-after-cancel.md): a device outside the view gets a message after its replacement
- [B732](bugs/B732-emptied-outsider-fetches-nothing.md): a device with an emptied disk and no client fetches nothing
- [B733](bugs/B733-outsider-stays-full.md): a device outside the view goes on calling its disk full
- [B740](bugs/B740-restored-disk-fires-a-will.md): a restored disk fired a discarded will
- [B741](bugs/B741-order-given-up-too-soon.md): an author's order was given up too soon
- [B742](bugs/B742-outsider-has-no-order.md): a follower outside the view stalled, or lost the order
- [B743](bugs/B743-tombstone-of-another-block.md): a replaced message returned after a reissue
- [B744](bugs/B744-revocation-jams-a-full-disk.md): a revocation jammed a full store
- [B745](bugs/B745-failures-told-wrongly.md): a disk's failure was untold, or invented
- [B746](bugs/B746-receipt-outlives-its-disk.md): a receipt outlived its disk
- [B747](bugs/B747-consumers-repeats-and-gaps.md): needless repeats and gaps for a consumer
- [B749](bugs/B749-dated-sends.md): a dated kept send lived too long, or left no tombstone
- [B750](bugs/B750-refused-claim-fires.md): a refused claim fired its will
- [B781](bugs/B781-reissued-device-is-never-missed.md): a device that outlasts its deputy is never missed
- [B782](bugs/B782-join-that-nobody-saw.md): a join that no member saw never spreads
- [B784](bugs/B784-false-listing.md): a device that a stolen member has listed is named as missing
- [B786](bugs/B786-earlier-build-waits-for-a-visitor.md): a node of an earlier build waits for a visitor's receipt
- [B787](bugs/B787-two-ways-for-a-client-to-fail.md): `pub` of many lines dies, and a join of a huge name hangs
- [B788](bugs/B788-netcheck-waits-for-a-redial.md): `netcheck` says "no answer" of a member that has moved and can be reached
- [B789](bugs/B789-device-that-left-stores-values.md): a device that has left goes back by itself, and stores later values
- [B790](bugs/B790-ways-round-the-addenda.md): six faults in the fixes of B780 and B782
- [B791](bugs/B791-old-disk-two-turns-behind.md): an old disk cannot order its leave against a join that followed another leave
- [B810](bugs/B810-second-appoint-ignores-its-arguments.md): after a kill, `ca appoint` ignored its arguments, and `ca issue` left half a device
- [B811](bugs/B811-high-generation-stops-the-leap.md): one high `--generation` made later restores revoke too little
- [B812](bugs/B812-no-asking-over-tcp.md): where UDP is blocked, a node did not ask its relay for revocations
- [B814](bugs/B814-leaves-crowded-out.md): in a merge, a member can crowd out a leaver's signature
- [B818](bugs/B818-restored-grant-is-deaf.md): a grant from a restored authority made a device deaf
- [B819](bugs/B819-many-revocations-are-slow.md): the last of a deputy's revocations took 17 s to reach the node
- [B820](bugs/B820-outsider-is-not-vetted.md): a revoked device without a client fetched kept messages unvetted
- [B841](bugs/B841-paused-member-used-a-leavers-key.md): a member that had been paused sent under a leaver's key
- [B843](bugs/B843-marker-numbered-ahead.md): a root could lift a member's hold with a marker that it had numbered beforehand
- [B844](bugs/B844-restarted-root-taken-for-the-rest.md): a root that kept dying kept its group from having any view
- [B845](bugs/B845-root-looked-for-leavers.md): a root looked for members that its answers named as leavers
- [B846](bugs/B846-bulk-passed-another-nodes-flush.md): bulk in one group made another group's key late
- [B847](bugs/B847-sealed-anew-after-its-hold.md): a send went into the next view after its hold had run out
- [B848](bugs/B848-simulated-node-stood-still.md): a simulated node stood still for minutes from time 0
- [B850](bugs/B850-presumed-capacity-of-a-radio.md): three nodes on 9,600 bit/s stood still
- [B851](bugs/B851-site-behind-a-neighbour.md): a root numbered megabytes for a site that hung from its neighbour
- [B852](bugs/B852-blamed-for-a-superseded-call.md): an honest member was kept out for roll calls that others had broken off
- [B870](bugs/B870-wrong-site-outlasts-the-guess.md): camps that had taken themselves for one site stayed collapsed
- [B871](bugs/B871-metered-links-taken-for-free.md): metered devices on one subnet took each other for free
- [B872](bugs/B872-metered-tcp-heals-late.md): metered devices without UDP healed up to a minute late
- [B873](bugs/B873-drill-outlasts-a-heal.md): a slow site that restarted was away for 45 s
- [B874](bugs/B874-chatter-on-narrow-uplinks.md): probes, beacons and dials crowded out roll calls on narrow uplinks
- [B875](bugs/B875-handover-takes-a-second-view.md): moving the root off a thin uplink made heals late
- [B876](bugs/B876-searches-give-up-on-the-living.md): searches gave up on members that they knew to be there
- [B877](bugs/B877-slow-repair-of-an-answer.md): a lost answer to a thin root took over a second to repair
- [B880](bugs/B880-overloaded-root-moves-for-nothing.md): a root moved for nothing where all were overloaded
- [B900](bugs/B900-stopped-bridge-undoes-a-leave.md): a stored session undid a leave that was made while the bridge was down
- [B901](bugs/B901-chat-in-a-closed-terminal.md): `chat` acknowledged what it could not write to a closed terminal
- [B902](bugs/B902-long-line-wedges-a-slow-phone.md): one long line cut a slow phone off for good
- [B903](bugs/B903-takeover-will-is-kept.md): a will that the bridge published was kept
- [B904](bugs/B904-qos-2-overtakes-at-a-crash.md): QoS 2 overtook QoS 1 at a crash of the node
- [B905](bugs/B905-paused-client-takes-expired-for-fresh.md): a paused client took an expired value or message for fresh
- [B906](bugs/B906-plain-overtakes-postponed.md): plain messages overtook the kept ones that a full session had postponed
- [B907](bugs/B907-lost-connack-hides-a-loss.md): a lost CONNACK hid a loss
- [B908](bugs/B908-bridge-exits-beside-a-stopping-node.md): the bridge exited if it started while its node was stopping
- [B909](bugs/B909-clearing-shown-as-the-value.md): a clearing was shown just like its value
- [B910](bugs/B910-line-behind-a-frozen-node.md): a line behind a frozen node passed as fresh
- [B911](bugs/B911-replaced-message-delivered-last.md): a keyed message was delivered after its replacement
- [B912](bugs/B912-page-marks-the-newer-line.md): the page marked the newer line as replaced
- [B913](bugs/B913-reused-packet-id.md): a publication under a reused packet id was confirmed and dropped
- [B914](bugs/B914-will-in-memory.md): a will that a full disk had refused was lost, or went over a later connection
- [B915](bugs/B915-postponed-lost-after-a-full-disk.md): a full session lost kept messages after a passing full disk
- [B916](bugs/B916-restart-forgets-a-wildcards-group.md): a restarted bridge forgot a group that a wildcard covered
- [B917](bugs/B917-held-kept-message-passes-as-fresh.md): a kept message that had waited passed as fresh
- [B918](bugs/B918-stale-kept-follows-its-replacement.md): a keyed message from the disk followed its live replacement
- [B919](bugs/B919-session-present-after-a-leave.md): a session was called whole while the device was out of its group
- [B920](bugs/B920-behind-a-full-session.md): what the fixes of B906 and B613 broke
- [B921](bugs/B921-other-paths-in-the-bridge.md): five more paths round the fixes of the bridge and the page
- [B922](bugs/B922-left-in-the-bridge.md): what is left in the bridge
- [B950](bugs/B950-caught-up-before-a-put.md): `caught_up` came without a value of the first view
- [B951](bugs/B951-paused-node-blames-its-disk.md): a paused node blamed its disk
- [B952](bugs/B952-will-put-alone-stays-home.md): a will that was put alone stayed home after a restart
- [B953](bugs/B953-stored-unknown-called-proved.md): the `unknown` of a stored message was called proved
- [B954](bugs/B954-last-second-cut-off.md): a kept message's last second was cut off
- [B955](bugs/B955-backlog-before-left.md): a rejoin's backlog came before `left`
- [B956](bugs/B956-damaged-index-hides-rows.md): a damaged index hid messages and values
- [B957](bugs/B957-stale-receipts-of-a-file.md): an author's receipts of a file were stale
- [B958](bugs/B958-released-will-after-a-deputys-end.md): a released will fired after its deputy's end
- [B959](bugs/B959-restored-credential-loses-its-key.md): a restored machine's replacement lost to what it replaced
- [B960](bugs/B960-paused-receiver-revives-a-message.md): a paused node took an expired message for fresh
- [B961](bugs/B961-order-after-a-stall.md): an author's order broke as its disk came back
- [B963](bugs/B963-power-cut-after-a-restore.md): a power cut after a restore lost later saves
- [B964](bugs/B964-acknowledgements-lost-in-a-stop.md): acknowledgements were lost in a stop
- [B965](bugs/B965-raw-record-of-a-revoked-author.md): a revoked author's put came as a raw record
- [B966](bugs/B966-gap-beside-an-addendum.md): a replacement got a gap for a message that it was given
- [B968](bugs/B968-gap-behind-a-long-backlog.md): a long backlog raised a needless gap
- [B969](bugs/B969-replaced-message-out-of-order.md): a replaced message was followed out of order
- [B970](bugs/B970-author-hangs-in-mid-view.md): an author whose disk hangs in mid-view is waited for
- [B990](bugs/B990-visitor-gets-a-rejoin-gap.md): a visitor's first join gets a `rejoin` gap
- [B991](bugs/B991-old-list-is-called-complete.md): a status calls an old view's list complete
- [B992](bugs/B992-gap-for-a-quick-return.md): a new member gets a gap for a calm leave and return
- [B993](bugs/B993-missing-without-a-grant.md): a device that outlasts its deputy with fewer grants is missing for ever
- [B996](bugs/B996-rebooted-witness-forgets.md): after its witness's reboot, a left-out device gets only a gap
- [B997](bugs/B997-keyed-message-expires-unseen.md): a keyed message expires unseen, and no gap comes
- [B999](bugs/B999-pub-at-a-refused-node.md): `pub --keep` succeeds at a node that its peers refuse
- [B1000](bugs/B1000-visitor-releases-a-send.md): a visitor releases `pub --min-members`
- [B1020](bugs/B1020-unvetted-device-learns-who-belongs.md): a revoked device learned who belongs, while it was asked about
- [B1022](bugs/B1022-restored-credential-is-deaf.md): a machine that was restored from before a reissue got no kept message
- [B1050](bugs/B1050-starved-node-left-its-client-unread.md): a starved node left its own client's sends unread
- [B1051](bugs/B1051-pauses-faster-than-proofs.md): pauses that came faster than proofs held sends for long
- [B1052](bugs/B1052-ample-sites-were-not-nominated.md): a thin root kept its group although ample sites hung from it
- [B1054](bugs/B1054-silent-backup.md): a member waited for a dead backup, and was left out
- [B1055](bugs/B1055-flush-had-one-share-of-the-checks.md): a key waited for other groups' signature checks
- [B1056](bugs/B1056-root-moved-among-the-starved.md): a starved root stood aside for members that were as starved
- [B1080](bugs/B1080-first-starts-left-cold.md): nodes that first started together began with cold code
- [B1081](bugs/B1081-one-lost-probe-ends-a-search.md): one lost packet ended a search
- [B1082](bugs/B1082-sure-of-a-dead-root.md): a new root did not wait for members that were still sure of the old
- [B1083](bugs/B1083-a-wide-search-starves-the-others.md): one group's search kept the others' from a thin uplink
- [B1084](bugs/B1084-orphans-go-back-to-leavers.md): orphans kept going back to members that had left
- [B1110](bugs/B1110-expired-local-topics-fill-the-room.md): expired local topics filled their room for good
- [B1111](bugs/B1111-acks-lost-with-a-node.md): acknowledgements that were lost with a node were never made again
- [B1113](bugs/B1113-a-bridge-that-ends-saves-nothing.md): a bridge that ended by itself saved nothing
- [B1114](bugs/B1114-refused-release.md): a release that found no room was never made again
- [B1115](bugs/B1115-page-revives-a-replaced-line.md): an open page marked the newer keyed line as replaced
- [B1116](bugs/B1116-page-beside-a-stopping-node.md): a page that started beside a stopping node stayed out of its group
- [B1117](bugs/B1117-a-pipe-hides-files-and-expiry.md): a piped `sub` said nothing of a file, or of an expiry
- [B1118](bugs/B1118-piped-watch.md): a piped `watch` gave no values
- [B1119](bugs/B1119-local-users-while-the-node-is-away.md): the bridge refused the node's Unix group while the node was away
- [B1120](bugs/B1120-damaged-bridge-state.md): the bridge believed damaged files
- [B1121](bugs/B1121-a-followers-live-copies-out-of-place.md): a follower's live copies came out of their place
- [B1122](bugs/B1122-mqtt-shows-a-clearing-as-the-value.md): MQTT subscribers got a clearing as the value
- [B1123](bugs/B1123-sub-ends-with-its-first-join.md): `sub` ended if its node stopped during a first join
- [B1200](bugs/B1200-overtaken-a-second-time.md): a message that had been given up was overtaken again beside its author
- [B1230](bugs/B1230-gap-just-before-an-addendum.md): a gap came just before an addendum, and "cancel" before "go"
- [B1231](bugs/B1231-talk-apart-and-resign.md): no gap comes for a device that talks apart and then resigns
- [B1232](bugs/B1232-backup-vouches-for-silence.md): a device came back from a backup without a gap
- [B1350](bugs/B1350-a-copy-undoes-a-later-order.md): after a lost PUBACK, a subscriber heard "go, cancel, go"
- [B1351](bugs/B1351-revoked-author-unmarked.md): `get` and a piped `sub` did not mark a revoked author
- [B1352](bugs/B1352-keyed-after-its-replacement.md): an MQTT subscriber got a keyed message after its replacement
- [B962](bugs/B962-damaged-log.md): a damaged log undid saves without a word
- [B967](bugs/B967-damaged-signature-of-a-run.md): a damaged message keeps those before it from being passed on
- [B1440](bugs/B1440-feeds-fill-the-heap.md): a node with many small files could never start again
- [B1560](bugs/B1560-expired-messages-take-room.md): expired positions crowded an order out of an MQTT client's queue
- [B1561](bugs/B1561-bare-payload-comes-twice.md): a bare payload at QoS 0 could come twice
- [B1562](bugs/B1562-unknown-fields-are-ignored.md): the socket ignored the fields that it did not know
- [B431](bugs/B431-no-clock-before-the-split.md): no clock before the split
- [B437](bugs/B437-value-under-a-revoked-one.md): value under a revoked one
- [B520](bugs/B520-issued-again-without-its-store.md): issuing a device again abandons what only it holds
- [B666](bugs/B666-node-stops-before-its-consumer.md): A busy consumer that outlives its node repeats what it handles meanwhile
- [B748](bugs/B748-author-past-its-share.md): an author past twice its share overflows newcomers
- [B817](bugs/B817-relay-learns-sites.md): a relay learned sites
- [B1085](bugs/B1085-one-lost-question-lets-a-revoked-device-in.md): one lost question let a revoked device in
- [B1112](bugs/B1112-a-pipe-swallows-kept-messages.md): a stopped pipeline lost the kept messages in its pipe
- [B1124](bugs/B1124-upgraded-authority-forgets-a-loss.md): an upgraded authority forgot a loss
- [B1201](bugs/B1201-stop-at-a-slow-disk.md): a stop leaves a request at a slow disk unanswered
- [B1450](bugs/B1450-a-damaged-message-is-not-restored.md): a lone damaged message was no longer restored
- [B1580](bugs/B1580-a-log-overwritten-during-a-save.md): a log that was overwritten during a large save spoiled the store
- [B1260](bugs/B1260-authority-opens-every-store.md): the authority's key opened the store of a key that never left its device
- [B1262](bugs/B1262-relay-revoked-with-a-device.md): a revocation did not cross a relay that was revoked with it
- [B2100](bugs/B2100-kept-for-a-replaced-device.md): a message was kept for a name's last device
- [B2101](bugs/B2101-a-hung-disk-and-its-detours.md): a node whose disk hung filled its heap
- [B2160](bugs/B2160-a-loss-outlives-its-roll-call.md): a child's loss outlived the roll call that it was lost in
- [B17](bugs/B17-held-send-outlives-client.md): a held send went out after its sender had gone
- [B45](bugs/B45-labels-on-the-wire.md): a peer's label wrote on the operator's terminal
- [B1491](bugs/B1491-no-gap-after-a-lost-disk.md): a returning client without a position gets no gap after an old, emptied or full disk
- [B1920](bugs/B1920-a-pong-before-the-save.md): a TAK pong came before the save
- [B1921](bugs/B1921-a-deletion-goes-stale.md): a TAK deletion was given up while its node was away
- [B1922](bugs/B1922-chat-addressed-in-another-field.md): TAK chat for one person was shown to all
- [B1923](bugs/B1923-a-repeat-hides-a-failure.md): a repeat hid that its message was for nobody
- [B1924](bugs/B1924-a-repeat-without-a-hold.md): a repeat with no hold was refused every time
- [B2141](bugs/B2141-followers-stall.md): a follower stalls on messages that its node holds
- [B2180](bugs/B2180-passed-over-for-ever.md): a send of lower priority got no outcome while a flood lasted
- [B2182](bugs/B2182-given-relay-has-no-place.md): a device did not use the one relay that it was given
- [B2183](bugs/B2183-relay-never-tried-over-tcp.md): a relay was never tried over TCP while another public peer answered
- [B2184](bugs/B2184-relayed-peer-counted-as-local.md): a relayed peer was counted as local and free
- [B2185](bugs/B2185-repeated-file-is-told-twice.md): a file under a token was told twice, and its repeat needed room
- [B2187](bugs/B2187-next-weeks-order-is-not-sent.md): next week's order was taken for a repeat, with exit 0
- [B2188](bugs/B2188-order-for-nobody-ends-in-success.md): retrying an order that was for nobody ended in success
- [B2189](bugs/B2189-expired-files-block-kept-sends.md): files that had expired blocked all kept sends
- [B2190](bugs/B2190-record-drops-keyed-messages.md): a record lacked keyed messages, and did not say so
- [B2191](bugs/B2191-record-lacks-fetched-puts.md): a record lacked the puts that came by the exchange
- [B2192](bugs/B2192-timeline-has-two-clocks.md): the timeline put answers before their questions
- [B2193](bugs/B2193-record-ends-too-late.md): a record's end claimed more than it held
- [B2194](bugs/B2194-record-hides-an-unwritten-file.md): a file that did not fit the record's disk "had yet to come"
- [B2195](bugs/B2195-other-capitals-hide-unsent-lines.md): an invitation in other capitals hid a person's unsent lines
- [B2196](bugs/B2196-stalled-photo-blocks-lines.md): a stalled photo held up later lines
- [B2197](bugs/B2197-old-link-signs-a-phone-out.md): an old link signed out a phone that had a good one
- [B2199](bugs/B2199-withdrawn-persons-lines-go-later.md): a withdrawn person's lines went later, unasked
- [B2200](bugs/B2200-busy-uplink-stops-the-exchange.md): a busy uplink stops the store's exchange
- [B2201](bugs/B2201-busy-uplink-stops-the-register.md): a busy uplink keeps registrations from crossing
- [B2202](bugs/B2202-stall-outlasts-churn.md): a follower waits on in a calm view
- [B2203](bugs/B2203-outsider-stalls-on-busy-keys.md): a follower outside the view stalls while a key is busy
- [B2204](bugs/B2204-stale-values-after-a-heal.md): `caught_up` comes at once after a heal
- [B2205](bugs/B2205-silent-neighbour.md): a silent neighbour holds up every wait
- [B2206](bugs/B2206-missed-messages-abandon-fetches.md): live messages that are not stored stop every fetch
- [B2207](bugs/B2207-gap-waits-for-a-calm-view.md): a gap does not come while messages expire and views change
- [B2208](bugs/B2208-another-authors-message-of-the-same-time.md): another author's message stands for one of the same time
- [B2209](bugs/B2209-busy-key-is-never-told.md): a key that is replaced faster than a round trip is never told
- [B2210](bugs/B2210-questions-behind-receipts.md): a reader's question queues behind polls for receipts
- [B2211](bugs/B2211-one-neighbour-is-never-asked.md): a neighbour that is always being asked keeps another from it
- [B2212](bugs/B2212-detours-end-with-each-view.md): under churn no echo gets around a full disk
- [B2213](bugs/B2213-giver-is-not-offered-its-own.md): a node that loses its disk during its own reply never gets that back
- [B2214](bugs/B2214-replaced-key-takes-its-gap-along.md): a skipped message has no gap if the next one was replaced
- [B2215](bugs/B2215-replaced-store-still-vouches.md): an author whose store was removed says that it has sent nothing earlier
- [B2216](bugs/B2216-expired-while-waiting-at-its-author.md): a key that expires while it waits at its author is taken for replaced
- [B2217](bugs/B2217-hung-disk-leaves-a-watch-without-a-word.md): a disk that hangs at a node's join leaves its watch without a word
- [B2218](bugs/B2218-forgotten-feeds-are-taught-back-for-ever.md): beyond 2,048 expired files an idle group exchanges for ever
- [B2219](bugs/B2219-paused-recipient-hides-next-weeks-order.md): a recipient whose uptime stood still hides next week's order
- [B2240](bugs/B2240-visitor-cannot-fetch-its-own-history.md): a visitor could not fetch its own kept messages
- [B2241](bugs/B2241-replaced-message-told-after-its-replacement.md): a replaced or expired message came back from a holder that had been off
- [B2242](bugs/B2242-buried-message-reappears.md): a buried message reappeared when its tombstone ended
- [B2243](bugs/B2243-rejoined-device-tells-a-replaced-key.md): a device that rejoined told a replaced message as current
- [B2244](bugs/B2244-failed-sync-leaves-a-conflict.md): after a failed sync an author did not replace its lost message
- [B2245](bugs/B2245-consumer-loses-a-gap.md): a consumer lost a gap by acknowledging a later message, or a later gap
- [B2246](bugs/B2246-messages-lost-with-a-disk-get-no-gap.md): messages that were lost with their author's disk got no gap
- [B2247](bugs/B2247-replaced-message-told-as-out-of-reach.md): a replaced message was told as `out_of_reach`, in a calm group
- [B2248](bugs/B2248-expired-message-keeps-out-of-reach.md): an expired message kept its gap `out_of_reach`
- [B2249](bugs/B2249-many-expiries-told-as-out-of-reach.md): expired messages among lasting ones were told as `out_of_reach`
- [B2250](bugs/B2250-gap-after-the-message-that-skips-it.md): a gap came after the message that skips it
- [B2251](bugs/B2251-needless-gap-behind-a-slow-disk.md): a newcomer with a slow disk got a gap for an older message
- [B2252](bugs/B2252-forgotten-feed-is-told-again.md): a feed that had been forgotten was told again
- [B2253](bugs/B2253-gap-for-many-replaced-messages.md): a consumer got a gap for replaced messages
- [B2254](bugs/B2254-conflict-ends-with-its-rival.md): a conflict's mark vanished when its rival was buried
- [B2255](bugs/B2255-expired-on-its-way-told-as-out-of-reach.md): a message that had expired on its way was told as `out_of_reach`, and never as `expired`
- [B2256](bugs/B2256-no-gap-from-an-author-that-has-left.md): a message that expired at an author outside the group left no gap
- [B2280](bugs/B2280-reload-leaves-a-client-waiting.md): a reload leaves a joining client without an answer
- [B2282](bugs/B2282-sound-disk-is-blamed.md): a sound disk is blamed, and a hold of 0 lasts 5 s
- [B2283](bugs/B2283-bridge-acknowledges-before-it-saves.md): a stored session loses kept messages while the bridge skips a long log
- [B2284](bugs/B2284-chat-in-a-pipe-loses-unread-messages.md): `chat` in a pipe loses the kept messages that nobody has read
- [B2285](bugs/B2285-one-kept-message-slows-a-pipe.md): one kept message makes `sub` fall behind
- [B2286](bugs/B2286-first-view-without-a-search.md): a new node makes its first view alone without a search
- [B2288](bugs/B2288-native-node-abandons-its-state.md): the native node starts on an empty state beside the JVM's
- [B2289](bugs/B2289-closed-standard-descriptor.md): a closed standard descriptor becomes another file
- [B2290](bugs/B2290-get-denies-a-file-that-is-held.md): `get` denies a file that the node holds
- [B2291](bugs/B2291-pub-once-loses-its-order.md): `pub --once` goes on after a refused line, and sends one that was cut short
- [B2292](bugs/B2292-native-node-caches-names.md): the native node keeps a peer's old address for 30 s
- [B2293](bugs/B2293-native-metrics-port-has-no-bounds.md): the native metrics port has no bounds
- [B2294](bugs/B2294-joins-fill-the-heap.md): clients that only join and read end the node
- [B2295](bugs/B2295-groups-once-used-fill-the-heap.md): a node that has ever used very many groups cannot start again
- [B2320](bugs/B2320-revoked-key-is-signed-again.md): an upgraded authority signed a revoked key again
- [B2321](bugs/B2321-second-header-is-a-device.md): a roster was not read as its author meant
- [B2322](bugs/B2322-absent-column-moves-devices.md): a roster without a column moved every device
- [B2323](bugs/B2323-keep-drops-a-carried-grant.md): `--keep` dropped a grant that `assign` had carried
- [B2324](bugs/B2324-lost-grant-strands.md): a roster that took a group away stranded its leave and its messages
- [B2325](bugs/B2325-credential-called-taken.md): `assign` called a credential taken that was not
- [B2326](bugs/B2326-later-instruction-loses.md): a later instruction lost to an earlier one
- [B2327](bugs/B2327-kept-device-called-revoked.md): the fleet took a kept device for a revoked one
- [B2328](bugs/B2328-full-disk-shown-as-well.md): a device that could not report was shown as current and well
- [B2329](bugs/B2329-stranded-instruction-not-shown.md): `fleet` showed no stranded instruction
- [B2330](bugs/B2330-named-group-not-stayed-in.md): a node stayed out of a group that its settings name
- [B2331](bugs/B2331-old-state-undoes-a-leave.md): an old state directory undid a leave that was done
- [B2332](bugs/B2332-earlier-credential-is-owed-nothing.md): a device on its earlier credential was owed nothing
- [B2333](bugs/B2333-revoked-coordinator-is-obeyed.md): a device with a full disk obeyed a revoked coordinator
- [B2334](bugs/B2334-leave-undone-by-a-start.md): a start undid a leave from a group that the settings name
- [B2336](bugs/B2336-coordinator-loses-track.md): a coordinator lost track of instructions
- [B2337](bugs/B2337-device-in-touch-called-silent.md): `fleet` called a device silent that was in touch
- [B2338](bugs/B2338-taken-credential-called-refused.md): a credential that was taken was called refused
- [B2339](bugs/B2339-kept-device-revoked-at-the-next-end.md): a device that was kept at one deputy's end was revoked at the next
- [B2341](bugs/B2341-netcheck-passes-a-dead-peer.md): `netcheck` passed beside a dead device, if over 32 were missing
- [B2360](bugs/B2360-a-held-change-beats-later-ones.md): a TAK change that waited for its node beat later ones
- [B2361](bugs/B2361-a-sender-keeps-the-loser.md): a TAK client was left with the change that it had beaten
- [B2362](bugs/B2362-a-withdrawn-marker-stays.md): a slow or absent TAK client kept a marker that was gone
- [B2363](bugs/B2363-a-position-hides-a-marker.md): a position removed a marker from one site's map
- [B2364](bugs/B2364-maps-differ-after-a-lost-disk.md): TAK's maps differed for good after a lost disk
- [B2365](bugs/B2365-an-alert-lasts-ten-seconds.md): an emergency alert was lost in a split of 15 s
- [B2366](bugs/B2366-all-chat-in-other-languages.md): All Chat Rooms was refused in other languages
- [B2367](bugs/B2367-missing-chat-has-no-notice.md): missing TAK chat brought no notice
- [B2368](bugs/B2368-a-withdrawn-client-writes-on.md): a withdrawn TAK client wrote on for seconds
- [B2369](bugs/B2369-a-full-map-stops-chat.md): one feed's full map stopped chat and deletions
- [B2370](bugs/B2370-a-feeds-syncs-freeze-the-server.md): one feed's syncs froze every TAK client
- [B2371](bugs/B2371-letters-counted-for-bytes.md): one TAK client ended a server on a small machine
- [B2372](bugs/B2372-positions-queue.md): TAK's positions queued, and silenced their connection
- [B2373](bugs/B2373-real-clients-are-refused.md): real clients tripped over TAK's stream and its TLS
- [B2374](bugs/B2374-tak-never-rejoins.md): a TAK server that was behind when its node restarted never joined again
- [B2375](bugs/B2375-a-feed-holds-chat-up-on-a-thin-link.md): a feed's markers held TAK chat up on a thin link
- [B2400](bugs/B2400-replaced-value-reaches-later-members.md): a replaced or cleared value reaches later members
- [B2401](bugs/B2401-leave-against-a-prepared-view.md): a leave is confirmed while a prepared view lists the leaver
- [B2403](bugs/B2403-vetting-never-ends.md): the asking for revocations never ends
- [B2404](bugs/B2404-own-later-credential-is-never-fetched.md): a device never fetches its own later credential
- [B2431](bugs/B2431-full-session-loses-skipped-messages.md): a full session loses kept messages that its node's disk skipped
- [B2432](bugs/B2432-replaced-called-expired.md): after a restart, a replaced message is called expired
- [B2433](bugs/B2433-will-starves-on-a-full-link.md): a will never goes out while the link is full
- [B2434](bugs/B2434-will-waits-for-a-hung-disk.md): no will fires while the disk hangs
- [B2460](bugs/B2460-failed-check-tells-nobody.md): a store that had failed its check told every client that all was well
- [B2461](bugs/B2461-damaged-column-made-permanent.md): a damaged bit in a row was copied into its indexes
- [B2462](bugs/B2462-log-on-a-full-disk-looks-whole.md): on a full disk a log looked whole
- [B2463](bugs/B2463-refetched-message-unmarked.md): a message that was fetched again came out of order, unmarked
- [B2464](bugs/B2464-check-leaves-a-large-store-deaf.md): the check at a start left a large store deaf
- [B2465](bugs/B2465-urgent-behind-bulk-at-the-store.md): an urgent kept order waited behind bulk puts at the store
- [B2466](bugs/B2466-write-waits-for-a-hung-disk.md): a write waited out its whole hold on a disk that was known to hang
- [B2467](bugs/B2467-status-shows-no-held-kept-send.md): the status showed nothing held while a kept send waited
- [B2468](bugs/B2468-fresh-after-a-pause.md): after a pause, expired messages were told as surely fresh
- [B2469](bugs/B2469-clock-set-before-a-split.md): a clock that was set before a split made the earlier put win
- [B2470](bugs/B2470-slow-disk-holds-up-the-exchange.md): one member's slow disk held up the exchange between two sound ones
- [B2220](bugs/B2220-writes-behind-a-refused-one-never-start.md): writes behind a refused one never start
- [B2259](bugs/B2259-store-replaced-twice-keeps-a-replaced-message.md): an author whose store is replaced twice in one run does not replace its lost message
- [B2437](bugs/B2437-will-goes-over-a-later-connection.md): a will that is not retained can go over its client's later connection
- [B2471](bugs/B2471-newcomer-carries-one-side-ahead.md): a newcomer with a fast clock carries one side of a split ahead
- [B2472](bugs/B2472-two-slow-disks-side-by-side.md): two slow disks that are neighbours were not both gone around
- [B2500](bugs/B2500-backlog-makes-a-key-late-when-a-head-goes.md): a backlog makes a key late when an overloaded site's head is revoked or stopped
- [B2501](bugs/B2501-late-key-after-a-roots-pause-under-overload.md): after a root's pause under overload, one key takes up to 18 s
- [B2521](bugs/B2521-hung-disk-stops-plain-publications.md): a hung disk stops a bridge's plain publications
- [B2522](bugs/B2522-puback-for-nobody-beside-a-visitor.md): a PUBACK for a reading kept for nobody, beside a visitor
- [B2523](bugs/B2523-fired-will-fires-again-over-a-later-value.md): a will that fired on a hung disk fires again over a later value
- [B2530](bugs/B2530-outdated-pass-replaces-a-saved-one.md): an outdated pass replaced the saved one, and shut a kept device out
- [B2531](bugs/B2531-restored-authority-calls-a-key-revoked.md): a restored authority said that a device was once revoked
- [B2532](bugs/B2532-one-store-counted-twice.md): one store under two names stopped the node
- [B2540](bugs/B2540-a-sender-kept-a-marker-that-lost-to-an-expired-change.md): a TAK sender kept a marker that had lost to an expired change
- [B2541](bugs/B2541-one-persons-withdrawal-stopped-anothers-lines.md): on a shared phone, one person's withdrawal stopped another's lines
- [B2550](bugs/B2550-repeated-put-goes-out-as-junk.md): a repeated put goes out as a junk message
- [B2551](bugs/B2551-replaced-value-leaks-through-a-member-that-catches-up.md): a replaced value reached a newcomer through a member that was catching up
- [B2554](bugs/B2554-keyed-backlog-is-out-of-reach.md): a large keyed backlog is told as out of reach, beside its author
- [B2570](bugs/B2570-least-share-slows-a-merge.md): the register's least share slows a merge over thin uplinks
- [B2600](bugs/B2600-damaged-author-skips-without-a-gap.md): a message that its author had lost was skipped without a gap
- [B2601](bugs/B2601-fetched-ahead-of-its-live-copy.md): a message came by the exchange, and then live
- [B2602](bugs/B2602-every-window-at-every-comparison.md): a feed with many holes was walked at every comparison
- [B2603](bugs/B2603-paused-node-taken-for-a-hung-disk.md): the bridge took a node that stood still for a hung disk
- [B2604](bugs/B2604-hung-disk-and-a-new-view-stop-the-bridge.md): a hung disk and a change of view stopped a bridge's plain publications
- [B2605](bugs/B2605-watcher-blames-a-disk-that-has-recovered.md): a watcher went on blaming a disk that had recovered
- [B2606](bugs/B2606-brief-contacts-starve-a-kept-order.md): brief contacts over a busy uplink starved a kept order
- [B2620](bugs/B2620-netcheck-repeats-an-old-size.md): `netcheck` repeats the size of a path that has shrunk
- [B2621](bugs/B2621-polite-stop-repeats-kept-messages.md): a polite stop of the bridge repeats kept messages
- [B2640](bugs/B2640-register-grows-with-every-start.md): the register grew with every start
- [B2680](bugs/B2680-a-verdict-restarts-a-search.md): a verdict in one group restarted the search in the others
- [B2681](bugs/B2681-quiet-links-wait-for-a-beat.md): a link of moderate traffic waited a whole beat longer for its verdict
- [B2682](bugs/B2682-sends-sealed-for-a-lost-sequencer.md): sends were sealed for a sequencer that was known to be lost
- [B2683](bugs/B2683-a-dead-head-is-awaited-by-another-route.md): the root waited for a longer route to a head that its own site had given up
- [B2684](bugs/B2684-a-cut-site-stops-a-busy-group.md): a site that was cut off stopped a busy group until the verdict
- [B2685](bugs/B2685-a-starved-root-makes-a-crash-late.md): a starved root took two views over one crash, and missed the deadline
- [B2686](bugs/B2686-a-search-gives-up-on-a-starved-member.md): a search gave up on a starved member before its next cycle
- [B2561](bugs/B2561-four-in-a-line-heal-late.md): four devices that heal in a line take more than 10 s
- [B2710](bugs/B2710-vetting-makes-a-narrow-heal-late.md): the longer wait for a stalled peer made a heal through one pair late
- [B2711](bugs/B2711-past-visitor-ends-the-wait.md): one past visitor switches off the wait for a stalled peer
- [B2712](bugs/B2712-restarted-node-forgets-to-wait.md): a restarted node does not wait for a stalled peer
- [B2713](bugs/B2713-a-far-group-holds-up-local-ones.md): a starved node that starts holds up its local groups for a far one
- [B2714](bugs/B2714-subscription-waits-two-minutes.md): a new MQTT subscription waited two minutes after two heals
- [B2715](bugs/B2715-a-watch-awaits-a-later-members-hung-disk.md): a watch waited for the hung disk of a member that came after it
- [B2716](bugs/B2716-a-polite-restart-waits-for-a-peer-that-is-off.md): a polite restart waits 5 s for a peer that is off
- [B2717](bugs/B2717-the-first-to-restart-waits-for-the-rest.md): the first device of a site to restart waits for the rest (narrowed)
- [B2718](bugs/B2718-formula-under-another-separator.md): a record's text could run in a spreadsheet that expects another separator
- [B2719](bugs/B2719-kept-device-loses-a-carried-grant.md): a kept device lost a group that its deputy had granted
- [B2830](bugs/B2830-probes-fill-a-slow-radio.md): probes of a silent peer filled a slow radio
- [B2831](bugs/B2831-late-heal-after-a-power-cut.md): two devices meet late after all sites have lost power (open)
- [B2832](bugs/B2832-overloaded-root-sheds-slowly.md): an overloaded root can keep five children for 10 s (open)
- [B2800](bugs/B2800-a-head-that-pauses-is-put-out.md): a site's head was put out for a pause of 0.6 s
- [B2801](bugs/B2801-a-strangers-offer-hides-the-rest.md): a stranger's offer hid the way to the rest of the view
- [B2802](bugs/B2802-two-calls-from-leavers.md): a member that took two calls from leavers was left out
- [B2803](bugs/B2803-a-burst-as-a-head-goes.md): a burst as a site's head went made its key late
- [B2804](bugs/B2804-a-flood-in-many-groups-stalls-them.md): a flood in many groups ended calm views
- [B2805](bugs/B2805-a-flood-in-many-groups-makes-keys-late.md): a flood in many groups makes keys late
- [B2806](bugs/B2806-idle-groups-skew-the-turns.md): idle groups skewed the turns of busy ones
- [B277-](bugs/B277-false-news-costs-traffic.md): false news of the uplink doubles an idle node's traffic (open)
- [B2770](bugs/B2770-bridges-own-will-beats-a-later-connection.md): a will that the bridge publishes itself beats a later connection
- [B2771](bugs/B2771-phone-keeps-a-marker-that-went-meanwhile.md): a TAK client keeps a marker that went while its server was down
- [B2772](bugs/B2772-second-tak-server-forgets-what-it-held.md): a second TAK server forgets what it held
- [B2773](bugs/B2773-record-lacks-a-conflict.md): a record lacks a put that its node told as a conflict
- [B2774](bugs/B2774-small-faults-of-the-page.md): small faults of the page
- [B2740](bugs/B2740-a-replaced-message-takes-a-gap-with-it.md): a message was skipped with no gap when the one that named it had been replaced
- [B2741](bugs/B2741-an-expired-replacement-forgets-what-it-replaced.md): a replaced message came back once its replacement had expired
- [B2742](bugs/B2742-a-dated-put-loses-to-an-earlier-put.md): a dated put lost to a put that was made before it
- [B2743](bugs/B2743-a-later-reader-is-not-told-of-a-broken-order.md): a later reader got an author's messages reversed, with no gap and no mark
- [B2744](bugs/B2744-a-file-never-crosses-a-full-link.md): under churn, a file never crossed a full uplink
- [B2745](bugs/B2745-a-replaced-message-follows-a-later-one.md): a replaced message was told after a later one, just before its replacement
- [B2746](bugs/B2746-an-emptied-disk-beside-a-silent-witness.md): an emptied disk missed a gap, although a witness of its first join was in reach
- [B2747](bugs/B2747-a-gap-for-messages-that-were-all-replaced.md): a device got `may_have_belonged` for messages that had all been replaced
- [B2775](bugs/B2775-a-record-steers-its-reader.md): an altered record steers its reader
- [B2776](bugs/B2776-far-groups-shut-out-a-local-one.md): busy far groups shut out a local group's large publication
- [B2748](bugs/B2748-a-pause-makes-a-message-overtake-its-own-feed.md): after a short pause, a message that was still on its way got `out_of_reach`
- [B2777](bugs/B2777-will-loses-to-its-clients-own-value.md): a will loses to its client's own value
- [B2778](bugs/B2778-send-overtakes-a-will-on-a-stalled-disk.md): a send overtakes a fired will as the disk stalls
- [B2779](bugs/B2779-a-bridge-at-its-bound.md): a bridge at its bound of retained topics (open)
- [B2807](bugs/B2807-urgent-waits-its-turn.md): an urgent send waits its turn among many flooded groups
- [B2850](bugs/B2850-leave-without-its-second-copy.md): a leave from a named group was undone, although it should have had a second copy
- [B2851](bugs/B2851-session-gives-up-a-message-that-is-fetched-late.md): a stored session lost kept messages that its node fetched after a restart
- [B2852](bugs/B2852-anothers-disk-blinds-assign.md): one field device's damaged store hid every instruction
- [B2853](bugs/B2853-generation-used-twice.md): a restored authority stranded a device in a group that it took away
- [B2854](bugs/B2854-done-of-a-leave-that-was-not-signed.md): `assign` said "done" of a leave that the device could not sign
- [B2855](bugs/B2855-a-brief-contact-spends-the-wait.md): a revoked device's own brief contact spends the wait that should keep it out (open)
- [B2860](bugs/B2860-stray-quote-swallows-rows.md): a stray quotation mark and a later one swallowed a roster's rows
- [B2861](bugs/B2861-total-is-enrolled.md): a row of totals was enrolled as a device
- [B2862](bugs/B2862-name-becomes-a-date.md): a spreadsheet made a date of a device's name
- [B2863](bugs/B2863-export-grows-with-the-keys.md): an export's memory still grew with the record's keys
- [B2880](bugs/B2880-revoked-namesake-delays-a-heal.md): a revoked namesake that falls silent makes a heal late
