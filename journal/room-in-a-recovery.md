# Where a recovery's room goes

## The problem

Feeders passed their no-event peaks now and then, and the cold nights gave less than their targets. A throwaway build drew each device's plan and true draw in five-minute columns, beside what the planner believed of its transformer and feeder.
Figures are from single virtual runs, on seeds from 501 that no test had used. A pair is admitted; firm kW a home. *Rebound* is against the mean of the five twins' peaks, since one twin's peak can be 3% from that by chance.

## Each change by itself

| What the trace showed | Change | On | Before | After |
|---|---|---|---|---|
| Batteries charge from midnight by their own programmes, just when most homes must run | That charging waits for turns | `real-homes` at 0.4 | 0.74; 0.75, over the limit for 146% of the twins' time | 0.76; 0.76, and 70% |
| | | `real-homes-cold` at 0.4 | 96%, one added overload | 89%, none |
| A transformer's swing was taken as 9.0 kW, and was 5.1. Strips in light air cycle in half an hour | The promise's margin goes by a quarter-hour's mean | `real-homes-cold` at 0.4, two seeds, admitted | 0.45, 0.47 | 0.48, 0.49 |
| A burst of other load was scaled up into the peak that had passed: 83 kW, for a true 73 | The burst is left out | `untidy` at 0.005 | 2 added overloads | 1 |
| Batteries' debt sat at its bound whatever the depth, so its noise sized the cut | Their claim rises twice as fast | `burlington` | 0.43; 0.43 | 0.44; 0.45 |
| | [The two rules that had been held back](limits-in-the-cold.md) | The same and a second seed, in a build with no doubt | 0.49; 0.50 and 0.54; 0.58 | 0.52; 0.54 and 0.57; 0.61 |
| Devices that were silent at 05:00 were left out of a cut at 17:00 | The usual twentieth is counted on | `deep-cold-notice` at 0.004 | 0.90; 1.04 | 0.97; 1.04 |
| A morning cut still owed a quarter of its energy at 17:00, when its homes had to leave | Room comes from the cut's end, by the load of two to eight hours ahead | 1,000 homes to 22:00: rebound on three seeds | 101.8, 102.9, 103.0% | 102.1, 100.6, 100.5% |
| Feeders ran at their ceilings for hours, and then had hours to spare | They keep up to a tenth of their room | One feeder of `northmere`'s hills, three seeds, before that bound of a tenth | 100.4, 101.6, 101.0% | 99.1, 100.2, 100.0%, recovering 10 minutes later |
| Homes left first plans in batches, and each batch's run lasted one thermostat cycle | Where houses are little known they leave one by one, and no turn counts on a free home resting | 200 identical homes with no history or links: runs in which at most one transformer of ten passed the highest twin | 1 of 6 | 8 of 12 |
| With truer forecasts and no burst in its peak, `untidy` ran 10 kW under its limits while homes stayed cold. The old errors had hidden a reserve that was too wide | A late recovery keeps 0.7 standard deviations, not 1.75, and batteries keep their old claim | `untidy` at 0.005, three seeds: minutes to recover | 436, 455, 461 | 340, 324, 335, with every guard passed |
| A night cut's kept debt was repaid at midday, over the limit | With cars and no room after the cut, none is kept | `night-event` with tanks and cars, three seeds: time over the limit | 108, 109, 116% | 102, 106, 109% |

## Tried and dropped

| Tried | Result |
|---|---|
| Sizing with no half percent of doubt under the ceiling | `burlington` gained 0.02 to 0.04. But with notice it ended with 0.24 °C of debt, `late-call` recovered in 420 minutes, and two seeds of `burlington-no-servers` failed a guard. Those two failed at 8bdf1947 too, and pass with the doubt |
| Running above the no-event load before a cut too | 0.016 more with notice, and a rebound of 102.0% in preheating, for 100.8% |
| The highest mean of the next hours, from the cut's end on | Morning cuts fell from 101.7 to 100.1% over six seeds. But `night-event`, which ends at 17:00, reached 104% |
| Only the mean of two to eight hours ahead | That mended `night-event`. Morning cuts went back to 102.7%, with no room as their homes left. So both are used |
| Keeping a swing and a half in hand, however little the room | A morning cut lost most of its room, and reached 104.7% |
| Twice the margin for free thermostats in first plans | The identical homes passed 17 runs of 24. But homes ended colder after deratings and cancels, and five tests said so |
| Those cautions for known houses too | No clear gain on other nights with no servers. With cars, recovery took 25 minutes longer |
| The quarter-hour's swing in transformers' margins too | Homes that catch up do not cycle. One blind cold night had 112% of its twins' time over the limit |
| Those cautions after a half-hour cut too | With no servers, recovery took 320 minutes for none |
| Gaps in a first plan's cut, where no turn fits | `deep-cold` admitted 0.44 for 0.69. Only for homes that must run: from 0.02 less to 0.08 more |
| A late recovery keeps 1.05 standard deviations | `untidy` recovered in 361 to 391 minutes |
| It also lets homes go up to a peak with bursts in it | 304 to 319 minutes, but 2 or 3 added overloads of 151, and deratings passed their peaks |
| A transformer with no cars, and no room after a night cut, keeps no debt either | Time over the limit rose on two seeds of three |
| Such a transformer takes no part | With tanks and cars 100 and 105%, and one call got nothing |

Several of these were narrowed after a test's own seed failed: the swing to the promise alone, the cautions to little-known houses, and the replan with no rest to known ones.

## Two bugs that are mostly chance or arithmetic

**Cars.** Judge each no-event twin against the other four, and 3.6 to 4.0 transformers of 50 have "added overload" on streets with tanks and cars. We have 2 to 7.
Any hold moves a tank's phase, and that is enough. Doing better than chance would take holding cars through a peak that the event does not cover, which is what protection is for.
The same measure is 9.6 of 151 on `untidy`, where we have one or two, and 1 of 108 on `real-homes-cold`.

**Half of the plans lost.** Homes give 0.44 to 0.47 firm kW, and gave 0.42 to 0.47 at 982751f3. The share fell because the promise rose from 0.76 to 1.0. With 47% of devices under a plan, all of them off would give 54%.

## What binds

| Night | Limit |
|---|---|
| `northmere` | The last quarter hour, in which all that can be held is off. With no servers, first plans give 101% of the promise |
| `real-homes` | Comfort. Every home is at its allowance of 1.95 °C |
| `real-homes-cold` | First plans. Where allowances alone fill the ledger it takes no turn, so a quarter of homes are left out |
| `burlington` | The feeder's peak, which is about 7% above the night's load |
| `deep-cold` | Weak heat pumps on full transformers. The share of cold homes doubles with a tenth more depth |
