# B2740: a message was skipped with no gap when the one that named it had been replaced

**Found by** the store's hunt (22002202), and traced by a model. The seed had come to pass, but its seven steps that matter still failed in 31 draws of 31.

**How it showed.** A device missed an order. The author then sent a position twice, and went out of reach. A third device passed on the second position, which was told with no gap. The order came later, with no mark.

**Cause.** Only the first message after a change of feed named its predecessor, and that one was replaced. The third device knew that the order existed, but a member that had nothing to give said nothing of how far a feed went.

**Fix.** Every keyed message names the latest other feed in which it leaves a message. How far a feed goes is part of its fingerprint and of an ask, so members pass on what they have only heard of.

**Cost.** About ten bytes in a keyed message whose author has other messages, and one to three for each feed in an ask.

**What is left.** Across three feeds the named message may itself be replaced later. If no member in reach has then heard of the first feed's end, the gap comes before that replacement, and not before the earlier message that skips it.

**Test.** `ReplacedLinkTest`, and that seed in `HuntTest`. The other seed that had come to pass, 22002656, was [B2256](B2256-no-gap-from-an-author-that-has-left.md): it fails just before that fix, and passes 41 draws with it.
