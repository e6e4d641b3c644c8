# B472: a list was called complete without a lost device

**Found by** the `core` tester, a model.

**How it showed.** Dan was killed a second after twelve groups formed. Ana, who had seen him, stayed with two newcomers and then stopped. 20 of their 24 lists were complete without him.

**Cause.** His registration had not crossed, and a sighting was never passed on. Ana's warning that she was not done ended with her membership.

**Fix.** Sightings of absent devices are passed on, and a neighbour that goes before it has finished leaves a doubt behind (G13). The registration of a visitor that comes to belong is hurried, since no view shows it. It costs about 14 bytes for each absent device on each edge to a newcomer. A device that a stolen member lists falsely is now named by later members too.

**Test.** `OutlastingTest`: `aSightingOutlastsTheOnlyMemberThatMadeIt`, `aListIsNotCompleteIfItsTellerWentBeforeItHadFinished` and `aVisitorThatComesToBelongIsSoonKnownTo`.
