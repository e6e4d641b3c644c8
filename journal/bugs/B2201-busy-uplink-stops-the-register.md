# B2201: a busy uplink keeps registrations from crossing

**Found by** a model's reading of the design, and then by the test below.

**How it showed.** A newcomer behind a full uplink of 256 kbit/s had not learned of any of 23 missing devices after a minute.

**Cause.** `Pacer.allows` needed spare room in the budget, as the store's exchange did (B2200).

**Fix.** It asks the same gate (L21).

**Test.** `BusyUplinkRegisterTest`.
