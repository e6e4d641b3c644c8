# B1024: a member can send under another's name (open)

**Found by** a model that read the list of limits, and doubted this one.

**How it shows.** The message is delivered with `proved: false`, and a `forgery` follows. In a busy or congested group honest messages are unproved too.

**Cause.** All members hold the view's key, and signatures are optional (O7).

**Tried, and undone.** Every view required signatures, as with `--signed-groups`. The longest wait of `slow-radio-3` rose from 4.9 to 6.2 s, over six draws. The p99 of `couriers` rose from 3.9 to 5.6 s, and one draw of three broke its bar. Large loads were not run, where each member would also pay 55 µs a message.

**MQTT** was told neither. The bridge now marks an unproved message with `harrow-unproved`, and publishes a forgery on `$harrow/forgeries/GROUP`. A mark on the proved ones would have been safe to drop for a client with small packets, but would have changed every message of every quiet group.

**A second reader,** a model, followed a sender's name to every interface. The socket, the library, `sub`, `chat`, `log`, the page and MQTT 5 mark it, and MQTT 3.1.1 is told no name. The two example programs printed it bare, and now mark it.
It stays a defect and is no limit, because a signature does tell the two cases apart.

**Test.** `ForgeryTest.norIsItDeliveredAtAll`, which is expected to fail.
