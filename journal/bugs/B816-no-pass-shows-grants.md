# B816: a device without a pass showed its groups to a relay (mostly mended)

**Found by** a model that read the list of limits, and doubted this one.

**How it showed.** `status` at the relay listed the grants of a device that version 0.1 enrolled.

**Cause.** The authority's one signature covers the grants too, so a relay cannot check the name without them. The device learned that a peer was a relay only after its own dial.

**Fix.** Such a device uses no relay. Once it has the fleet key it seals its dials under that. Until then it first asks whether the peer has grants, and believes the answer only at a private or local address (S18). `--show-grants` brings the earlier behaviour back.

**What is left.** Two devices that have neither a pass nor the fleet key share no secret, so one must show its credential first. A relay on their own network that claims to have grants sends what the other device would, and one that overhears them needs no claim.

**Test.** `RelayPrivacyTest.byDefaultADeviceWithoutAPassShowsARelayNothingAndStillMeetsItsNeighbour` and `norDoesItTakeTheWordOfAPublicAddress`. `butItTakesThatOfAPrivateOne` shows the limit.

**A second reading** tried these, and built none.

| design | why not |
| --- | --- |
| An exchange of ephemeral keys before the credential | It stops a relay that only listens. But whoever can overhear the dial can answer it too. |
| A password exchange on a group's name | A relay that guesses one name, such as `ops`, is shown all the others. A grant with a wildcard has no name to use. |
| An envelope that only the holder of the authority's signature opens | The sender must know the signed bytes, and those hold the grants. |
| Such devices meet only with `--show-grants` | A fleet that version 0.1 enrolled would fall apart at the upgrade. |
| A zero-knowledge proof of holding a signed credential with some grant | This does tell the cases apart. It needs a general proof system over Ed25519 and SHA-512, which none of Harrow's libraries has. |
