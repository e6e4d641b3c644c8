# The quarter storm, on machines

**The questions.** The simulator prices a packet by guess, and runs no compiled node. So 260 one-core machines, the fewest that `storm-quarter` takes, are asked two things.
What does the native node gain by itself? And do forwarders that are placed by measured capacity, on one clock, end the collapse there as they do in the simulator?
