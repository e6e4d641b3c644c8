# B851: a root numbered megabytes for a site that hung from its neighbour

**Found by** the trial `hunt-805534`, at draw 9.

**How it showed.** A burst came just after a heal at 600 ms. The far site needed over 10 s for the next flush, was left out of a view, and 187 sends had no outcome in time.

**Cause.** The site had attached to another member of the root's own site. So none of the root's links held the numbering back, and its limit came from the local network: it numbered 1 MB in one view and 2.2 MB in the next.

**Fix.** A root without a far child begins with 64 KiB and doubles that, from a site's coming until some view has carried 256 KiB to all (O8). None of 30 draws now fails.
A root that has one far child, and a second site behind a neighbour, is paced by the first alone.

**Test.** The trial.
