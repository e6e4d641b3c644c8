# B2741: a replaced message came back once its replacement had expired

**Found by** the store's hunt (`--small` 31020150, and 31000293), and traced by a model.

**How it showed.** An author lost its store, or its name went to a new device. It then kept a brief message under a key. After that had expired, the earlier message with that key was told and held as current.

**Cause.** The note of an ended message was judged by weaker rules than a held one. It left out the order of two messages of one run, and that a name's new device replaces all of the last one's.

**Fix.** `Keys.isSurelyLater` and `Keys.succession` now judge the notes too.

**Test.** `EmptiedAuthorTest.alsoIfTheLaterHasExpiredByThen` and `ReissueTest.aLostOnesKeyStaysReplacedOnceItsSuccessorsMessageHasExpired`.
