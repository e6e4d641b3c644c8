# B104: the tail of a long chain of links never gets a key

**How it showed.** In a convoy of 21 nodes at 200 ms a hop, each of which hears only its neighbours, the last eight had no key in 75 s, and the rest changed view every 6 s.

**Cause.** A member waited for its children for less the deeper it hung, however deep its subtree was. It answered without them, and the next roll call failed in the same way. And each level waited only 400 ms less than the one above, so at 600 ms a hop an answer that had waited came too late as well.

**Fix.** Reports give the height of the tree, and a roll call's patience, its life and the root's wait for reports follow that. Each level has a longest round trip less than its parent. A newcomer is believed for six levels, so a tall one comes in over several views.
*Cost:* a byte in `Report` and in `Call` (wire version 4). A site's head waits 5.2 s for a silent child, not 5.6. A member that lies about its height can make a roll call wait for it for 53 s.
A roll call still crosses the chain three times, so such a convoy cannot meet the deadlines: 22 hops of 600 ms take 20 s.

**Still open:** a convoy of 21 at 200 ms a hop that draws apart link by link falls into several views, and takes about 20 s to have one again, where the crossings explain 6. In a trace the turned-over tree grew from 12 levels to 18 under the merge's call, whose patience was for 12, so it needed a second.

**Test.** `ConvoyTest`, at 200 and 600 ms a hop. Its case of a convoy that draws apart is expected to fail.

**Found by** a tester.
