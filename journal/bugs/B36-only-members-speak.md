# B36: a joiner could falsify the view that it was never in

**How it showed.** A granted device that joined, and never had the old view's key, made `stable` false, had two honest members deliver in opposite orders, and confirmed a leave while a member still sealed under the leaver's key.

**Cause.** All that is said about an old view passes through members of the new one: the tails of the flush, the floor and the movers, and the news that everybody has installed. None of it was authenticated.

**Fix.** Each view has a witness key (K9). Tails bear a tag for each entry and its position (V16). Where the new view lists outsiders, outcomes and leaves rest on tagged proofs, which ride in answers, installs and reports (V17).
The terms may name a member under one old view only, which makes `moved_with` true without a proof. A joiner can still stall a view change, or withhold proofs, which turns `stable` into a true `partial`.
Testers found two faults in the first form of this: B103, and that a sequencer which had come to hang from a newcomer sent no `Proved`. Whoever covers the whole view now does.

*Cost.* The wire version is now 3, and does not talk to 2. An answer grows by about 30 bytes, as does an install that brings outsiders in, and a report by one. A fetched entry grows by 16 bytes and costs an HMAC at each end.
A merge that finds messages under way adds a proof to the first reports, and one small frame, `Proved`, down each edge. No round trip is added. A member keeps the witness of its last view, which opens nothing.

**Test.** `FalseTailTest` and `FalseWitnessTest`; the latter also shows that an honest merge loses no `stable`. On real processes the attack now gives `partial`, and names the member that was cut off.

**Found by** review.
