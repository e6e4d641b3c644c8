# The link handshake

**Problem.** After a split, thousands of handshakes start at once, in cold JVMs, and a rekey waits for them. They must
also run in the simulator, where a seed has to give the same packets every time.

**The pattern.** IX finishes in one round trip without knowing the responder's key beforehand, and a node is given only
addresses. IK needs that key. XX hides the initiator's name, but repeats a third message until it arrives. We gave up the privacy.

**Why not noise-java.** It was the plan. Version 0.1.1 makes its key objects inside `HandshakeState` from a fixed list,
and draws from a static `SecureRandom`. Its hook for test vectors could fix the ephemeral key, but only reflection could give it
another X25519, and a handshake is mostly X25519 ([native-crypto.md](native-crypto.md)). So the one pattern is written out in `Noise`
and `NoiseState`, and `NoiseTest` completes it against noise-java in both roles. We did not time noise-java.

**What failed.** Cookie replies were first limited by a token bucket. In `FloodTest`, at 50,000 forged initiations a
second, an honest node that dialled every 30 ms did not connect in 18 s: the flood took each token at the instant that it appeared.
Replies are now drawn by lot, which gives every arrival the same chance, and the unchanged test passes its limit of 1 s.

**Cost.** Both ends of a handshake together take 0.43 ms of CPU warm and 0.63 ms over a JVM's first 300 (C1 only). A forged
initiation takes 4 µs, so that flood takes a fifth of a core before the kernel's share. That share is not in these figures.

**Smaller choices.** A session's index is two bytes and guessable: a wrong guess fails the address check or the tag. The
response cache is keyed by the whole initiation, not by its ephemeral key, because a tampered copy that arrived first would
otherwise be the one that every honest repeat was answered for.
