# B46: a bridge that listened beyond loopback took any password

**How it showed.** Whoever could reach the port read and wrote every group that the node was granted. The command only printed a warning.

**Cause.** The bridge ignored user names and passwords.

**Fix.** Beyond loopback it needs `--password-file`, in Mosquitto's format, or `--allow-anonymous`. A command line that has neither now
fails, and says so. There is still no TLS, so a password keeps out those who can reach the port, but not those who can watch the network;
guesses are logged, and not slowed.

**Test.** `MosquittoIT.beyondLoopbackOnlyARightPasswordGetsIn`, from another machine; `PasswordsTest`, with hashes that `mosquitto_passwd`
made.

**Found by.** Review.
