# B506: a replacement reads kept messages from before its enrolment

**How it showed.** Ana had a backlog on a thin link. A new device took the revoked ben's name, and read about 1,200 of her 1,500 earlier messages.

**Cause.** `Readers.include` compared names alone.

**Fix.** A held live copy goes out only to the generations for which it was saved. Any other credential is left to the store's own check (H2).
*Cost:* if a recipient comes back with a new credential just then, those sends end `unknown`, and travel by the exchange.

**Test.** `HeldKeptMessageTest`.

**Found by** the `access` tester, a model.
