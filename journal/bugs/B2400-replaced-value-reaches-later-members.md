# B2400: a replaced or cleared value reaches later members

**Found by** a model that reviewed what had been weakened since `07192c7e`, from reading.

**How it showed.** One device put a secret, and another cleared the key. A device that joined afterwards was sent the secret by the exchange, and kept it on its disk. The README gives later members only the latest values.

**Cause.** Since [each writer has a slot](../a-value-for-each-writer.md), a replaced value stays, so that a revocation can undo a thief's put. The exchange gave every record to every member.

**Fix.** Such a value travels [without its payload](../withholding-replaced-values.md) (X16), which is fetched if a revocation uncovers it. Until then the key is told as `unknown`.

**Test.** `WithheldValuesTest`, of whose eight cases five failed before. The other three hold the revocation to what it did.
