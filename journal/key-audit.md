# Seeing faults in the key from outside

**The problem.** Five of the ten planted faults gave clients the very records of a sound run, and a sixth showed only as a count.
They change who could compute a key, and a client saw only its one-way id. So a run on real machines could not have caught them.

| option | why not |
| --- | --- |
| report blinded leaves | catches the reused leaf alone |
| report the folds too | adds the dropped member. Three faults build a perfect tree and then ignore it, and one is in the nonce |
| disclose secrets to the lab, or seed its nodes | a switch in the shipped node that gives keys away |
| derive the key a second time, to compare | the same code twice, and it would not know what the cipher was really given |
| try each public value as the key | recognises one plant and little else |
| prove the derivation in zero knowledge | the only answer to a lying node, and far too dear for each view |
| **report the folds, let secrets inherit a mark, and seal a specimen** | chosen |

The mark is handed down inside `Secret` and read from the cipher, below the code that the faults change. The key schedule says
nothing about itself: if it takes a wrong input, the cipher has the wrong mark or none. The faults' edits are as they were.

**What was seen.** All ten are violations on the simulator, whole and in parts. With real processes, in one namespace and on three
that shared the checking, each of the ten broke a promise and the sound run none. Three scenarios gave the same simulated
reports as before the change, but for the new count.

**How much that proves.** The audit was designed with those ten in view. So seven more faults were written afterwards and run once:

| fault | checker | attacker |
| --- | --- | --- |
| every subtree secret is a constant | caught | caught |
| the cipher is keyed with the key id | caught | caught |
| a leaf is a hash of the attempt's id and one random byte | missed | caught |
| a leaf is a hash of eight bytes that count as public | missed | caught |
| an exchange ignores its Diffie-Hellman result | missed | caught |
| the hash tree ignores its right half | missed | caught |
| the nonce ignores the counter | missed | caught |

Two of seven. The audit checks how the parts are joined, not the parts, and is no substitute for the attacker.
