# A move as a fade ends

*Superseded by [the second timing layer](timing-layer.md): the early roll call that this mended is deleted. The rule numbers below are those of ebea54a and before.*

**The problem.** In [the outside check](promise-runs.md#runs), one of 130 cuts of 500 ms brought a new view of the same sixteen members. No link had been given up.
One member had ended its view, 150 ms after the cut was over.

**How it was found.** I looked for violations in 8,000 simulated fades and saw none. That proved nothing: the lab counts such a view as *needless*, apart from the violations.
Counting views, and with some jitter or a fade 20 ms longer, one run in twenty had one, before [the change for bridges](bridges.md) as after.

**The cause,** in two of the three runs that I traced. When a fade ends, everything that was held up arrives at once. A member takes a call that was made on a doubt. In the same tick it hears from a backup, moves there,
finds a loop and moves back. The edge that the call came by is a new one, so it abandons the attempt, and that ended the view (V12). The dismissal came 300 ms later.

**Options.**

- *Carry on at once.* Unsafe once it has answered, since a view may yet list it. The model has this as a weakened form.
- *Stay in the attempt.* A member does not mend its place in the tree during a roll call, so this would slow real splits. Not built.
- **Leave the attempt, erase its secrets, and hold sends for a round trip and 250 ms more.** A dismissal from the same caller lets the view go on; anything else ends it, as before.
  The model already lets a dismissal arrive however late.

| runs of 22 fades that had a needless view, at 300 ms | before | after |
| --- | --- | --- |
| fades of 510 to 550 ms, 500 runs | 27 | 7 |
| fades of 500 ms, with jitter, 200 runs | 6 | 1 |

The second row's *before* also lacks the change for bridges. `regressions/fade-and-move.toml` is one of its six, and was not traced. **The rest were not explained,** and the real run had no trace, so that this was its cause is an inference.
