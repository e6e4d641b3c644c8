# B639: the page said "Never confirmed by bob" of a line that bob had confirmed

- **Found by** the `clients` tester, a model.
- **How it showed.** The only phone slept from before bob returned until the line had expired.
- **Cause.** The server asked for receipts only while a page was open, and made its last answer final, however old.
- **Fix.** It always asks, and first about lines that are about to expire. Only an answer from a line's last 1.5 s names who never confirmed it, and only the node's own word ends a line. The node now polls for owed lines' receipts while no page is open.
- **Test.** `WordsIT.receiptsAreGatheredWhileNoPageIsOpen`, `anOldTallyDoesNotSayWhoNeverConfirmed`.
