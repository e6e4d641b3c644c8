# B690: `belong` was never answered on a device that already belonged

**How it showed.** A client visited a group that its device had joined before. Its `belong`, and so `Client.join`, hung.

**Cause.** B480's fix waited for a view that lists the device as belonging. The current view did already, so none came.

**Fix.** It is answered at once if the register says that the device belongs. One that a resignation overtakes gets an error, where it got `belongs`.

**Test.** `GapsTest.aVisitorThatAlreadyBelongsIsToldSo` and `aVisitorWhoseDeviceResignsMeanwhileIsNotToldThatItBelongs`.

**Found by** a tester of the fixes, a model.
