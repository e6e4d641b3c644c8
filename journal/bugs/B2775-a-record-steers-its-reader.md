# B2775: an altered record steers its reader

**Found by** `ArchiveFuzzer`, in its second minute of composing lines. Ten minutes of mutated bytes had found nothing, since few of those are still JSON.

**How it showed.** A line with a field `time` or `sent` replaced the export's own, which a sheet takes without an apostrophe, so it could be a formula. A file's line whose id had a NUL ended the export with a stack trace. One whose id was a path had the export name that path as the copy, and would have had a recorder write outside its directory. A later run found that a `sent` beyond the year 9999 begins with `+`, which any author can cause.

**Cause.** The reader trusted any object with `event` and `at_ms`. A recorder writes no such line, but records are carried from other sites.

**Fix.** The export drops the fields that it makes itself. A line with a file is damaged unless its id is that of a kept message. A time with a sign gets an apostrophe.

**Test.** The inputs marked B2775 in `security/corpus/ArchiveFuzzer`.
