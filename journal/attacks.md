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
remedy is to revoke it; `harrow status` shows whom a rekey is waiting for.

**Wrong turns.** The first test of switching signatures off failed before the fix and after it: it tampered at the root, and the
victim's parent was another member. It now tampers at all of them, and was run against the old code again.

**The soak** has to know the secrets that it looks for. Reading keys out of earlier heap dumps would have caught only a sample of
views and no leaf at all, so a Java agent writes down each secret of the key tree as it is made.
