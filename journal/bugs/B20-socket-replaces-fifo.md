# B20: `--socket` at a FIFO deleted it

**How it showed.** A node that was given the path of a FIFO replaced it with its socket. Under root a device such as `/dev/null`
would have gone the same way.

**Cause.** Whatever was neither file, directory nor link, and refused a connection, was taken for a socket that a crash had left.

**Fix.** The file's type must be that of a socket. A symbolic link is not followed, and is refused too. It costs nothing.

**Test.** `SocketFileTest.aFifoIsNotTakenForAStaleSocket`. The first case now ends with "something that is not a socket is there".

**Found by.** Review.
