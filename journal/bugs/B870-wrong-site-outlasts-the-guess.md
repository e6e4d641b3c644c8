# B870: camps that had taken themselves for one site stayed collapsed

**Found by** a tester, a model, in the fix of [B540](B540-slow-wifi.md).

**How it showed.** Four camps shared a bridged subnet, and their uplinks fell from 20 Mbit/s to 128 kbit/s. They soon found their true sites, but 1,113 of 1,260 sends still waited over 15 s.

**Cause.** The tree took its shape from the sites that the view listed, and nothing called another view. Lone radios had it worse: a peer with both of D12's signs was never doubted again.

**Fix.** `overlay.Neighbourhood` corrects the ideal parent both ways between views (D5). A member whose site has divided hangs from a better neighbour, or else where a head would. A full link with both signs is tested again, and given up if it fails three times.
The same nodes now confirm all 1,260, with a median of 0.2 s and at most 10 to 13 s in four runs. In a fifth, on a loaded machine, four sends took 15 to 16 s. Calling a view was the other way, but that ends open sends, and no fault has happened.
*Cost:* a node on a saturated local network repeats its 70 kB of trains, in the end once a minute.

**Test.** `SlowWifiTest.radiosThatWereOnceWideCarryWhatThinOnesDo`: with a subnet, 1,089 of 1,800 sends were still open without the fix.
