# B2335: a deputy's end took 25 s to shut a device out of a thin site (mended in part)

**Found by** the model tester of the operator's tools.

**How it showed.** With 256 names and 64 kbit/s, the revoked device read on for 19 s, and sends waited 25 s.

**Cause.** Long news was announced by a digest, and each device of the site then fetched the whole list on each of its far links. Nothing was learned until a whole copy had come. `announce` also had the node send a digest on every link for each of the 256 files.

**Fix.** What names a member of a view goes ahead as news. The rest goes first to one peer at each far site (`FarTurns`), and a question that another has answered meanwhile is dropped. A digest is sent once. The same run then had the device out at once, and the key after 8 s.

**Still open.** The key is promised in 5 s. Each sender still sends the site a copy, and R1 holds the roll call until one has come. In the simulator 3 of 60 draws took over 10 s.

**Cost.** A device that shares a site's label, but no link with the peer that goes first, gets a long list a second after it, or after 45 ms a statement if that one stalls. 

**Test.** `LongNewsTest`, which also fails without the turns alone. Its test of the key is expected to fail.
