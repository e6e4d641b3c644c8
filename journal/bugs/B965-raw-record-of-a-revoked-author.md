# B965: a revoked author's put came as a raw record

**How it showed.** A put was on its way when its author was revoked. Clients were told a message whose payload was the signed record.

**Cause.** Every record that failed a check was delivered as its bytes.

**Fix.** One that is sound but for the revocation comes as a plain message, with the payload that was put. It is not stored.

**Test.** `StoreFleetTest.aPutWhoseAuthorIsRevokedOnItsWayComesAsItsOwnPayload`.

**Found by.** The checker of clients' records.
