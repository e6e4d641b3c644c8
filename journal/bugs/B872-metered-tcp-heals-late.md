# B872: metered devices without UDP healed up to a minute late

**Found by** a tester, a model, beside the fix of B543.

**How it showed.** Two metered devices started in a split that left each with one of their two relays. They had one view 47 s after the heal.

**Cause.** To save money, a metered node dialled a relay that it had never met only once a minute over TCP.

**Fix.** It dials every 4 s like any other (W8), as it already did over UDP. They heal in 1.4 s.
*Cost:* where UDP is blocked, a given public peer that never answers draws two attempts to connect every 4 s. That is at least 2.6 MB a day, by calculation.

**Test.** `RelayTest.meteredOnesTooIfTheyStartedInASplit`.
