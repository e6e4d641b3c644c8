# B2683: the root waited for a longer route to a head that its own site had given up

**Found by** a model, in [a trace of simulated splits](../after-a-fault.md).

**How it showed.** A crashed head's neighbours had their verdicts after 0.59 s, and the next view was prepared after 0.69. The root decided it after 0.89.

**Cause.** The neighbours had moved before their verdicts, so none raised an alarm. The root waited in case the silence was a fade that ends on a longer route, which cannot explain a silence on the local network.

**Fix.** A site's new head raises an alarm when it gives up a better member of its site. A parent whose suspect child is named in an alarm waits for no longer route (L7). It still needs its own evidence of more than a fade, so a false alarm puts nobody out.
The cost is that a head which pauses for 0.6 to 0.85 s is now put out, as any other member of its site would be.

**Undone** for that cost: see [B2800](B2800-a-head-that-pauses-is-put-out.md).
