# Deputies: a warrant for each name

Enrolling or revoking a device needed the authority's key, which should be far from the field. A deputy must be limited, and revoking it must void what it issued.

Nodes judge a member by its name and generation alone: a view carries no more. Several of their tables are bounded only because the authority alone can make names.

| option | why not, or why |
| --- | --- |
| One certificate with a pattern of names, and a revocation of the deputy's key | Views and records would have to say who issued each member. A thief could invent names, and revocations that every node keeps, without limit |
| A pattern, and a revocation of the pattern | The same want of a limit. A deputy for `*` could be ended only with the whole fleet |
| **A warrant for each name, up to a generation** | Ordinary revocations end it, and the authority still bounds the names. But the names must be foreseen, and ending a deputy also voids the earlier credentials of its names |

Only the last was built. In the protocol it changed one rule: two signers can now revoke the same generation, so nodes needed an order in which to keep the same statement.
A warrant adds 104 bytes, a name and the deputy's groups to each statement, and one more signature to check. Devices that the authority enrols pay nothing.

## The passphrase

The key is sealed under Argon2id, at 64 MiB and three passes. It is off by default, since nobody can recover a forgotten one and scripts that call `ca init` have no terminal.
