# Runs of the fuzzers

[The manual](../docs/fuzzing.md) says what each feeds.

Each is to have ten minutes or ten million inputs. These are the latest runs: ten minutes each at e8de64d, all nine together on a machine of eight cores.
Links, headers and frames have been rewritten since. They have had only a shorter run, at 6ab98055: five and a half minutes each, all nine together on three cores.
In it `FrameFuzzer` had 3,843,778 inputs, `PacketFuzzer` 72,525 and `MemberFuzzer` 2,515, and eight found nothing. `DatagramFuzzer` had just found [B164](bugs/B164-followed-answer.md), and stopped early on a check that was too strict. It has had no whole run since.

| fuzzer | inputs |
| --- | --- |
| `DatagramFuzzer` | 41,210,195 |
| `PacketFuzzer` | 333,318 |
| `RouteFuzzer` | 41,641, in five minutes |
| `FrameFuzzer` | 16,999,363 |
| `MemberFuzzer` | 16,586 |
| `CredentialFuzzer` | 45,457,225 |
| `FileFuzzer` | 785,354 |
| `StateFuzzer` | 1,268,113 |
| `SocketFuzzer` | 1,700,631 |
| `StoreFuzzer` | 3,448, in 200 s |
| `MqttFuzzer` | 7,576,006 |

**Found:** a settings file that was not UTF-8 was refused without saying which file. That ended the first run of `FileFuzzer`.
Apart from B164, no other run, above or earlier, found a crash, a hang or an exhausted heap. One run each of `SocketFuzzer` and `MemberFuzzer` timed out on
its first, empty input while still loading classes on overloaded cores, and did not when started again.

A further 74,676 random inputs of `MemberFuzzer`, of up to 440 bytes, were run without Jazzer at 83acc1d, and 26,247 at f8ebc66.
