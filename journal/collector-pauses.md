# The collector's pauses

**The question.** In `storm-4000` full collections took up to a second, and every verdict in a calm period fell on one. Does a policy that lets messages die young remove them on those machines, and what does that gain by itself?
One large machine collects ten times as fast, so the quarter storm is run with and without it.
