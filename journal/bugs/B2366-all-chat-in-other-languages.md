# B2366: All Chat Rooms was refused in other languages

**How it showed.** Chat for everybody from a Spanish, French or Ukrainian ATAK was refused as private. Chat that named its person only in its uid was shared.

**Cause.** `chatroom` is a translated title, and [B1922](B1922-chat-addressed-in-another-field.md) had made it an address. The uid was not read. The XML reader also took `x:to` for `to`.

**Fix.** The title counts only where there is no `id`. The room in a `GeoChat` uid counts, and attributes go by their whole names.

**Test.** `CotParserTest`.

**Found by** the model tester of TAK and the archive.
