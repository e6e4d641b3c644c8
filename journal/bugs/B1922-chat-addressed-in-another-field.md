# B1922: TAK chat for one person was shown to all

**How it showed.** Hand-written chat reached every client if it named its person only in `chatgrp`, or in `chatroom` beside the id of All Chat Rooms. No client is known to write either.

**Fix.** Any of those fields that names another room makes it addressed.

**Test.** `CotParserTest`.

**Found by** a tester who had only the manual, a model.
