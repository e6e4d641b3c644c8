# An attacker that does not know the key schedule

**The problem.** An attacker written from the key tree's rules finds only what its author thought of. It would need a
special rule to catch "the new key is a hash of the old", and would go on passing, blind, after any change to the schedule.

**Options**, weighed by reading; only the last was built.

- Record each node's entropy, decode the frames, and reimplement K1 to K5. It is tied to the frames, to the links'
  reassembly and to every label, and has the blindness above.
- Try every secret against everything, recursively. Without a way to tell a useful result, that never ends.
- Tap the cipher suite, below all of the protocol. Let the attacker repeat any operation that a node performed, once it
  has that operation's secret inputs. With sound primitives, a key can only be reached through the inputs that it was made
  from, or the other half of an exchange, so nothing is lost by this.

**What it gave.** All six faults in the key schedule are caught with no rule for any of them. The quadratic trial of every
secret against every public value is kept for one scenario of nine nodes (about 2 s), and opens no further view. The plain
closure is cheap enough for the hunt's scenarios: 40 seeds took 13 s on a busy machine.

Since more secrets never open less, one coalition for each view (everyone whom it does not list) replaces all subsets.

**A wrong guess.** The experiment that flips a bit first took a member's last draw that was in no link's key to be its leaf,
and reported that one member of eight had no effect on the key. It now flips all of the member's secrets that are in no
earlier view, and all eight have an effect, so that draw was not a leaf. The fault of a key without leaves still fails it.

**Why edited sources.** Bytecode rewriting would survive reformatting, but a fault written as a line of Java can be read and
judged. Anchors ignore wrapping, and fail loudly when the code moves.
