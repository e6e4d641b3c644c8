# B108: clients refused the directory that their own node had made

**How it showed.** `harrow node --socket /tmp/harrow-$USER/harrow.sock` made that directory with the mode 755. Every client then
refused the node.

**Cause.** The fix of [B44](B44-local-impostor.md) asked for exactly 700.

**Fix.** A client takes a directory that is the user's own, and that nobody else can write to. The node makes a socket's directory
so under any umask.

**Test.** `ScriptsIT.aDirectoryInTmpThatTheNodeMadeForItsSocketIsTrusted`. In the first case `status` now answers.

**Found by.** A tester.
