# B2220: writes behind a refused one never start

**Found by** the model tester of the store's fixes.

**How it showed.** In a quiet group a kept send was rightly refused after 2 s. The put and the kept send behind it waited out their own 15 s, and were refused in the name of a sound disk.

**Cause.** A pass started what was ready before it gave up what had expired, and nothing asked for another.

**Fix.** A pass that has looked for expired holds asks for the next at once.

**Test.** `RequestOrderTest.aWriteGoesAsSoonAsTheOneBeforeItIsRefused`.
