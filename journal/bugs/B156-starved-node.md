# B156: a starved node refuses late, and goes at a slow reader's pace

**How it showed.** It was written into `client-api.md` as a rule, after the collapse at ten times the load. That weakened two promises: a send is held for no longer than its `hold_ms`, and a full buffer holds its group up for at most 2 s.

**Cause.** O12. A node that is short of processor time leaves a client's requests unread for a while after each refusal, and `hold_ms` counts from the reading. It also does not put out a client that is behind but reads on, so deliveries wait for that client.

**Fix.** O12 is what ended [the collapse](../overload.md), so both its parts stay, each with a bound. A client is left unread for at most 800 ms, and then all that has waited in its socket is read at once.
And the node counts the cycles in which deliveries waited for a reader that took nothing. At 1.5 s it stops waiting, and puts the client out as soon as its buffer is full.

It costs throughput under overload. `overload.toml` was cut down to 12 nodes on one core, with 15 s of burst in 70, and run once with each build on a busy machine. Neither had drained by the end, and neither put anybody out or changed a view.

| | stable, of 635,105 | sent again |
| --- | --- | --- |
| before | 620,829 | 170,065 |
| after | 593,309 | 258,657 |

The full scenario, and the runs with 300 nodes, were not repeated. There a starved reader may again be put out. An answer can still come up to 800 ms after a shorter `hold_ms`, as after any pause of the node.

**Test.** `StarvedNodeTest.aStarvedOneOwesItsRefusalsAllTheSame`, which was expected to fail, and `butNotForLongIfItIsTheSlowerOfTheTwo`.

**Found by** review.
