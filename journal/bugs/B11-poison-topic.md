# B11: one retained topic with a control character shut out every Mosquitto subscriber

**How it showed.** A sensor retained a value on `ops/gauge7\r`. `mosquitto_sub` hung up on it at each connection, and got 0 of 10 later
publications.

**Cause.** The bridge passed on any string, although MQTT lets a client hang up on control characters and non-characters.

**Fix.** Such topics and properties are refused, in wills too, as are a response topic with a wildcard and an unknown payload format.
Nothing is altered. An envelope from the group that holds one is a bare payload. A sensor that used such a topic is now disconnected, and
the log says why.

**Test.** `WireTest`: new rows of `version5IsToldWhyItIsDropped`, and the two tests named `…ThatWouldMakeSubscribersHangUp…`;
`MosquittoIT.aTopicThatMosquittoWouldHangUpOnDoesNotReachIt`. In the first case `mosquitto_sub` now gets 10 of 10.

**Found by.** Review.
