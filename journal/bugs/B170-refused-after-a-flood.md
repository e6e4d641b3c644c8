# B170: just after a flood, a plain bulk send is refused as overload

**How it showed.** Ten seconds after a flood of normal sends had ended, two `bulk` sends with the default hold were refused as more than the network carries (P21; one run, seed 4548).

**Cause.** Since B67's fix, bulk that was sealed as a flood began waits for its end. By the record's times and by reading, its sender then took that wait of 20 s for the group's pace, and reckoned with it for every send that it held, though it forgets such a sample after 10 s.

**Fix.** No wait is expected to outlast the sample that it is reckoned from, which lives 10 s. A first fix did this only for samples of over 10 s. So a send with the default hold is never refused on a forecast.
*Cost:* under overload, sends with a hold of over 10 s that were refused at once are now held until it runs out. Bulk with a short hold can still be refused while its sender rests, for up to 10 s after a flood (O8).

**Test.** `AdmissionTest`. The promise check was not run again for it.

**Found by** the promise check.
