# B699: every tab uploaded the same photo

**How it showed.** With six tabs on 400 kbit/s, an urgent line waited 30 s for a connection.

**Cause.** Tabs share the outbox, and uploads took none of B642's slots.

**Fix.** There is one slot for photos. Only the tab in use may go without it, since its holder may be frozen.
*Cost:* two files load at once, where three did.

**Test.** `TypingIT.aTabInTheBackgroundDoesNotUploadAPhotoThatAnotherIsUploading`.

**Found by** a tester of the fixes, a model.
