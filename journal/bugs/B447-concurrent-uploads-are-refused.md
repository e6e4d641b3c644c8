# B447: concurrent `sendFile` calls were refused

- **Found by** the `library` tester, a model.
- **How it showed.** Seven of eight were refused.
- **Cause.** Each had a window of 1.5 MiB, and together they passed what the node holds for one client.
- **Fix.** They share one window.
- **Test.** `KeepingTest.uploadsShareOneWindow`.
