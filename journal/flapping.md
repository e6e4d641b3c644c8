# A root that keeps coming back

**The problem.** Rank knew nothing of a member's past. A root whose link flapped took its place back at every heal. So each cut and each heal changed the sequencer, and the others' open sends ended `unknown` (V22).

**The design** is T16. A member judges itself, by the views that it has installed, and stands aside as a starved one does. Nothing is sent, and nobody can accuse another.
In `FlapsTest` the third and later cuts cost the others two views each and no outcome. The first two cost what they did, and the second heal one view more.

| not chosen | why not |
| --- | --- |
| standing aside after one cut | Every large split would end in a second view, for sides that will not fail again. |
| lowering the rank while still cut off, to save that view | The tree would go by another rank than the view lists, and the merge's rules compare the two. |
| nominating a child, as a thin root does | It works once only, and could hand the root to a thin uplink for good. |
| aliases for sites that only hung from the others | They have no work to give up. |
| a starved root that calls a view just to stand aside ([B545](bugs/B545-starved-root.md)) | It costs two views of the same members, which the promises count as needless. The bug stays open. |

## A root that has restarted

[`restarted-roots.patch`](../dev/alternatives/restarted-roots.patch) makes a restarted member provisional, so that it joins by a merge that stops nobody (V23). These are single simulated runs.

| | without | with |
| --- | --- | --- |
| `cascade`: wait p99, p99.9 and longest, ms | 1,018; 1,754; 1,927 | 938; 1,120; 1,210 |
| `root-restarts`, three seeds: wait p99, s | 3.6; 4.0; 3.8 | 3.9; 3.9; 3.8 |
| its slowest heal, s | 4.6; 3.4; 3.4 | 3.2; 3.5; 3.1 |
| `regressions/hunt-1058164`: draws with a late key, of 60 | 1 | 10 |

It was left out for the last row. There a cut follows a round trip of 2 s, and takes 4.3 s to notice and mend as it is. With the patch that is 4.5 s; why was not traced.
