# B429: ten faults that the store's fixes brought

**How it showed.**

| after | what happened | now |
| --- | --- | --- |
| B411 | A restored disk signed an old keyed message again, since its wall clock had been fast. | Only a message of the present run is signed again. |
| B412 | An old tombstone buried an emptied disk's new message. | A fetched tombstone also has it signed again. It then comes after its author's later ones (B434). |
| B416 | A value that was signed again beat a later honest one. | It carries its first time, and must have been put after the revocation was known. |
| B410 | A slow clock that was set right at a reboot put its node an hour ahead. | Undone: a wall clock that has caught up is taken as it is. That leaves B430. |
| B400 | After the upgrade, 4,200 expired messages came again. | A recounted feed skips what has expired by the group's clock. |
| B409 | Messages waited for an author whose disk was damaged, full or restored. | A listing leaves out what cannot come, and an author that cannot read says so. |
| B428 | Outside the view, messages behind a hole never expired. | There the wait ends a second before the first expiry. |
| B407 | A bridge gave no retained message while another member's disk hung. | Watchers get `watch_failed`. |

**Cause.** Most took a guess for a fact: the wall clock, or that whatever an author holds can be given.

**Fix.** See the table. An older build still counts a visitor (B418) as owed.

**Test.** `KeyedTest`, `RevokedAuthorTest`, `StampsTest`, `ManyHolesTest`, `AuthorOrderTest` and `StoreFleetTest`.

**Found by.** A tester of those fixes, a model.
