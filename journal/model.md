# Making the model small enough to check in the tests

**The problem.** We want an exhaustive check with a split and a crash at any step, inside a
test suite that has ten minutes for everything.

**First form.** Each member recorded who had called it, its branches, and whether the install had
been relayed to it, as the code does. One attempt with two messages had 1,082,505 states. Two attempts
with one message did not end in 100 s.

**What shrank it.** The tree's shape matters only while answers are folded. So a parent may now fold
in any answer that nobody has taken, a folded answer is cleared, and an install reaches any listed
member once the root has decided. Each of these allows more than the protocol does, never less. One
attempt fell to 404,273 states.

**Two scopes instead of one.** Two attempts with named sides, and no acknowledgements, still had 17.6
million states (2 GB, 45 s). Exactly a factor of four of that was the variable that says who is cut
off, which adds no behaviour where any frame can be lost. The tests therefore run one attempt with
acknowledgements and named sides (three messages, 1.3 million states), and two attempts without
either (4.4 million, 7 s). Acknowledgements together with two attempts were checked later, by hand: 42.6 million
states, 4.6 GB and three minutes are too much for the tests.

**Outcomes without senders.** An acknowledgement means "delivered", so an outcome can be checked at
the instant that it could be given, for every position at once, with no sender and no history in the
state.

**Dismissals and deferred answers** came later. A call is not marked as made on a doubt: a root may dismiss any
that it has not decided, which again allows more. The two-attempt scope grew to 15.9 million states, and to 11.9 million
(37 s) once the answers to a dismissed call were forgotten. The checks that existed say nothing of sending, which is
what V12 reopens, so it has one of its own, `stoppedSending`. I had expected a sequencer that numbers again after a
dismissal to break a promise. It does not.

Spin found no failure of the rules as stated.

**Two things that the code got wrong and the model could not have.** It let a child report only to a parent in the same view, and it
simply forbade answering an attempt twice, while the code remembered only the last attempt. Early reports are now steps of the model
(1.54 to 1.76 million states), and answering twice is a weakened form. Neither showed a further fault.
