# What a node spends outside the protocol

**The problem.** A native node of the large runs takes 0.058 of a slow core, and its profile is flat. This page is about the part that is not the protocol's logic.
