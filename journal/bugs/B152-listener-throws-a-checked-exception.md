# B152: a listener's checked exception ended the client for good

**How it showed.** A listener threw one, as Kotlin's or Groovy's may. The client never redialled, and refused every send.

**Cause.** Only unchecked ones were caught.

**Fix.** All are caught and reported. It costs nothing.

**Test.** `ClientTest.norDoesOneThatThrowsACheckedExceptionAsKotlinsMay`.
In the first case a later send is now `stable`.

**Found by.** A tester.
