# The page: a feed without queues, and lines that go at most once

Most responders have a phone and no terminal. A phone sleeps, reloads and walks out of range, and the laptop beneath it restarts, so the page is a second unreliable link in front of the node's.

## Sending a line once

A phone that has had no answer must try again, and the server must know whether it has sent that line before.

| option | what it costs |
| --- | --- |
| Mark every payload with `[once UUID]`, and let receivers drop repeats | 44 bytes a line, and every program that reads the socket sees the mark, or sees the line twice |
| A ledger of ids on the server's disk | A sync for each line. It still cannot say what happened between the sync and the send, and a disk restored from a backup calls a sent line new |
| **The phone notes the server's run and revision before its first try** | A line that was tried just before a restart ends "unknown", even if it never arrived |

The last was chosen; the others were not built. The server sends a line only if it names the current run, and was first tried after the newest line that the server has forgotten.
The page tries nothing while it knows that it is cut off, so lines that are typed during an outage are never in doubt. Nor is one that the server turned away ([B647](bugs/B647-turned-away-line-ends-unknown.md)).
A try that got no answer stays in doubt. A browser does not say whether its request arrived, and a line's absence from the node's log proves nothing: it may have gone plainly, have expired, or have been on a disk that was replaced.

## Telling fifty phones

A queue for each phone needs a bound, and a rule for the phone that slept. Instead every item (a line, a group's members, the node's health) is held once, under the revision of its last change,
and a phone is only a revision. A slow phone skips the states that it missed, and a waking one asks from where it was. Each item is turned into JSON once.

The feed is one long HTTP response. A WebSocket would add a second protocol for no gain, and `EventSource` cannot send a header, so its token would be in a URL or a cookie, which other ports of the host share.

Each row is one run of `web/scripts/phones.py`, on two busy cores.

| | median wait | all reloading | processor time | memory |
| --- | --- | --- | --- | --- |
| plain lines, the quick compiler alone, a write to each phone every 20 ms | 32 ms | 15.4 s | 54 s | 125 MB |
| with the optimising compiler | 37 ms | 7.1 s | 45 s | 174 MB |
| and kept lines with their receipts; news goes at once, and then waits 100 ms | 86 ms | 8.4 s | 49 s | 177 MB |

The last row's two changes were not measured apart. A node loads one class of all this, the verb's, and the jar's index has grown by 29 kB.

An outcome speaks only of its view. The server first asked the node who is missing after each outcome. That was wrong, since the answer could be of a later view ([B646](bugs/B646-page-reads-an-outcome-with-a-later-view.md)). It now uses the list that comes with each view.

## Who spoke

A JSON envelope would have made `chat` and `sub` unreadable, or made each learn it. A label in words costs them nothing, and lets `harrow pub ops '[urgent] …'` light up a phone.

## Keeping is on by default

`chat` keeps nothing unless told to. The page keeps for 24 hours, because its users cannot be expected to know that an order to an absent convoy is otherwise lost. It says so under the box that they type in.
Kept lines are shown as they reach the node's disk, which is in their author's order: shown live, "turn back" could stand above a "cross the bridge" that was still being fetched. Urgent ones do not wait for that.

The node can watch 256 messages' receipts for a client, and a long split leaves thousands owed. So the server asks about sixteen twice a second, half of them the newest. Asking only while a page was open saved bytes, and made the last tally false ([B639](bugs/B639-never-confirmed-of-a-confirmed-line.md)).
