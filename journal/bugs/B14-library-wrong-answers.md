# B14: the library gave wrong answers, and stranded futures

**How it showed.** Five ways. An outcome that followed `left` was `Stable` with nobody reached. An `Error` in the listener left
every future open for good. A `leave` from the listener, when the node was lost, was undone. A `leave` that crossed with `slow`
failed the next `join`. Text that was cut inside an emoji was `Stable`, and arrived with a `?`.

**Cause.** The views went with the membership. The reading thread caught only `RuntimeException`. The groups to rejoin were noted
after the listener had been told. The late answer to the leave was taken for the join's. A request was encoded through a `String`,
which replaces half a surrogate pair.

**Fix.** A send keeps its membership's views, and is `Unknown` if its view was never seen. The listener's `Error` is reported, and
a session ends in a `finally`, also on a line that it cannot read. The set of [B15](B15-no-rejoin-after-restart.md) cures the
third. "Has not joined" answers only a leave, and is ignored. Requests are written as bytes, so the node sees the half and refuses
it. A sibling: a hold too long for a `long` of milliseconds threw from `send`, and lost a place in the window. None of it costs
anything.

**Test.** Eight cases in `ClientTest`, from `anOutcomeAfterLeftStillNamesWhoWasReached` on. The five first cases now pass against
real nodes.

**Found by.** Review.
