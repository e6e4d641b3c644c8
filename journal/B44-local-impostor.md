# B44: another user of the machine could pose as the node, or get onto its socket

**How it showed.** Another user made `/tmp/harrow-VICTIM/harrow.sock`, read what `pub` sent, and answered `stable`. Under umask
000, a stranger who connected in a loop got onto the real socket at 5 of 5 starts.

**Cause.** Only the node checked who owned that directory. And it listened first, and took the others' write bit away afterwards.

**Fix.** The library checks the directory's owner and mode at every dial. The node binds inside a private directory, sets the
mode, and then links the socket to its name, which also fails if another node got there first. The cost: the socket's file system
must have hard links, the path of its directory can be at most 94 bytes long, and `ss` shows the name under which it was bound.

**Test.** `ScriptsIT.aSocketInTmpIsUsedOnlyIfItsDirectoryIsTheUsersAlone` and
`SocketFileTest.theSocketHasItsModeBeforeItHasItsName`. With two real users, `pub` now refuses the impostor, and the stranger gets
in at 0 of 5 starts.

**Found by.** Review.
