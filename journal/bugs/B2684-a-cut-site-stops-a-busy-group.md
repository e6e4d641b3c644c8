# B2684: a site that was cut off stopped a busy group until the verdict

**Found by** a model, from reading, and shown in a simulated test.

**How it showed.** In a group of 300 kB a second, nobody was delivered anything from just after a cut until the verdict. All of that then came in the flush.

**Cause.** A link that fills before it is suspect was taken to have slowed ([B176](B176-site-outrun.md)), and the sequencer waited for it. A busy link that is cut always fills first.

**Fix.** If the group was keeping up, the sequencer does not wait for a suspect child from which nothing at all has come for 250 ms. A slowed link keeps packets coming. The group's limit still bounds what is numbered.
No simulated storm here had so busy a group, so the gain in a storm is not measured.

**Test.** `PromptSplitTest.aSiteThatIsCutOffHoldsUpNoDeliveryToTheOthers`.
