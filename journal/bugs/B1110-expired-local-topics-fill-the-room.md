# B1110: expired local topics filled their room for good

**Found by** a model, by reading.

**How it showed.** Once 16 MiB of retained messages on local topics had expired, every new topic was still refused.

**Cause.** Only a later publication to the same topic freed one.

**Fix.** A full table drops what has expired before it refuses.

**Test.** `LocalTopicsTest`.
