# B2212: under churn no echo gets around a full disk

**Found by** the store's hunt with `--busy`, in seed 1471.

**How it showed.** With a full disk at the root and a device that kept joining and leaving, followers stalled and watches never caught up.

**Cause.** A detour ended with its view. Each new one began its comparison, and its 10 s wait for a partial echo, afresh.

**Fix.** A detour lasts while both ends are members and one wants it. A tunnel still ends with its view.

**Test.** `DetourTest`.
