# The intake: telling a bad meter from an odd night

## The problem

A reading was either learned for good or dropped in silence. A reversed clamp put 66 kW on a 49 kW transformer. Five readings that were ten times too high stopped all events for hours, because they
went into a variance with a memory of three days. A history in watts could not be replaced. None of it raised an alarm.

Bounds alone cannot mend that. Solar export looks like a reversed clamp, an overload like a wrong multiplier, and a power cut like a dead meter.

## The idea that worked

Heaters switch kilowatts at known minutes. A sound meter moves one watt for each, whatever else is on it. So an odd *level* only raises a question, and names the one wrong gain that would explain it.
The measured gain then gives the odds between that and 1. The level alone never sets a meter aside.

## What was tried

The checks were replayed over simulated nights, with `experiments/meterreplay`. These are sound meters that were ever suspect, of 600 in each scenario.

| Step | northmere | deep-cold | untidy |
|---|---|---|---|
| The gain alone may name a meter as unrelated, with no step counting for over a fifteenth of the rating | 22 | 93 | 48, in half the night |
| It must also have a restless level; 4% of the devices' draw counts as noise; an unusual level needs 6 spreads, not 3.5 | 0 | 0 | 3 |
| The same, with the gain from energy counters in place of reported power | 0 | 0 | 549 |
| The same, with half of each | 0 | 0 | 228 |
| Reported power, only the changes that came promptly, in steps of 4 minutes, and shorter odds for unrelated | 0 | 0 | 4 |
| Unrelated also needs a misfit 2.5 times the meter's own usual one, and unusual a longer run | 0 | 0 | 0 |

Counters in steps of 100 Wh are noise of 6 kW in a minute, and noise in a regressor pulls the gain to zero. Late reports do the same. Leaving a late change out moves its error to the other side of the
regression, where it does no such harm: the gain of sound meters is 0.86 to 0.99 in northmere, and 0.75 to 0.90 in untidy, in steps of 3 minutes.

That last row was tuned on its own sample. On another seed, 5 of 3,416 meters were suspect: flukes of four or five steps, and one burst of 44 kW. A level that crept up now needs eight steps, *unrelated*
must hold for 12 minutes, and a spike must pass the rating. On a third seed, run whole and only once, none of 3,416 was.

The price is in what is named within an hour, from the same replay:

| Fault | northmere | real-homes | untidy |
|---|---|---|---|
| Reversed | 96% | 98% | 88% |
| Times 0.25 | 89% | 89% | 68% |
| Times 0.6 | 60% | 25% | 1% |
| Times 1.2 | 0% | 0% | 0% |
| Times 1.5 | 81% | 46% | 33% |
| Times 3 | 92% | 91% | 92% |
| Another transformer's | 15% | 2% | 3% |

With unusual at 5 spreads and steps of 5 minutes, times 1.2 was named for 51% in northmere, but 6 of 600 sound meters in untidy were too. Twenty heaters switch about twenty times an hour, which fixes a gain to about 0.2. No threshold
gets round that. So safety does not rest on naming: a low level is ignored until it is borne out, and even an ordinary lull earns only 1.5 spreads.

## Another transformer's meter

Swapped meters were most of the twin streets' misses. A gain remembers 80 minutes, so a sound past outvotes the first hour of a swap. Log odds that never fall below zero (a CUSUM) forget that past. These were the first tries, which [a finer check](a-meters-fingerprint.md) has replaced.

| Tried, on replayed nights | What happened |
|---|---|
| Odds from all unexplained steps, alone | A swap gives 3 to 9 nats in its first hour, and sound meters reach 10 to 260. No threshold parts them |
| The same, if the level is restless too | 5 of 270 sound meters in real-homes: a busy spell of appliances gives odds with no heater switching |
| Only the heaters' steps that the meter missed, with a restless level. **Kept** | Named within three hours about doubles, from 11-57% to 27-71% at a threshold of 6; the counters below and a threshold of 7 give some of that back. Within one hour it hardly moves |
| Unexplained steps too, weighted by how rare bursts have been | 47 of 300 in deep-cold, where reported power and the meter disagree. None once a step may be explained by the counters instead |
| That, only on a street that has been quiet for a day. **Kept** | It closes most of the twin streets' misses. Calling a street quiet when its misfit is under 0.7 of its heaters' steps passed every single night, and then named 3 of 151 sound meters over 55 hours. It is now 0.45 |
| Holding headroom back at low odds, without naming the meter | Fewer rises, but on 120 seeds 11 faults cost kW unnamed, against 4 |

I first judged false alarms by one night, which is too short for any check that learns. With these, falls of 15% of the rating counted as leaps, and an allowance of 3.5 spreads for 2.5, the twin streets' misses of
the three properties went from 17, 7 and 13 to 6, 0 and 4, under the planner of that time. The allowance alone ended the rises under a frozen meter. Firm kW a home went from 1.117 to 1.116 in slow-meters, where a quarter of the meters freeze.
Counting rises of 15% as leaps too spoiled the forecast of 200 homes that set back together.

## Wrong guesses

- **Doubt as more load.** The allowance for a doubted source was first added to the other load. On twin streets that *raised* committed headroom: the planner shrinks the reserve of a transformer
  that would pass its limit anyway, and the allowance made it one. It would also have raised the feeder's ceiling. It is now added to the reserve, after that rule.
- **The colder of two forecasts is the safer.** It is not, for the same reason: a false 20 °C of cold raised headroom by 3 to 5 kW. The models keep the earlier forecast, and the colder one only adds to the reserve.
- **Holding the forecast from the present hour.** Lessons look a few minutes back, and at each hour read the feed in Fahrenheit. Two past hours are held too.
- **A flat 2 °C of doubt for a stale forecast** took a very tight street from over 50% of the optimum to 40%. It is now what the last known night was colder by.
- **A leap down is a fault.** Under passing clouds, a street that exports 110 kW leaps through the mirror of its load, and at sunset rises like a running total. A leap now counts only from a steady level, and only while the scale holds.

## Corrections

A profile is running means, which cannot unlearn. The choice was between subtracting a reading's estimated share, and keeping what was learned from. The scatter cannot be subtracted, and a history
in watts ruins it, so each transformer keeps 14 days of hourly load, devices' draw, their rating and the temperature. That is 2.7 KB of memory, and 1.6 KB in each save with a week in it. The rating is there
so that newly enrolled homes, or a history without devices, do not make a sound meter look low.

## What it costs

Memory for a transformer's other load went from 4.1 to 8.4 KB, a save of it and 20 houses from 7.1 to 8.9 KB, and a reading from 0.1 to about 0.6 µs. Firm kW a home, before and after, on the second seed and before its last tuning:

| Scenario | Transformers | Before | After |
|---|---|---|---|
| northmere | 1,022 | 1.149 | 1.151 |
| deep-cold | 1,022 | 0.537 | 0.537 |
| untidy | 1,022 | 0.756 | 0.758 |
| real-homes | 270 | 0.735 | 0.741 |
| burlington | 80 | 0.225 | 0.233 (admitted fell from 0.217 to 0.211) |
| slow-meters, with a quarter frozen | 80 | 1.045 | 1.045 |
| neighbours | 160 | 0.849 | 0.848 |
| electric-cars | 80 | 0.413 | 0.411 |

## The checks as a whole

**Bad data.** `go test ./internal/decide/planner -run CorruptData -corruptions 600 -v` runs twin streets, and corrupts the meters or the forecast of one: 2,200 sources in all.

| Property | Held for | The exceptions |
|---|---|---|
| Committed headroom rises by no more than the reserve | 2,196 | 4 meters that read 2% to 16% low. It rose by up to 1.2 kW more than the reserve |
| It does not rise at all once the source is suspect | All | |
| A fault that costs a tenth of a transformer's cut is named within an hour of that | All | |

A meter that reads up to a fifth low does that more often on a transformer that is near its limit: on a quarter of 400, by up to 7 kW.

Those streets are quiet. On simulated nights with real appliances, another transformer's meter is named within an hour for 15% to 31% of streets, and one that reads 40% low for 51% to 69%.

**Sound data.** On a night of `northmere` and one of `real-homes`, none of 586 meters was ever suspect.
`experiments/meterreplay` counts them.

**The view.** With 600,000 homes on one server and half of their 30,000 meters doubted, `GET /v1/quality` takes 0.03 to 0.11 s, and a batch with a reading from each meter 0.6 s.

**Cost**, for each transformer of 20 homes: 0.5 to 0.7 µs a reading on an AMD EPYC core (`go test ./internal/decide/forecast -bench 'Meter$'`), 8.4 KB of memory with its models of other load, and 8.9 KB in each save with its houses' models.

A meter that has been wrongly scaled from the start is judged on three days' gain, leaving out hours of protecting turns. With under five meters on its feeder, the gain must be over 1.55 or under 0.55, and with under 20 heaters further out. If it is low, all that the meter taught is forgotten.
A meter that stays at zero is not frozen while batteries cover the load. A leap that is too small to be named a spike still teaches nothing.
