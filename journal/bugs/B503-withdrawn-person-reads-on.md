# B503: a withdrawn person reads later lines and photos

**How it showed.** Maria sent the head of a request, was withdrawn, and sent its body 100 s later. She got a line that was said meanwhile, and its photo.

**Cause.** `Page.route` checked the token at the head. Only `say` checked again, and only open feeds were swept.

**Fix.** A route carries a `Permit`, which the server checks when the body is whole, before every write, and each second for every connection. So a download ends too.
*Cost:* one small file is read for each write to a phone.

**Test.** `RequestsTest.aRequestThatEndsAfterTheWithdrawalGetsNothing` and `aRequestThatNeverEndsIsRefusedAtTheWithdrawal`.

**Found by** the `clients` tester, a model.
