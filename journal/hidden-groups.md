# Keeping groups from relays, and strangers from replies

**The problem.** Promise 10 says that a relay learns only who talks to whom, when and how much. It also read grants in its own handshakes and in every dial that it passed on, and group names in the directory's claims. Any eavesdropper read the dials too.

## What was chosen

The options were weighed by reasoning, and only the last was built. The rules are S18 and D11.

| option | why not |
| --- | --- |
| Hash the names, under the authority's public key | A relay holds that key, and "medics" is easy to guess. |
| Withhold the authority's key from relays | Old credentials would be hidden too. But a relay could check neither them nor revocations, so a revoked device could take any name there. |
| Noise XX, or IK after fetching the peer's key | Every first dial gains a message or a round trip, and a device would still have to show a relay something. |
| Send claims past the relay, end to end | Some device would become the hub of 2,000 sessions, perhaps on a satellite. |
| Encrypt the grants within the credential | Old devices could not read new credentials until they had a key, and the safety core would have to know that. |
| **A pass: a second credential without grants, and a fleet key** | Chosen. It touches only `session` and `directory`. |

A dial is still 301 bytes, since the seal's tag took the place of padding. It gains one AES-GCM pass and two hashes at each end. The first dial of a relay takes one more round trip.

The fleet key is the authority's signature of a fixed text. So old authorities have one, and an old device can check one that a peer hands it. Without that handing on, old and new devices would claim one group under two names, and never meet through a relay.

**Three leaks that were not in the first plan.** A relay could name itself in a referral, and be greeted in the group's name. It could claim "medics" in plain text, and see whether a referral came. And a deputy's warrant, which lists groups, was part of each of its revocations.

## Floods

B228 and B252 came from rationing replies among diallers that could not be told apart. Cookies were countersigned, but only after a reply had been spent. Moving that tag to the first packet, and over the stamp so that each repeat has its own, leaves a stranger junk and replays.
Both now draw a trickle. In `RepliesTest`, amid floods from 1,000 addresses, 40 of 40 honest requests are answered, where 7 were, and the start of a flood ends no view.
The rationing stays, for whoever holds a revoked device's files.
