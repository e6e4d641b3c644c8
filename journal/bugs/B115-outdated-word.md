# B115: two members that both moved never met, if their hub was not granted the group

**How it showed.** B57's case, on routed subnets, with a hub that was granted only another group. After 70 s each member was alone, and dialled the other's old address.

**Cause.** The hub was a bystander, so the other member's word from before the move counted for more than the hub's (B41).

**Fix.** A word no longer counts once the machine has given up the address that it names (D8). It takes up to 3 s to notice that.

**Test.** `BothMovedTest.thoughItIsNotGrantedTheGroup`. On real processes the pair was together within 3 s of the moves.

**Found by** a tester.
