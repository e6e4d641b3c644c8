# Where the time goes in `storm-4000`

**The question.** The quarter storm keeps every promise, but has no site as full as the whole network's hottest, and a quarter of its crashes.
At full size, on 1,000 one-core machines, which stage holds the slowest hundredth of the messages, and are its machines computing or waiting? No smaller run has those sites.
