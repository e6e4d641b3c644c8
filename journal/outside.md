# The outside check

**Order of lines, not clocks.** A request is recorded before it is written and an event after it is read, so a line's place proves
that one came before the other. The safety rules rest on that, and held their verdicts while the recorder lagged by up to 3.3 s.
`hold_ms` has to use the clock, and failed when the recorder was starved. Its allowance was left as it was.

**Loopback hid the one defect found.** Four runs without delay met every deadline, with splits of at most 3.6 s. With a delay line
between sites, three of six runs missed the 5 s. So the default has an 80 ms round trip, and `--rtt` goes to the promised limit.

**Wrong guesses.** The `revoke` request takes the second word of the file, not the file in base64; the first run revoked nobody, and
the checker said so. The first stalls never filled a buffer, because the flood fell mostly to the stalled sender itself.

**A quiet machine did not cure the last miss.** Seed 7 went from 11 late splits to 2 and then 1, the last with the machine nearly idle.
After the fix for one-way cuts it still had 1, of 5.64 s. At `b7292d7` that group was in time, and the same cut made another late, at 6.25 s.
`hoard` is outside the deck of episodes, because adding to the deck would change what every seed plays.
