# B217: a stop took just over 5 s if a leave could not be confirmed

**How it showed.** In every run of the promise check the slowest exit came 5.03 to 5.04 s after SIGTERM. P30 promises 5 s, and the check's allowance hid it.

**Cause.** An unconfirmed leave takes 5 s, and the process had still to end after it.

**Fix.** A node that is told to stop gives its leaves 4.5 s, those that had just begun too. *Cost:* one that would have been confirmed in the last half second is now unconfirmed.

**Test.** `SwitchboardTest.aStopDoesNotSpendAllItsTimeOnALeaveThatNobodyConfirms`. A real node that was cut off from its group ended after 4.53 s, and 5.01 s before.

**Found by** the promise check.
