# B906: plain messages overtook the kept ones that a full session had postponed

**Found by** the tester of clients and connectors, a model.

**How it showed.** A session 18 MB behind got "cancel", the will, and then "go".

**Cause.** Only kept messages waited behind the postponed ([B617](../README.md#bugs)).

**Fix.** All of that group wait behind them, up to 8 MiB, and are saved so. Beyond that the session is told that it has missed some.

**Test.** `AutosaveTest.aPlainMessageWaitsBehindThem`.
