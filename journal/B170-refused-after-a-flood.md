# B170: just after a flood, a plain bulk send is refused as overload

**How it showed.** Ten seconds after a flood of normal sends had ended, two `bulk` sends with the default hold were refused as more than the network carries (P21; one run, seed 4548).

**Cause.** Since B67's fix, bulk that was sealed as a flood began waits for its end. By the record's times and by reading, its sender then took that wait of 20 s for the group's pace, and reckoned with it for every send that it held, though it forgets such a sample after 10 s.

**Fix.** A wait is not expected to outlast the sample that it is reckoned from. *Cost:* under an overload with waits of over 10 s, bulk that was refused at once may now be held until its `hold_ms` runs out.

**Still open** after a flood of under 10 s, whose sample is not forgotten first. The sender cannot tell bulk that was starved from bulk that is too much, until it has sent another.

**Test.** `AdmissionTest`, whose second case is expected to fail.

**Found by** the promise check.
