# B848: a simulated node stood still for minutes from time 0

**Found by** a model that looked for a simulated case of `storm-4000`'s collapse, and at first took this for it.

**How it showed.** 96 nodes on slow cores missed 47,000 to 70,000 of 108,000 messages under some seeds, and none under others. Three nodes had no cycle for a minute or more, while their core was nearly idle.

**Cause.** On a cold core the simulator forecasts a cycle's length from the processor time that the last one took. That count was reset at time 0, so a cycle under way then seemed to have had none, and the next was stretched thousands of times.

**Fix.** The count runs on, and the report takes a difference.

**Test.** `CoreCostsTest.aColdNodeDoesNotStandStillWhenTheScenarioBegins`.
