# Native cryptography

**Problem.** A node has about 0.06 cores. At a split it does hundreds of X25519 operations in code that has hardly run, and it
seals or opens over a thousand packets and payloads a second. The JDK's AES-GCM is fast only once C2 has compiled it.

**Measured** with `CostReport`: CPU time of the whole process, the compiler's included, in µs for each operation. JDK 25, SerialGC, one core
of a Xeon, one run each. That clock ticks every 10 ms, so the short rows are coarse.

| | Java, C1 only | Java, C1 and C2 | libsodium, C1 only | libsodium, C1 and C2 |
| --- | --- | --- | --- | --- |
| start-up and one handshake | 150,000 | 240,000 | 140,000 | 190,000 |
| X25519, first 1,000 | 100 | 160 | 50 | 60 |
| X25519, next 20,000 | 87 | 75 | 36 | 38 |
| both ends of a handshake, first 300 | 1,570 | 2,800 | 630 | 870 |
| the same, next 3,000 | 1,180 | 1,550 | 430 | 610 |
| seal 200 B, first 10,000 | 8 | 3 | 1 | 1 |
| seal 200 B, next million | 7.1 | 1.1 | 0.5 | 0.2 |
| seal 1,400 B | 39.5 | 1.0 | 0.8 | 0.8 |
| derive a key | 4.1 | 0.8 | 2.0 | 2.3 |

"Java" is the JDK with Bouncy Castle's curves, from a jar without its signature, as in the shipped one. To repeat it, with
`-Dharrow.crypto=java` and `-XX:TieredStopAtLevel=1` as wanted:

```sh
mvn -q -pl protocol -am test-compile && ./harrow --version
java --enable-native-access=ALL-UNNAMED -XX:+UseSerialGC \
  -cp protocol/target/test-classes:target/images/current/lib/harrow.jar harrow.protocol.session.CostReport
```

**Decision.** Libsodium 1.0.20, through the foreign function API. The Java suite stays for machines without it, and `SuiteTest`
holds the two to the same bytes. Libsodium loses only at hashing, to warm C2 code. The Corretto provider was not tried.

**How to call it.** The first guess was that passing Java arrays in place must beat copying. Two prototypes, two runs each, C1 only:

| | linking | seal 200 B | seal 1,400 B |
| --- | --- | --- | --- |
| arrays in place, a handle for each function | 163–168 ms | 1.4–1.5 µs | 1.7 µs |
| copies in scratch memory, one handle for all | 93–110 ms | 0.5 µs | 0.7 µs |

With C2 the two seal equally fast. The first row's slowness at 200 B appeared only with this build of libsodium, not Debian's 1.0.18, and we did not
find why. `NativeCall`, with `Downcall`, is the second row.

**Where it comes from.** On x86-64 Linux, from the lazysodium jar, copied to a `memfd`: no file to race for or to leave behind. Otherwise the
system's is used if there is one. That path, and ARM, are untested beyond the prototypes' runs against 1.0.18.

**One known difference.** The two libraries treat some deliberately malformed Ed25519 signatures differently (Bouncy Castle's check
multiplies by the cofactor). Only a key's owner can make such a signature, and it gains only being rejected by some nodes.
