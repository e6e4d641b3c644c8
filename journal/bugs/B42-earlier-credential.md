# B42: an earlier credential kept the real device out, and signed in a group that it was not granted

**How it showed.** A name was issued for `medics`, and then again for `ops`. The earlier key, dialling first, kept the device out of
`ops`. A member that had it could also sign as that device there.

**Cause.** Both credentials had one generation, which is all that a view lists, and a signer's grants were not checked.

**Fix.** Every issue raises the generation, so the later device takes the name's links. A signer must have the grant. With that
alone, an authority restored from an old copy would have missed the later credential when it revoked the name, as a tester showed. So
a revocation voids a whole block of a hundred generations. No format has changed. The cost: a name that is issued again, even with fewer groups,
takes the links of the earlier device wherever the two meet. Two credentials from before this change may still share a
generation, and the earlier can then keep the later out until the name is revoked and issued again.

**Test.** `ReissueTest`, and `EnrolmentTest.itRevokesByNameWhatWasIssuedAgainWithoutARevocation`.

**Found by.** Review.
