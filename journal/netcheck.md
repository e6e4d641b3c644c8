# netcheck watches for six seconds

Its first version asked the node to probe, and reported the verdict that stood after 4 s. Against a
real node whose input was dropped by nftables, the test of a one-way link got `no_answer`. A node says
`one_way` only for 2 s after it hears the peer, and a peer that hears nothing backs off to one try in 4 s, so
a single sample is a coin toss. An early one can be left over from before the probe.

Then only an answer ended the wait early. Otherwise netcheck ignores the first 2 s, and reports one way if the
node said so at any moment of the next 4.

An answer can be left over too. A node says `up` for 2 s after one, and the same test later got `ok` for a link that had been
cut a second before. So nothing ends the wait in the first 2 s, and a check of a sound link takes that long.

That test then failed a third way, with `no_answer` for a sound peer. The node probed for 4 s and says `up` for 2 s after an answer, and
netcheck waited 6 s for a dead address beside it and believed the last sample. So a sound link that nothing else used had just gone `idle`.
Run by hand among three nodes, 1 of 72 checks of a sound link went that way. All three faults came from judging by one sample of a state that fades. Now netcheck probes for as long as it waits, and keeps the most telling
thing said of each address after the first 2 s.

That mending made a fourth, which showed in the test's next runs on a loaded machine: `no_answer` for a deaf peer. On a link that is no edge of a tree,
the node said `probing` until its *last* knock was a second old, and now it never was. Among three simulated nodes, 10 of 300 checks between the two
that were not the root went that way. Some also began with `up`, because a deaf peer's first packet echoes what it heard before the cut. Now the node
counts from the *first* knock that has not been echoed, and that outweighs a late echo. Then 0 of 2,000 went wrong.
