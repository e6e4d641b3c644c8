# B124: the bridge altered or dropped a payload that began with `[once UUID] `

**How it showed.** Two such publications to a group's own topic each got a PUBACK. A subscriber got only the first, without its beginning.

**Cause.** They travelled bare, so receivers took the beginning for the library's mark of a resend.

**Fix.** A payload that begins with `[once ` travels in an envelope, which `harrow sub` and `chat` then show.

**Test.** `WireTest.aPayloadThatBeginsLikeAResendsMarkArrivesWholeEachTime`. In the first case both now arrive whole.

**Found by.** A tester.
