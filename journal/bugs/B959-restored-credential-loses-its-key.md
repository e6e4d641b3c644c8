# B959: a restored machine's replacement lost to what it replaced

**How it showed.** A machine was issued again with its key, and then restored with its earlier credential. Its "cancel" was confirmed, and every holder kept "go".

**Cause.** A credential of a later block was taken for another device's, whose messages always win.

**Fix.** Credentials with the same key are one device's, so their messages go by time.

**Test.** `EmptiedAuthorTest.aMachineThatIsRestoredWithItsEarlierCredentialStillReplacesItsMessages`.

**Found by.** A tester of the operator's tools, a model.
