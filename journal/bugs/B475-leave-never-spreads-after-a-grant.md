# B475: a leave never spread after a grant

**Found by** the `operator` tester, a model.

**How it showed.** A device left out of reach, was granted another group, and restarted. After 70 s in touch it was still named as missing.

**Cause.** It announced only a leave of its present credential's generation.

**Fix.** It announces its leave under any earlier generation too. It costs nothing.

**Test.** `WideningTest.aLeaveSpreadsThoughTheDeviceHasSinceBeenGrantedMore`.
