# B2363: a position removed a marker from one site's map

**How it showed.** A tracker reported a marker's uid once. That site lacked the marker until its server was restarted.

**Cause.** Positions and markers shared one entry for each uid.

**Fix.** They are kept apart. A position covers the marker, which is given again when the position expires.

**Test.** `MirrorTest.aPositionCoversAMarkerOnlyWhileItLasts`.

**Found by** the model tester of TAK and the archive.
