# The page: one owner for the group, the draft and the photo

A tester, a model, found seven faults at a phone's size. The worst sent half a sentence to another group, because the answer to a join picked that group whenever it came.
Each had siblings, since several parts of the script could write the same state.

## The chosen group

Four things changed it: a tap, the answer to a join, a feed that no longer listed it, and a reload, which fell back on another tab's choice.
Ignoring a late answer would have mended one. Now `groups.js` holds the choice, settles it once in a new tab, and afterwards changes it only inside the handler of a tap.
`membership.js` talks to the server, and cannot reach the choice. So the chosen group may be one that the server does not offer, and the page says that.

Tabs that wrap would fill the screen at thirty groups. Tabs that scroll hide badges, so a button beside them carries the sums, and the box names its own group.
The first try wrapped long names inside their tabs. On a screen of 320 by 380 pixels, as with the keyboard up, that squeezed out the line which says who can hear you. Names are now cut with an ellipsis there, and whole in the list and above the box.

## The draft

Each tab had its draft in its own storage and a copy in the browser's, and a new tab copied any that it found. It could not tell a closed tab from an open one, so two held the same words.

| option | what it costs |
| --- | --- |
| One draft that all tabs mirror | A line that is sent from one tab wipes what was typed in another |
| Copies, with a mark for those that were sent | A rule for each way in which two copies can part |
| **One record, whose tab holds a Web Lock on it** | A second tab does not show the draft while the first is open. A duplicated tab waits 1.5 s before it starts |

Only the last was built. The browser frees a lock when its tab is closed, discarded or crashes, which is the knowledge that was lacking.
A browser writes its storage to disk some seconds late, so one that is killed may come back with an older draft. A page cannot force that write.
`KilledBrowserIT` kills a real Chromium just after Send: it came back with the first half of the sent line in its box. IndexedDB does say when it has written, so `attempts.js` logs each line there before the server hears of it,
and a draft bears the id of the line that it will become. A page that starts replays the log. Logging only the id would have been less, but the restored draft may be half a sentence, and the server may never have had the whole.

## The photo

Send used to wait for the photo, and then cut the sent words out of a box in which the person had typed on. Now it moves the line to the outbox at once, with the id of its photo, and later lines queue behind it.
The original waits in IndexedDB, under a lock, so whichever tab is alive finishes it. That write takes time, but the id is saved within the tap, so a photo that is lost is known to be.

## Taps

The guard of [B631](bugs/B631-double-tap-deletes-a-line.md) ignored any tap within 700 ms and 44 pixels of another, and so ignored a correction on the next tab. A shorter time would only move the fault.
It now doubts a tap only if its button has moved or appeared since the previous one, and then says so. Badges lie on a tab's edge and take no room, which removes the cause of [B696](bugs/B696-double-tap-picks-the-next-group.md).

## Cuts and reasons

A line has no scrolling of its own. The boxes that must scroll say when they hide something, and a pointer leads to the beginning of a line that fills the screen.
A node's reasons are free text for programmers. `reasons.js` maps the known ones to a person's words and shows no other, so a reworded reason becomes vaguer, and never jargon. The server prints the original.
