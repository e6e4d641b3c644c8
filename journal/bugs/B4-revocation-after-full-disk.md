# B4: a revocation that met a full disk was never saved

**How it showed.** Ben's disk was full when a revocation came. Room was made, ben restarted out of ana's reach, and the stolen device got
into his view.

**Cause.** `StateDirectory` dropped what it had failed to write, and the engine offers it again only when something has changed.

**Fix.** What was refused is kept, and tried every second, at each `revoke`, and when the node stops. The directory is made then too, if
there was no room for it at the start. It costs one failed write a second while the disk is full.

**Test.** Three tests in `StateDirectoryTest`. In the first case `ca announce` now exits 0 once there is room, and after his restart ben
keeps the device out.

**Found by.** Review.
