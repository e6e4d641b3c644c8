# B2217: a disk that hangs at a node's join leaves its watch without a word

**Found by** the store's hunt with `--busy`, in seed 22010106. It came with B2204's fix.

**How it showed.** A watch had neither `caught_up` nor `watch_failed`.

**Cause.** Its barrier had passed, and the member hung before it had answered the second echo. Only the barrier reported a hung disk.

**Fix.** The first view's wait reports one again, and the second echo adds up over views like the first.

**Test.** `BarrierTest.aDiskThatHangsBetweenTheTwoEchoesDoesNotLeaveAReaderWithoutAWord`.
