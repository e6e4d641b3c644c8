# Attacking the engine from inside its links

**The problem.** Tests of the handshake stop at the link. The attacker of the threat model is enrolled, so it finishes the
handshake, and what matters is what it can say next.

**How.** A second implementation of the protocol for the attacker would have to follow every change to the first. Instead the tests
put an *implant* into a real engine, by reflection: it changes frames as they arrive, sends its own over the real links, and takes the
view's key. The shipped node has no hook for it. The same implant serves the member fuzzer, which bends real frames by their record
types, because random bytes never guess a view's id.

An attack that fails may simply be malformed. So forged calls, leaves and acknowledgements are also sent by a member, and must then work.

**What was found.** Each was suspected on reading the code and then shown by a test that failed. No fuzzer found any of them.

| flaw | fix |
| --- | --- |
| A parent could rewrite a child's entry in the list, and so switch signatures off for the very member that had asked for them. | A member must be listed exactly as it answered. |
| A device stated its own generation, and a revocation was matched against that. | Parent and child check it against the link's credential. |
| A stolen device that copied its replacement's boot number kept its session after its revocation. | Another credential is another peer. |
| Any enrolled device could have a node dial invented names without limit: 40,000 referrals kept it busy for 14 s. | At most 1,024 unproved links come from hearsay. |
| A link's queue was bounded in bytes of frames. With 9-byte answers that nobody took, the 112 MB heap ran out first. | Each frame counts 64 bytes more. |
| Each view's log was bounded, but one member could fill the logs of many groups. Lowering the bound from 32 to 8 MB only took more groups. | One ration for all groups (O9). |

A smaller bound for each view, divided by the number of groups, was not built: the sequencer does not know how many groups a follower
is in, so an honest follower would drop messages while the node had room. The ration acts only once it is spent, and then ends the view,
whose flush makes up for what was dropped.

**Not fixed.** A granted device can call the roll, or never answer one, without joining. Refusing that would refuse every joiner. The
remedy is to revoke it, and [a node now names it](unlisted-devices.md).

**Wrong turns.** The first test of switching signatures off failed before the fix and after it: it tampered at the root, and the
victim's parent was another member. It now tampers at all of them, and was run against the old code again.

**The soak** has to know the secrets that it looks for. Reading keys out of earlier heap dumps would have caught only a sample of
views and no leaf at all, so a Java agent writes down each secret of the key tree as it is made.

## A second reading

After couriers, head starts and detours had been added, the code was read again. Three more flaws, each first shown by a failing test:

| flaw | fix |
| --- | --- |
| In a signed group any credential of the sender's name would do, so a member that held a revoked device's key could sign for its replacement. | The generation must be the listed one (R3). |
| A view listed names. Where nobody had heard of the revocation, a stolen device was heard as its replacement: its junk took a real message's place, and it could confirm a leave. | The same, on links. |
| A child that had answered nothing counted as having answered attempt 0. A root that chose that number had a parent serve unlisted children, and crash on dealing them to couriers. | Only a child that was folded in is served. |

**Deleting checks.** Each of 74 checks in the roll call, the key tree, sessions, revocation and the hearing of frames was disabled in turn,
and the attack tests were run, with the unit tests of that package. **38 went unnoticed**, among them most of V6, all of V12's, and the
check of a peer's grant. The tests of the key agreement altered real installs, which the commitment refused before any check of the terms
was needed; `FalseTermsTest` makes sound installs instead. Why replayed frames from an ungranted device did no harm without the grant's
check was not looked into; it now also tries a flawless join.

Two went unnoticed for longer: "an install before our answer" and "no steps". Behind both stands the commitment, which the sender could match
only with something that the victim never sent. `LeakedFoldTest` takes that from the victim's memory. With either check deleted,
the victim installs, and the test for that check fails.

**The fuzzers had been blunt in three ways.** The script counted corpus lines in a subshell, so each run began from the last line alone.
The member fuzzer's links were all near, so no parent ever dealt to couriers. And libFuzzer lengthens inputs slowly, so at 25 inputs a
second its histories stayed under 50 bytes. Jazzer overrides `-len_control=0`, so the corpus now has three long ones.
