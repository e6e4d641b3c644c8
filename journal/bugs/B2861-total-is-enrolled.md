# B2861: a row of totals was enrolled as a device

**Found by** the model tester of the operator's tools, as a lead.

**How it showed.** A spreadsheet's last row, `Total,2`, became the device `Total`, with a key and the group `2`.

**Cause.** Both are lawful names.

**Fix.** A row whose first group is a number is refused by its line if it is called Total, Sum or Count. In any language it is refused if no other row has a number there, and its own counts the other rows.

**Cost.** A roster with one numbered group, whose number happens to be that count, is refused. `harrow ca issue` enrols such a device.

**Test.** `RosterTest.aRowOfTotalsIsNoDevice` and `aGroupMayStillBeANumber`.
