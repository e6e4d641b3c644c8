# B44: another user of the machine could pose as the node, or get onto its socket

**How it showed.** Another user made `/tmp/harrow-VICTIM/harrow.sock`, read what `pub` sent, and answered `stable`. Under umask
000, a stranger who connected in a loop got onto the real socket at 5 of 5 starts.

**Cause.** Only the node checked who owned that directory. And it listened first, and took the others' write bit away afterwards.

**Fix.** The library checks the directory's owner and mode at every dial. The node sets the socket's mode before it binds, and
Linux gives that to the file. If that cannot be done and the umask lets others in, the node does not start. A first version bound
in a private directory and linked the socket into place. A tester found that it failed on a full disk, and that `systemd-tmpfiles`
then cleaned the live socket away.

**Test.** `ScriptsIT.aSocketInTmpIsUsedOnlyIfItsDirectoryIsTheUsersAlone` and `SocketFileTest`. With two real users, `pub` now
refuses the impostor, and the stranger gets in at 0 of 5 starts. The tester's two cases pass.

**Found by.** Review.
