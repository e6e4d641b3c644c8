# B1631: a starved forwarder seemed to keep some children

**The test was wrong.** It made a forwarder seem starved by reporting overruns, and two leaves stayed with it. But an overrun holds only until the load is next measured, and that node measured itself as 60% busy, with short cycles. Its level was idle at every second, so it rightly told its site 56%.

**Test.** `BalancerTest.aForwarderThatIsFullOrStarvedIsLeftByAllItsChildren` now lets the forwarder run only every 200 ms. It says that it is overrun, and all its children leave, with no view.
That takes about 7 s, since its load is averaged. The test of shedding allowed 5 s.
