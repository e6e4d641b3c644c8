# B40: a device without the grant ended a view, and a dozen ended a node

**How it showed.** One packet let 22,000 waiting forged revocations go, and the node checked them for so long that its peer gave it
up. Twelve devices that left frames unfinished filled its heap. Sixty short questions drew 10 MB of revocations.

**Cause.** Work on revocations had no budget, and memory was bounded only for each link.

**Fix.** The first forged statement resets the link, and a true one that is out of date is checked only once. Sketches for one peer
are limited to 32, and four a second. A bystander gets one whole list at full speed, and then ten statements a second. What is over the limit
is put off and never dropped, so no honest link is reset for it (R5). All links together hold 16 MiB at most, beyond which the
heaviest is reset (L16). The cost: a bystander that loses its disk for the second time waits for the list, 100 s for 1,000 names.

**Test.** `CostlyFramesTest` and `HoardTest`. On real processes no view ended, and the node ran on.

**Found by.** Review.
