# B817: a relay learned sites

**Found by** a model that read the list of limits, and doubted this one.

**How it showed.** The greeting of every handshake, and every contact in a claim or an introduction, named a site. A relay could also have tried names, as its own label or in a contact, and watched whether a device took that for near.

**Fix.** Sites are struck out of all that passes between a node and a peer without grants, in both directions (D11). Pseudonyms like those of groups would have added 120 bytes to each contact, and a relay needs no site: it only ordered hints by them.

**What stays.** Claims for one group bear one pseudonym, so a relay sees who looks for the same group. Those devices then talk through it, so this follows from who talks to whom, and the test that asked for more is gone.

**Test.** `RelayPrivacyTest.aRelayLearnsNoSiteHoweverNearItIs` and `norByGivingItselfOrAnotherOne`.
