# B2199: a withdrawn person's lines went later, unasked

**Found by** the model tester of the page.

**How it showed.** A line that met a withdrawal was shown as unconfirmed or as waiting, and went by itself under the next invitation.

**Cause.** A refused token was taken for a lost connection.

**Fix.** It marks every line on the phone as not sent, or as unknown if the server may have taken it. Their author then decides.

**Test.** `UnsentLinesIT.aLineThatMeetsAWithdrawalWaitsForItsAuthor`.
