# B1120: the bridge believed damaged files

**Found by** a tester of the operator's tools, a model.

**How it showed.** One changed bit gave a subscriber "5.2" for "4.2". One in a cursor lost kept messages at every later restart.

**Cause.** The files had no checksum.

**Fix.** Each ends with a line that has its CRC-32. A file that fails it is logged and treated as unreadable. Earlier files have no such line, and are read as before.

**Test.** `AutosaveTest.aFileWithAChangedByteIsNotBelieved`.
