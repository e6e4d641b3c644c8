# B2831: two devices meet late after all sites have lost power

**Found by** a model that played the tests of [B2286](B2286-first-view-without-a-search.md) under a hundred draws.

**Symptom.** Two of nine devices restart, were never neighbours, and can reach each other only two minutes later. In 26 of 100 draws they have no key within 10 s. Of 30 draws that were timed, two took 2 s, twenty about 5.8 s and eight 10.3 s. With forty sites, and no wait for the routers, 2 of 100 take over 20 s.

**It is open, and the cause is not traced.** The steps are about one round of `FormerMembers`, so the late pairs seem to need a second round.

**Test.** `PowerCutTest`, whose rates are in `open-bugs.txt`.
