# A small ask beside homes at their limit can be reported as nothing

- **Status:** open. Two of its causes are fixed.
- **Found by:** the seeded test of mixed events, on seed 602 of 700
- **How it shows:** An ask of 9 kW on 90 homes begins an hour after a cut that took 30 of them to their programme's limit, and an amendment ends it after 44 minutes. It is reported as -4 kW, with no shortfall. Its streets pass the check of what they truly drew. Eleven seeds of 1,600 failed so, and seven of those still do.
- **Test:** `TestASmallAskBesideHomesAtTheirLimitIsStillReportedShort` in internal/decide/owner, which is expected to fail

## Fixed

`TestAnEventIsNotLeftShortByAFeederThatPromisedItNothing` in internal/decide/owner shows both. On fresh seeds, 1201 to 1600, they took the failures from two to one.

- **Another event's cut hid a recovery.** Where a section can promise nothing, its catching up is taken off the offer. That was summed with what other events cut there, which is theirs. On seed 990 it came to 2 kW, and the report showed 31. Other events' cuts now offset nothing outside their scopes. The cost is that such calls are offered less, or refused.
- **Warming was charged to the wrong event.** On seed 830, an event with no promise and no homes in a section had the greatest weight in the homes that no cut held. It was charged with their extra load, though another event's homes made up for that. Events with a promise in the section now come first.

## Open

| Seeds | What is known |
|---|---|
| 602, 1148 | The houses are alike and cycle in step, and their twins draw a quarter less than their mean. The plans give the promise against the mean, but so small an ask is reported against each house's own cycle. Against the twins, seed 602 truly gives -14 kW |
| 779, 1153 | A narrow event and a wide one want more of their shared homes than those draw, and divide them in proportion, though the wide one has other homes. Letting the wide one give way mended 779 but not 1153, and broke the division that `TestOverlappingEventsShareEachWatt` requires |
| 1114 | Homes that catch up were expected to add 30 kW, and are reported as 44. The event is shown short |
| 868, 1304 | Not traced |
