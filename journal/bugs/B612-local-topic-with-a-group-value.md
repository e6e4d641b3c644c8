# B612: a local topic ended on a stale value from the group

**Found by** the tester of clients and connectors, a model.

**How it showed.** A topic was moved to `--local`. Each new subscriber got its present value, and then the group's old one.

**Cause.** The mirror took every value of the group.

**Fix.** It takes none on a local topic.

**Test.** `MissedTest.aLocalTopicHasNoValueFromTheGroup`.
