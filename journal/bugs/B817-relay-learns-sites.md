# B817: a relay learns sites, and who looks for the same group (open)

**Found by** a model that read the list of limits, and doubted this one.

**How it shows.** Frames that a relay reads name devices' sites. Claims for one group all bear one pseudonym. Promise 10 allows it only who talks to whom.

**Cause.** A relay is a node of the directory, and introduces the devices whose claims match.

**Why it is open.** No fix was built. The directory would have to run between devices, through the relay, and so need a session for each of its edges and a new version of the wire.

**Test.** `RelayPrivacyTest.aRelayLearnsNoSite` and `norWhoLooksForTheSameGroup`, which are expected to fail.
