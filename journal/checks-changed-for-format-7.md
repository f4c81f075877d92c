# The checks that changed for format 7

A test that is replaced must be as strict as the old one, and be checked by someone who did not write the change. This is that check, of every test, guard and scenario that differs from 5446114d. Where reading left doubt, a bug was planted with `go test -overlay`. If the new test missed it, the same bug was planted in 5446114d, to see whether the old one did too.

## The judge and the world

Nothing was softened. No old guard's limit or arithmetic moved, no old scenario changed, and the judge treats cars and pickups as it did.

| Change | Planted or measured | Verdict |
|---|---|---|
| The guard `overshoot` | 116% for 115, and 0.075 kW for 0.07: each caught | It is as defined. An emergency cut counts as asking for all of its load, and is not judged by `armed_by_start`. No older scenario could make one |
| Drawn nights give relays behind hubs no lockout | That test's street breaks its caps 23 times with 5446114d | An old fault, with an open bug and its test. The nights' "no promise broken" does not cover this pair, or hubs beside changes of setpoint |
| `sim/live`, and tests whose devices have no clocks, vouch for the hosts | Hosts always believed: three tests of the default fail | They play what they played before. No live run meets the new default |
| `sim/cluster` lets an emergency cut move up after a refused one | Read | Sound. It must still begin sooner than the one that it replaces, which no retry does |

## Weaker, and repaired

| Check | What it had lost | Now |
|---|---|---|
| [Plans that take over](bugs/take_over_passes_limit.md) | With the old bug put back, the old test failed and both new ones passed. Its peaks are much like those of the fault that remains | Time over the limit is bounded too: 12 minutes a street, and 142 with the bug |
| Old saves lose no field | Its successor only decoded them | They are compared with what 5446114d made of them, and are equal. A dropped field is caught |
| A cancel whose timers are all lost | Any end up to the present passed, and promises were not compared | It must equal a cancel on the right time, made when homes could first hear. A date three minutes early is caught |
| Recorded figures | Three ordinary tests passed only because their records were over a guard | Each names its open bug, and a record that is over its limit fails any test that names none |
| [A lowered ask](bugs/lowered_ask_keeps_every_home.md) | The call two minutes after a reboot was dropped. It keeps 18 homes for 7 | That is an expected failure. The old bug keeps 40, and is caught |
| A recovery on batteries | Only a mean was left at six hours | One street of five may be under 20 °C, and none under 19.7. One is at 19.85, and was at 20.50. The old bug is caught |
| Withdrawals after a restore | Only a roomy street was left | The tight one is back. It takes 220 minutes, as in 5446114d at level 6, so it is allowed 300 for the old 150 |

I took the recorded failures for regressions that a new record had hidden. They are not: the old tests passed on one lucky deal of their links.

| Four deals, or five seeds | 5446114d | Now |
|---|---|---|
| Tanks and cars with no servers: transformers overloaded, where one may be | 1, 3, 3, 2 | 1, 3, 3, 2 |
| A morning cut's peak, where 103% may be | 102.6, 103.7, 104.2, 102.4 | 103.6, 103.1, 103.5, 102.8 |
| A night cut with tanks and cars: time over the limit, in percent | 110.6, 102.9, 109.7, 116.0, 105.2 | 108.1, 104.9, 110.1, 117.0, 107.1 |

## Still looser

A recorded figure may pass its record by three standard errors of luck. Of 366 recorded shares of the old guards, 34 are within their limits but so near that this lets them pass those. A small change for the worse can hide there, and a change to `recorded.json` needs reading like a change to a test. The drawn nights, and the bound on drift over all named scenarios, are what make up for it.

A cut that no plan bears out after a restore must now be held, where it had to be paid. That is [the new rule](rows-held-for-a-ruling.md), and holding nothing is caught by three tests.

## As strict as before

| Check | Planted or measured |
|---|---|
| Mixed events, on an evener fleet | A programme's limits ignored: caught. Earlier promises ignored: missed, as by the old test. The old fleet passes the old rule for promises on 150 seeds, and the old bound on cooling passes the usual 12 |
| Checkpoints, 4 states for 2 | Each of three deletions left out: caught |
| A shared meter | Its nameplate believed: caught. No learning under plans: missed, as by the old test. It even mends the fault that remains on five streets, which is a lead for [that bug](bugs/mute_unit_on_shared_meter_paid_twice.md) |
| First plans, by their record | Cold homes freed together: caught. No margin: caught with tanks and cars, and missed in deep cold, as by the old test |
| A cancel in a pickup | No take-over: caught |
| A freeze, in the acceptance run | A longer cut allowed: caught |
| Tests of running at levels 4 and 5 | Read. Their subject is gone |
| [Old seeds as scripts](scripts-of-old-failures.md) | Read. The seeds no longer played their faults at all |

## New tests that had not been seen to fail

Each of these fixes was undone, and its test failed: the provider's own reason, a refusal and an unclear answer taken for an outage, five minutes after a refusal, time given back by a yes, cards, `ws`, a charger that waits, panels (in the driver and the steward), a hub that is killed as it stops, MQTT's refusal and packet size, a stall in a rotation, OpenADR's `kW`, lower case, program's units and feeders, both deploy files, and both changes of clocks.

One had no test: `kW` in a report's descriptor. It has now.

## Since ee2e7a83: steering, holdouts, timed holds and workers

Every removed or changed line of a test, the judge, the world and the simulated cluster was read. No bugs were planted. Figures are from single runs.

No old scenario changed, and no old guard's limit. The world's new parts are off unless a scenario asks for them. A test that lost its record is held to its limit. Of the new `recorded.json`, only figures that passed a limit were looked for. The oracle's cases were not read.

### The judge

| Check | Found | Verdict |
|---|---|---|
| `tracked` | It is as defined. Only whole periods count, so a target that is replaced within ten minutes is never judged by it. No test requires it to pass: `TestACutFollowsItsTarget` wants 75% of periods for the guard's 90, on half of `follow` | Right, and not yet enforced |
| `delivered` and `overshoot` | An event whose target never moved, or whose new targets were refused, has the same series as before. For five minutes after a move, anything between the two targets passes | As strict |
| A timed hold's charge | It keeps its normal draw, its end is a restart of 15 to 65 minutes from five minutes early, and each hold counts until an acknowledgement rules it out. Ordinary cycles are left to the guards on true load. What cold walls take is read from the plan, so a plan that books none passes | Right, but for the walls |
| Who gets that charge | Any plan with a hold, since the judge is not told a device's abilities. A heater with firmware would obey its caps and fall behind, and the judge would count no debt. The ledger does not ask either: only the planner keeps holds from such heaters. Their caps and floors are still checked | **Weaker**, if the planner errs |
| Caps of timed thermostats | The world logs no draw against them. It goes by the device's true kind, so it excuses no other | Rightly changed |

### Weaker, and left so

| Check | What it lost |
|---|---|
| `TestARestartLeavesACutAndItsReportAsTheyWere` | It compares means of three seeds, since its one seed failed: the report fell by 0.076 kW a home, where 0.07 is allowed. That is a bias, and not only chance. On seeds 1 to 4 it falls by 0.076, 0.061, 0.026 and 0.069, and at ee2e7a83 by 0.049, 0.065, 0 and 0.047. On seed 0, which neither test plays, the cut itself falls by 0.25, as it did then |
| `TestHeatPumpsThatFallShortOfTheirNameplatesRecoverInTime` | Its floor went from 0.5 to 0.4 kW. By its author's figures, four of six seeds missed the old floor before, so that was luck. But the mean promise also fell, from 0.49 to 0.45, and the new floor hides that. Three seeds and a check of delivery are gains |
| `TestAFlickerCostsTheBaselineOfWholeDegreesLittle` | The bug was to close at 10%. It closed at 10.4%, with a bound of 12. As a guard against getting worse, that is far stricter than the old 35% |
| `TestALightAskIsNotOvershot` | It bounds one seed's mean over the cut, where its forerunner used the guard's quarter hours. On the old scenario, one of the three seeds still fails `overshoot`, with 0.163 kW a home for 0.07 |
| `TestALargeFeederOfInvertersWithCoarseSensorsPassesItsGuards/evening` | It passed `reported` at 0.96 of the limit, and is now expected to fail it at 1.44. That is [a regression, filed as an open bug](bugs/steered_cut_of_coarse_inverters_misreported.md) |
| The records of named scenarios | Five guards that passed are now recorded as failing, so `TestGuardsHoldInEveryKindOfScenario` accepts that. As shares of their limits: `two-peaks`, `delivered`, from 0.47 to 1.38; `two-peaks-one-feeder`, `feeder_rebound`, 0.29 to 2.28; `untidy`, `delivered`, 0 to 1.29, and `reported`, 0.73 to 2.00; `low-watts`, `recovery`, 0.89 to 1.02. The two new timed scenarios each fail a guard too |
| Pay under protection, after an outage | The bug was to close at a tenth. It is allowed 50 kWh over some 75 given, and is 24 over |
| A late heater's pay | It may be 110% of a sound one's, where 100% was the most. It is 102%. The least rose from 60% to 90% |
| The acceptance run's copies | While a steered cut lasts, a copy may expect anything up to 1.32 times its promise, where it had to match. Promises are still compared exactly |
| Promises in `sim/cluster` | An event that is sent a new target leaves two checks of its promise for good, as a shortened one does, even if the target is raised or refused |

### Weaker, and repaired

| Check | What it had lost | Now |
|---|---|---|
| Faults on workers | Each one put off the bounds on orders and on answers by 5 s, even a drain, a move or an orderly stop | Only a kill, a pause, a cut link or a spoiled copy does. `TestWorkers` passes, and its orders on 40 seeds |
| A shape's shallow first step | It allowed 0.95 kW, and the bug was to close at 0.875 | 0.875. It gives 0.864 |
| A night cut's recovery | A peak of 100%, where the bug was to close at 99 | 99. It is 98.3 |
| Light houses on a level load | A mean of 104%, for 103 | 103. It is 100.4 |
| Pay under protection, when tight or after a flicker | 25 and 30 kWh, where a tenth is about 20 | 20. They are 6 and 10 over |

A fault on a worker still excuses every shard, even if that worker owns none. Where faults come every 3 s, the bound of 8 s seldom applies until they stop.

### Rightly changed, or as strict

| Check | Why |
|---|---|
| The other excuses for workers | Runs with no workers are judged as before. A refused event is passed over only where a spoiled copy was found. Epochs go unchecked only after a restore on a clock that was ahead |
| Frosting heat pumps, coarse inverters, both shared meters, and late figures that are cleared | Each expected failure became an ordinary test, at the very limit that it named |
| A cancelled cut after a restore, and stored backups | A restored cluster now begins at the latest level. The cut must be held, and the answers must still be the same |
| A heater back from gas | The old cases stand. A new one is an expected failure, of a bug that was open |
| OpenADR's update of a running cut | A flat one is now a new target, and has its own tests. A shaped one is still refused |
| Mixed holds, and the seeded shifts and seasons | They gained holdouts or new targets, so their seeds play differently |
| The console's dialogs | One test now waits for a rival's cancel to reach the shards, and lost no assertion. The dialog for a new target is listed with a reason, and not tried against a change |
| Wording, columns, metrics and stubs | Read. They follow the product, and are compared as exactly as before |

## Since 6503ddf9: the bridge, samples and the check after bookings

Every removed or changed line of a test, the judge, the world, the scenarios and the records was read, commit by commit, so that a new test which was loosened later shows too. Figures are from single runs. The estimate's fitting and the stand-in cloud were not read.

No old guard's limit or arithmetic moved. The world of devices with firmware is as it was.

### Weaker, and left so

| Check | What it lost |
|---|---|
| The records of named scenarios | Two guards that passed were recorded as failing: `burlington-notice`, `debt`, from 0.92 to 1.05 of its limit, and `cold-week`, `reported`, from 0.78 to 1.20. `two-peaks` went from 1.38 to 1.71 on `delivered`, and `two-peaks-one-feeder` from 2.28 to 2.60 on `feeder_rebound` |
| `booked_peak`, which is new | At first any finding failed a recorded test. It is now a figure that stops at 2, with a luck of 0.4. So a record of 0 allows 1.2: a peak of 106% on every deal, or one of any height on two deals of four. A record over 1 allows more than 2, so that scenario can never fail it, and is never asked to leave the list of known failures. The guard also takes the planner's word. The way from there to the judge is tried only by an open bug's test, and the alarm `new_peak` by none |
| The judging of a real bridge, which is new | A plan now counts as stored only once its hold stands alone, and the caps of the plan before it apply until then. A thermostat that shows no hold is taken to have followed one that landed earlier. The acknowledgement of a plan that was not overheard is checked only if it later is. No false answer was planted to try them |
| `TestALargeEventIsSizedOnceForItsOfferAndTheRoundsAfterIt`, which is new | Its one cut is 5.4% out, where 3% was allowed. The 3% now applies to the sum of three cuts, which left each with no bound. Each is now held to 6% |
| `TestAColdNightsCallTakesFewSimulations` | The deepest ask may take 20 simulations with its next round, for 18, since the check after bookings adds two. It takes 19. The two other asks had been loosened too, and have their old bounds again |
| `TestACutThatCannotKeepItsMarginStillKeepsItsPromise`, which is new | It wanted 96% of a promise of 1.08 times the expected cut. It now wants 90% of 1.05 times, and gets 94%. The first form gets 92%, and fails. Without its fix it gets 29%, so it still catches that |
| The records, made again on eb3b91d7 | `night-event` is recorded as failing `recovery`, and five scenarios `booked_peak`. Five tests now expect a failure: three of `booked_peak`, a morning cut at 104.3% of its peak, and first plans alone, with 1.75 transformers overloaded for 1. So do three tests of reports, and one seed of the cluster simulation's orders. This row had no independent check |
| Drawn nights with new targets | A freeze now comes at least 45 minutes after the last of them, as after any booking. No night tries a target in a freeze, and seeds with both play differently |
| A live run's exports | One that breaks off is asked for up to ten times. So a live run no longer fails when a busy server cuts its answers short, and does not count how often |

### Weaker, and repaired

| Check | What it had lost | Now |
|---|---|---|
| `TestNoFullBatteryPutsOffTheEndOfAShortenedEvent` | Its seed 103 ends 30 minutes from the time shown, with the old bug or without, so that is not this bug. Only one of its three seeds still showed the bug | Two seeds that end over nine hours out with the bug replace 103, at the same 15 minutes. They may drift in turn, so a test of the rule itself, which no luck moves, stands beside it. The reviewer wrote both |
| The three tests of `device.Timed` | They were deleted for the bridge's seeded test, which is stronger in most ways. It caught a write that begins too late, an answer that denies a stored hold, and an acknowledgement before the hold is seen. It missed an open write that is not saved, and caps with no hold that are acknowledged | Two small tests catch those |
| `TestASectionIsSampledBesideAHoldoutOfTransformers` | Its 2% had moved from one offer to the sum of six | It holds for each of the six. The worst is 1.1% out |

### Rightly changed, or as strict

| Check | Why |
|---|---|
| A cancel before timed holds begin | It allowed 0.05 kW a home, which these homes pass with no call at all: 0.051. It allows 0.01 more than that. They give 0.049 |
| Timed thermostats in the world | A hold that is stored counts for the floor whatever its bridge believes, which is stricter. Writes still take up to five minutes and are never lost. But a look at the thermostat is instant and free, and a maker's allowance delays nothing unless `write_wait_min` is set. Only the bridge's own tests lose writes |
| The rival | It searches more settings, and calls homes with spare batteries first. It no longer tries a ramp of 300 minutes on shallow setbacks. Its figures are not comparable with older ones |
| `six-million` | It has eight workers, which make its work easier. It also has two minutes less notice, goes on for half an hour of the cut, and loses its site for 38 minutes for 4 |
| A recovery with time to spare | It follows the new rule, and bounds the load where it bounded the ceiling. All the room is now required at a debt of 0.24, for 0.2 |
| A brief cut on a level load | The expected failure became an ordinary test, at the very limit that it named |
| An amended event's overshoot | The expected failure is now held to its guard |
| A worker's strength | Its tests wait longer, as its memory is longer. Their bounds are the same |
| An hour on a cold morning | One refusal in 32 was allowed for a while. None is again |
| The estimate's page | Its second transformer is twice as large, since the first no longer headed the list of strained ones. No claim was dropped |
| The judge's `FirmByFeeder`, and backups in `sim/cluster` | Each passes over what made it panic: a feeder with no minute to judge, and a device that has moved to the other shard |
| Leans, corridors, hosts and wording | Read. They follow new signatures, with the same cases and limits |

### New tests

Twenty new tests of fixes were run on 53d0816d, in the simulator, forecast, settlement, auction, ledger, shard and replication. Nineteen fail there. The other, of a battery that rests at its usual charge, guards against a later fault, and fails when that is put back. None that was read asserts nothing.

`TestDrawnFleetsGiveWithinFifteenPercentOfTheirEstimates` is skipped unless it is given `-fleets`, so it guards nothing by itself. `TestBaseboardsBehindHubsStillDipFarBelowTheirPromise`, `TestPlansMadeInPreheatingStillEndInABookedPeak` and `TestRelaysThatOverstateByATenthStillGiveLessThanIsReported` expect open bugs, and have no bound on how much worse those may get.

## Held rows in the test of evidence

`TestADeviceIsNotPaidByFiguresThatAreFrozenLateOrNotBorneOut` now adds what rows hold before it sets them against the report, which counts that. It rules `electric` on sound homes, and allows 15% of their kWh to be held, in the one case with gas. That case's bound on pay fell from 25 kWh to 12.

## The check after bookings, again

| Check | Change |
|---|---|
| `booked_peak` | Stricter. It no longer stops at two allowances, so a run whose record is over 1 can fail. The owner reports a peak again whenever it grows by a point |
| The list of known failures | Stricter. A scenario whose record is zero must leave it, however great the guard's luck. `rooms` has left it |
| Its blame, when orders change | Narrower. Bookings answer for what the changed plans add under the new ceiling. An extension that only lowered the ceiling used to be blamed on them. The alarm is raised as before |
| Its bound, in the first 75 minutes of a recovery | Looser. It looks for the no-event peak until debts are judged, nine hours after the cut, as the documented ceiling does. It had looked eight. On night 21007 it said 109%, and with links then cut for good the judge found 101.6% |
| Its model | It counts the heat that tanks take before a cut, and no longer starts long-freed thermostats together as a second cut ends. [Both were errors](no-peak-at-the-end.md) |
| `TestPlansMadeInPreheatingStillEndInABookedPeak` | Replaced by strict tests, one of which cuts the links and judges what homes draw |

## A shard that runs out of time

`TestAShardThatRunsOutOfTimeOffersWhatItHas` takes 35 s over each feeder, for 28. The 90 s now run from the first offer, so at 28 all four feeders are in time. It expects the same.

## Checked independently: from 68cf4345 to 230e988d

The row above on the records of eb3b91d7 had no independent check, and nor had the last changes to the judging of a real bridge. Every changed line of a test, the world and `recorded.json` was read by someone who wrote none of them. The per-night figures in `nights.json` and the oracle's case were not.

| Check | As strict? | Why, and what became of it |
|---|---|---|
| Three expected failures of `booked_peak`, and five scenarios recorded as failing it | **No** | The figure stopped at 2, and each record allowed more than that, so none could fail by growing worse. The cap has since gone |
| A morning cut at 104.3% of its peak | No: it had passed. It was bounded by its record | Mended since, and an ordinary test again |
| First plans alone, with 1.75 of the allowance for overloads | No: it had passed. It is bounded by its record, but luck allows up to 3.7 | Still an open bug |
| Three reports that are further out | No: they had passed. Two are bounded by their records, and the third at 80% of the truth | Still an open bug |
| Seed 61 of the orders | No, but it excused only one message, with a figure under 12 kW | Mended since, and the excuse has gone |
| `night-event`, recorded as failing `recovery` at 2.14 | No | Mended since, and recorded as passing |
| The other records | Yes | Of those over a limit, two more rose: a thin morning's report from 0.084 to 0.09, and that of `half-delivered` from 4.19 to 4.22 of its limit. Three of `overshoot` fell by about half or more |
| Tanks and cars on first plans, and an amended event's overshoot | Stricter | Each expected failure is now held to every guard |
| The judging of a real bridge | Yes, for false answers | Two were planted. A bridge that acknowledges at its first look had 120 breaches, and one that does not wait for the older hold to go had 31. The old judge took a plan as stored once its hold landed, so by reading it would have passed the second |
| The estimate's test of drawn fleets, which needs `-fleets` | It replaced nothing | It is a way to measure, and about one fleet in six misses its 15%. `TestASimulatedFleetGivesWithinFifteenPercentOfTheEstimateFromItsFiles` holds one fleet to the same bound in every full run. So the claim for flawed fleets has no guard |
| Two expected failures with no bound | No | The light houses on timed holds have been mended since. The relays that overstate may now be reported 12% over, and are 8% over |

## Checked independently: since 230e988d

Every changed line of a test, the judge and the records was read. No bugs were planted.

| Check | Found | Now |
|---|---|---|
| Baseboards behind hubs | The bug was to close at 90% of the promise, and the new test took 85 | 90 again, which it passes |
| A cut on the next morning | The bug was to close at 0.7 of the guard's allowance, and the new test took all of it | 0.7 again, which it passes |
| A target's corridor | **Looser.** A small target may be steered up to 35 W a home above itself, where it had to be exact | Left so. It is the new rule, has a test of its own, and is half of what `tracked` allows |
| A holdout with figures in doubt | Looser on purpose: a few held kWh no longer void it | Both sides of that are tested |
| A holdout after offline reboots | It was to close at 0.15 kW a home, and is held to 0.1 either way. A quarter hour may be 0.2 out, which is far over the guard | Stricter than promised |
| A cut on a wrong time | The old test was to close once over 6 kWh were paid. The new one also accepts a cut that is held for a ruling | That is the new rule. It has 72 cases for one, and pay must be within 15% |
| Held rows in the test of evidence | The test itself rules rightly for sound homes, so it shows what pay can be and not what it is with no ruling. At most 15% may be held | Sound |
| The check after bookings | As its author says above. Its longer look for the no-event peak can only lower what it reports, and the judge's own `feeder_rebound` is as it was | Sound |
| A small event's make-up, light houses on timed holds, a stale OpenADR bridge, seed 61 | Each expected failure became an ordinary test, at the limit that it named | As strict |
| A shard that runs out of time | Its feeders are slower, so that one still misses the later deadline | As strict |

`TestALimitThatComesDuringACutMakesNoNewPeak` keeps all its bounds, and now also fails once its seed keeps the limit, so that the open bug is closed then.

## After the last independent check

| Check | Change | Why |
|---|---|---|
| The record of `two-peaks` | **Looser.** `overshoot` went from 1.589 to 1.862 of its allowance | It failed at 1.791 over four deals, where 1.778 was allowed. The change is real, and [is listed](bugs/second_peak_misses_its_guards.md). Behaviour was frozen by then |
| The outside check's dating of answers to timed holds | An answer from around a restart of all servers is bounded by the next date that is over 2 s of real time later, and not by any later date | The check was wrong, and failed CI and 4 of 10 further runs. While the time is not known, the record bears the last time that was, as [the manual says](../docs/time.md). That differed by up to 3 s of the cluster's clock between entries, and the check took one such date for the time's return. In each of the four, the time came back or the hold was stored only afterwards. The ten records were judged again. An independent reading agreed, and had the change narrowed to answers that are dated within 2 s of the restart |
