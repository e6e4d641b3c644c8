# B119: a kept will carried its Will Delay Interval, and subscribers hung up

**How it showed.** A retained will with a Will Delay Interval fell due while the node was away. `mosquitto_sub -V 5` then ended with a
protocol error, and got none of ten later publications.

**Cause.** B81's fix kept the will with its CONNECT's properties. Every other publication passes through an envelope, which drops the rest.

**Fix.** A kept will has the properties that an envelope would carry. It costs nothing.

**Test.** `WireTest.aKeptWillBearsOnlyWhatAPublicationMay`. In the first case the subscriber now gets all ten.

**Found by.** A tester, who was trying to break B81's fix.
