# B228: a stranger's junk draws replies that fill a thin uplink

Ended for strangers by [tagged dials](../hidden-groups.md#floods). What a revoked device can still do is B117. The rest of this page is older.

**How it showed.** A site had 2 Mbit/s down and 64 kbit/s up. One stranger sent a node 400 bare headers a second, a tenth of the way in. The cookies came to 186 kbit/s, and of a neighbour's 40 sends 16 had no outcome.

**Cause.** A node gives 10,000 cookies a second, and repeats a response as often as it is asked, whatever its uplink carries.

**Fix.** Once the uplink has shown a limit, and for as long as the flood lasts, the replies that the budget does not pay for are rationed (`link.Replies`, S10). One machine gets an eighth of the known rate, and all cookies and refusals together a quarter.
*Cost:* under such a flood a dial that needs a cookie gets it later, and so does any reply to a dialler at the stranger's IP address.

**Still open.** Nothing is rationed before the limit shows, so the start of a heavy flood can end a view. With no far link left the limit shows late: replays at fifteen times the uplink's rate kept a site out for 35 s.
To ration from the start would let a stranger keep its NAT's devices from a node on any link, which is [B117](B117-strangers-use-up-handshakes.md) again.
And a recorded dial that is replayed from many machines still fills the uplink. One share for all responses would be used up by the same replays, and shut every dialler out.

**Test.** `RepliesTest`, two of whose cases are expected to fail. In the tester's case all 40 sends were now `stable`, the slowest after 3 s. At 1,000 a second the site was out from the 2nd second to the 7th, and 38 were `stable`, where one had been.

**Found by** a tester.
