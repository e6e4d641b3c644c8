# B2604: a hung disk and a change of view stopped a bridge's plain publications

**Found by** a model tester of the bridge's fixes.

**How it showed.** One retained publication waited at a hung disk, and a member left. No plain publication of any client then went out until the disk was back.

**Cause.** The put had to go again in the new view, but only once the node had answered it. The node gives it up only when a plain send is behind it, and the lane sent nothing past it. B2521's way round applied only while nothing had to go again.

**Fix.** `Lane.passHungDisk` treats those that must go again like those that wait: it fails the ones that need the disk, up to the first plain one, and sends that.

**Test.** `WindowTest.soDoesOneBehindAPutWhoseViewHasEnded`.
