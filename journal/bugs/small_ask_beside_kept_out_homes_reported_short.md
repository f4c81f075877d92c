# A small ask can give nothing, where houses swing together

- **Status:** open. Four of its causes are fixed, and the shortfall is now always shown.
- **Found by:** the seeded test of mixed events, on seed 602 of 700
- **How it shows:** An ask of 9 kW on 90 like houses begins an hour after a cut that took 30 of them to their programme's limit. It is reported as -4 kW. Until the report was compared with the promise, no shortfall was shown.
- **Test:** `TestASmallAskThatChanceOutweighsShowsItsShortfall` in internal/decide/owner, which requires the shortfall and expects the miss

## Fixed

`TestAnEventIsNotLeftShortByAFeederThatPromisedItNothing` in internal/decide/owner shows both. On fresh seeds, 1201 to 1600, they took the failures from two to one.

- **Another event's cut hid a recovery.** Where a section can promise nothing, its catching up is taken off the offer. That was summed with what other events cut there, which is theirs. On seed 990 it came to 2 kW, and the report showed 31. Other events' cuts now offset nothing outside their scopes. The cost is that such calls are offered less, or refused.
- **Warming was charged to the wrong event.** On seed 830, an event with no promise and no homes in a section had the greatest weight in the homes that no cut held. It was charged with their extra load, though another event's homes made up for that. Events with a promise in the section now come first.
- **An earlier cut's echo was taken for chance.** A small ask takes the homes that it leaves free at their mean, since they would swing just the same with no event. Homes that a recent event has cut or preheated would not. They are now simulated as they are. We first tried that on the seeds below, where it mended none and broke 1304, and dropped it. With chance taken out of the test, it was the cause of both failures in 790 seeds. `TestASmallAskMakesUpForHomesThatAnEarlierCutStirred` has those.
- **A wide event took a share of homes that it did not need.** On seed 779 a narrow one was reported as 23 kW of 30. Where events want more of their shared homes than those draw, each now asks only for what its other homes leave. `TestANarrowEventInsideAWideOneIsReportedWithItsPromise` has that.
- **No shortfall was shown.** The coordinator looked only at the latest two minutes, and allowed 11 kW for chance on 120 homes. It now compares the report's mean with the promise so far. `TestAnEventFallsShortWheneverItsReportDoes` in internal/decide/coordinator shows that.

## Open

These seeds are of `playInStep`, whose houses are alike and bunched in their cycles. With the same houses spread evenly over the cycle, misses are [much rarer](../the-roll.md#the-mixed-test).

| Seeds | What is known |
|---|---|
| 602, 1148 | The houses are alike and cycle in step, and their twins draw a quarter less than their mean. The plans give the promise against the mean, but so small an ask is reported against each house's own cycle. Against the twins, seed 602 truly gives -14 kW |
| 1114 | Homes that catch up were expected to add 30 kW, and are reported as 44 |
| 7700147 | 1.2 kW are promised on five homes of a street, whose other 25 are at their limit and start together |
| 868, 1304 | Not traced |

What is left needs a cut that is steered by its report.
