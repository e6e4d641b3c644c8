# B2640: the register grew with every start

**Found by** a model, in a profile of a site that restarts.

**How it showed.** A node in 17 groups added 138 kB to its `register` at each start. After 20 starts the file had 3.4 MB, and a start took 190 ms of processor time in place of 69.
At 64 MiB the file would have been set aside, with the device's last request in it.

**Cause.** A start rewrote every line that it had read, and allowed the file twice that size. It then appended all its times of joins again. Only a single run that doubled the file ever dropped a line.

**Fix.** The limit comes from the records that are current. A time of this boot is not appended again, and a sound file is copied without being encoded again. The same 20 starts end with 0.5 MB and 52 ms.
A file that has grown already shrinks at the next start.

**Test.** `RecordLogTest.norDoTheyOverManyShortRuns`.
