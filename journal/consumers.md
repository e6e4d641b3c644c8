# Who says that a kept message has been had

**The problem.** A node had one cursor for all its clients, and moved it when a page had left its own buffer, or after 5 s. So `sub --count 1` lost 19 of 20 waiting orders, the Python example all 20, and a node's crash over 100 of 600.

**The choice.** A message is had only when a named consumer acknowledges its id. The disk has each consumer's numbers for each feed. Each client reads on its own, from a copy of that record taken when it joins.

| option | why not |
| --- | --- |
| Acknowledge a cursor, as in Kafka | A live message has no cursor yet, and may get none for minutes while it waits for earlier ones or for a full disk. A polite stop would repeat it. A cursor remains, but only to save reading. |
| Each program keeps a file of its own | Defaults would need a place to write, and socket programs would get nothing. |
| Keep the old rule among clients that name no consumer | One such program would still swallow another's orders. So they are told again at each connection until they acknowledge. That is the upgrade's one step. |
| Read the consumer's record afresh for each page | Of two `sub`s that run together, the quicker would take the backlog from the slower. |

None of these was built; they fell on paper.

**Followers.** `follow` reads the disk, and the library threw the live copy away. To tell it at once would break the author's order, so the library holds it until the stored one comes or a fact says that none will: the disk has failed; the node says `live_only`; or the node has no copy after its author has gone or a gap has come.
A first plan released it on a timer just before its expiry. That puts a short-lived "cancel" before its "go", so the store lets no withheld message expire instead. What is told ahead of the disk is named in the library's cursor, so a later run does not repeat it.

**Costs.** Each attached consumer reads every message back from the disk twice, once to skip it and once to raise its cursor, and acknowledgements take a commit for each batch.

**A wrong guess.** The first version let a client that reconnects start from its consumer's record. But two default `sub`s share one, so after a restart of their node the first to return took the late messages from the other. A client now brings its own cursor, and the record counts only up to that. It costs a `kept_through` event for each page.
