# B816: a device without a pass showed its groups to a relay (mostly mended)

**Found by** a model that read the list of limits, and doubted this one.

**How it showed.** `status` at the relay listed the grants of a device that version 0.1 enrolled.

**Cause.** The authority's one signature covers the grants too, so a relay cannot check the name without them. The device learned that a peer was a relay only after its own dial.

**Fix.** Such a device uses no relay. Once it has the fleet key it seals its dials under that. Until then it first asks whether the peer has grants, and believes the answer only at a private or local address (S18). `--show-grants` brings the earlier behaviour back.

**What is left.** Two devices that have neither a pass nor the fleet key share no secret, so one must show its credential first. A relay on their own network that claims to have grants sends what the other device would, and one that overhears them needs no claim.

**Test.** `RelayPrivacyTest.byDefaultADeviceWithoutAPassShowsARelayNothingAndStillMeetsItsNeighbour` and `norDoesItTakeTheWordOfAPublicAddress`. `norThatOfAPrivateOne` is expected to fail.
