# B2188: retrying an order that was for nobody ended in success

**Found by** the model tester of the clients.

**How it showed.** A new device's first order was kept for nobody, and `pub` failed. So did its repeats, until the order had expired. The next one exited with 0.

**Cause.** `pub` asked for the message's receipts, and took a refusal for "it was for somebody".

**Fix.** The token's note remembers it, and the node's answer has `for_nobody`. `pub` no longer asks.

**Test.** `TokensTest.aRepeatOfAMessageForNobodySaysSoAfterItHasExpiredToo`.
