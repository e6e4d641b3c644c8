# One barrier, and a least share

Kept messages arrived only while something was idle. Twelve earlier fixes to authors' order had each added a predicate for "have I got everything?". Some needed an instant with no pull running, or the *present* view's echo, and so never held under load or churn (B2141). Others never went back, and so still held after a heal (B2204).

## What a wait is for

| option | why not, or what it costs |
| --- | --- |
| A timer | B409: a thin link outlasts any. |
| One mark of the view and the offers, passed for good | Right for values. For an author's order it lets "cancel" pass "go" if the holder merges a second after the mark. |
| Also await each device that enters meanwhile, once | It ends under one flapping device, but not under a stream of different ones. |
| **A mark, and one more if anything came during it** | Chosen (`Search`). Under churn it costs two echoes. A holder that enters during the second is not awaited, and the reader gets a gap. |
| Take a failed ask for "out of reach" | A busy link fails asks after 10 s, and `AuthorOrderTest` rightly waits for 100. The last resort is three minutes without a gain. |

A barrier takes the neighbours' offers only once the echo has come, so that detours which the echo brought to light are included. Echoes now add up for each member, and stand when the neighbour that brought them has gone.

## What a busy link carries

`BackgroundGate` gives each waiting kind a share of its own. One share for all would have let whichever is polled first take it. `narrow-radio`, `quiet-radio` and twelve other trials of thin links stayed as their baselines.

With the share alone the real scripts passed, and the hunt with `--busy` still found stalls, all from what competes *within* the share:

| tried | what the hunt showed |
| --- | --- |
| Strict order of topics, with every fourth piece for the later ones | A reply got one piece in 28, and its ask timed out for ever. Fair queueing by bytes replaced it. |
| Questions in the queue of receipts' polls | Minutes behind the polls for 60 files (B2210). |
| Asking the author again in every view | At two views a second the questions filled the share, and every answer came too late. |

Of the first 100 busy plans, 54 failed at `ae18ae94`.
