# Enrolling from a roster

## The problem

A trial as a new agency found that each set of grants took a command of its own, at 0.6 s, and that nothing wrote a device's settings.
Six hundred teams took six minutes, and individual grants forty. Installing a device took five commands and an editor.

## What remembers the last run

| option | why, or why not |
| --- | --- |
| A copy of the last roster at the authority | It is wrong after a kill, a `ca grant`, a restored backup, or a directory that was edited or taken away. |
| The ledger, `issued` and the directories themselves (chosen) | There is no new file to back up. A second run, a run after a kill and a dry run are one calculation. |

The order of writing is that of `ca issue`: hidden keys, the ledger, the public files, and then each key's name. So the ledger never binds a name to a key that is on no disk.
The credential used to be the first of the public files. It is now the last, so a directory with the right credential has the right pass too.
Warnings come before the writing, since a run after a kill cannot know that a grant was dropped.

A row with fewer groups could be refused, as the earlier credential stays valid. Moving a device between teams is the commonest edit, so it is signed, with a warning.

## Speed

These are single runs of 4,000 rows, on two cores of a machine with a load of about 87 on 32 cores. `ca issue` had taken 44 s for 4,000 identical grants, on another busy day.

| grants of each device | wall | processor | on disk |
| --- | --- | --- | --- |
| one group of all, one of 600 teams, one of 20 regions | 9 s | 12 s | 95 MB |
| a team, `dm.NAME.*` and `dm.*.NAME` | 20 s | 23 s | 95 MB |
| a team, and three of 40 groups at random | 22 s | 34 s | 637 MB |
| the first again, with nothing to do | 3 s | 4 s | |

Three things were designed in, and were not measured apart:

- A device takes about a dozen syncs. Thirty-two threads write, so that the file system commits them together.
- Choosing `peers` compared every pair of devices by a table over each pair of globs. It now compares each pair of distinct globs once, and two that both have a star only by their ends.
- Devices whose `peers` come out the same share one file. The third roster is the bad case, with 3,999 different ones.

A later run gives new `peers` only to the devices that it issues. Otherwise one new row would change every directory, and nodes fetch what they lack anyway.

## The file

Jackson reads the CSV, since the node has its TOML module already. The separator is the one under which some row has both `name` and `groups`, so nothing is guessed from counts.
A row of several cells above the header is refused, since sorting a sheet with its header puts devices there. A cell beyond the header is refused, since it is nearly always a list with commas.

Of 50 variants of a sample, as other programs save it, 32 were read and none wrongly. The other 18 were refused: 14 had characters that a name or a site cannot have, one a code fence, and three no names or no header.

## Installing

Replacing `/etc/harrow/harrow.toml` would silently drop `signed_groups`, and the package's paths with it. So settings are laid over the file.
Editing it line by line would keep its comments, but needs a second TOML parser. The earlier file is kept instead.
