# B301: a group crawls behind NAT

Fixed: couriers queued batches for members behind other NATs ([routes](../routes.md#b300-and-b301)). What follows is as it was found.

`known-failures/nat-crawl` is seed 201 of `harrow lab hunt --roaming`, shrunk. In 10 draws of 60, up to 781 messages are missed.
No view is late. In the two draws that were looked at, the slow sends all became `stable` in the end, one of them after 29 s.

The cause was not looked for. Just before acknowledgements became receipts, none of 16 draws missed a message, but the longest wait was 14 s.
So the crawl is older than receipts, and those draws are too few to say whether they made it worse.
