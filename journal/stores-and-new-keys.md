# Stores and new keys

**The problem.** A store is sealed under its device's key, and `ca issue` makes a new one. So issuing a device again abandoned what it had confirmed as saved ([B520](bugs/B520-issued-again-without-its-store.md)).

| option | verdict |
| --- | --- |
| Keys of one name share half of their seed, a *line*. | Built first. It serves only keys that the same issuer made that way, so no fleet that was already enrolled. |
| Refuse `ca issue` for a name in use, or sign its old key. | It is also how a name gets another machine. |
| Refuse to start beside a store that cannot be opened. | A replacement on the same disk is plain use. |
| Wrap the store's secret under the fleet key. | Any stolen device would open any backup. |
| Keep a copy beside `device.key`. | That directory is what gets replaced. |
| Wrap it under a secret that the authority can work out from the credential. | Chosen. |

**How.** The device does X25519 with the authority's public key, and the authority with the credential's. The node leaves the store's secret under the result whenever it opens the store. The authority gives the next key the results for all credentials since the name's last revocation, in `inheritance`.
It never sees a deputy's credentials. So a deputy's lines now follow from X25519 between the two of them, and the authority gives all eleven that the warrant allows.

**What failed.** Letting a key prefer a database that it had begun itself. One start with unreadable key files makes an empty one, which then hid the real store.
A tester, a model, also broke the first list three ways. It was in no order, so an abandoned store could win. And it guessed the last revocation from the ledger, so it left out a deputy in use, or took in a revoked key. It now goes by generation, and the authority notes its revocations in `losses`.

**Cost.** The authority's key opens the state directory of any key that `ca issue` made. At first it opened those of `ca request` too, which broke a promise ([B1260](bugs/B1260-authority-opens-every-store.md)). Its Ed25519 key is now used for X25519 too.

**What is left.** Nobody but the old key can open a store that no node of this version has opened. And a deputy's key inherits only from that deputy's, since it cannot do the authority's X25519. In both cases the command and the node say so, and the file is left whole.
