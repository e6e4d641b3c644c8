# B1632: the repeated questions of R7 cost needless views on thin uplinks

**Open.** The trial `narrow-radio` shows it. These are its needless views under seeds 1 to 8.

| | |
| --- | --- |
| `07192c7e` | 1, 0, 0, 0, 0, 0, 0, 0 |
| `07deb2b6` | 3, 5, 0, 4, 29, 5, 2, 8 |
| `94c7adb8`, with `Vetter.repeat` doing nothing | 0, 1, 0, 2, 0, 0, 0, 0 |
| `94c7adb8`, where a peer that has a session is probed at leisure and not hailed | 0, 3, 0, 0, 1, 1, 0, 0 |
| `94c7adb8`, with repeats only while the budget has room | 8, 3, 5, 5, 3, 3, 1, 3 |
| `94c7adb8`, with a wait of 2 s for a peer that is answering | 12, 7, 2, 0, 10, 3, 5, 4 |

So the harm comes with hailing peers that have a session, and spacing the hails does not remove it. Neither cure above was kept: both ask fewer than six times, so a few lost packets could again let a revoked device in.
A guess, not checked, is that a hail leaves a dial behind, which goes on to a handshake.

The repeats also slow `merge-storm`. In two draws its slowest heal was 9.1 s in the mean, 9.0 with the shorter wait for a peer that is answering, and 6.8 without the repeats.
Both trials are near their limits, so a change that only redraws their luck can fail them.
