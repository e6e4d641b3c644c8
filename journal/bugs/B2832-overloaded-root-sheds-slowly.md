# B2832: an overloaded root can keep five children for 10 s

**Found by** a model that played `BalancerTest` under more draws.

**Symptom.** A root of eleven children is 95% busy. After 10 s it should have three at most, and in 4 of 29 draws it has five.

**It is open, and the cause is not traced.** No view or message is lost.

**Test.** `BalancerTest.childrenComeBackWhenTheLoadHasGone`, whose rate is in `open-bugs.txt`.
