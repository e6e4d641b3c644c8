# B664. Two Java programs took each other's kept messages

- **Found by** a tester of the fixes, a model.
- **How it showed.** Of two jars under `Relief Tools/`, the second got none of 20 orders.
- **Cause.** The default consumer was the command's first word without its directory, so both were `Relief`. Any two called `app.jar` or `Main` were alike too.
- **Fix.** The name has the whole file's name or the main class, and a hash of the absolute class path. A program that is moved, or whose class path changes, is therefore told again what its node still holds.
- **Test.** `KeepingTest.programsThatDifferHaveDifferentConsumers`.
