# What a recovery looks ahead to

## The problem

[Keeping room in hand](only-the-room-that-is-needed.md) went by the guards, which are judged nine hours after a cut. What is owed then must still be repaid: by the time that plans end, or that cars are due.
I logged each whole round's ceiling, expected load, verdict and held share by kind of device, beside the true load and the twin's. Each figure is one run of one feeder of about 1,000 homes.

## The choice, and each part's gain

The verdict counts the homes that will be *hurried*: a heater that is freed only because its plan's time is up, or a car that still wants power with an hour and a half left. A car counts as two. Less room is kept from 5% of homes, and none from 10%.

| Change | On | Before | After |
|---|---|---|---|
| Hurried heaters count | A cut of 90 minutes at 06:09, seed 516 | 104.6%; 8.7 hours under a plan | 99.8%; 6.8 |
| | `night-event` | Recovery in 778 minutes; debt of 0.25 °C over four deals | Late on most of four deals still; 0.20 |
| With a higher load to come, the peak so far counts in full, and not at 97% | `night-event` | | Late on one deal of three |
| And all the room that meters show is used | The same | 3.6 to 4.2% of homes cold at the end | Late on none of four; 2.6 to 3.7% |
| Hurried cars count | Drawn night 51 | 107.2% | 97.7% |
| A peak that has passed is remembered for a day, and not 12 hours | Drawn night 70, with two cuts | 459 minutes; debt of 0.36 °C; 104.1% | 320; 0.15; 104.9% |

The first row and the last also had the second rule below, which was then dropped. None changed what was admitted.

Two more causes have entries of their own: [batteries that were freed for the sun](bugs/batteries_freed_for_the_sun_make_a_peak.md), and [homes behind hubs that were held for preheating](bugs/hubs_held_for_preheating.md).

## Results

These are the nights of [the earlier entry](only-the-room-that-is-needed.md), and count those that fail any of `feeder_rebound`, `added_overload`, `recovery` and `debt`. They were traced before, so they are not fresh. No whole set of 5,200 homes was played.

| Nights | Code | Failed | Highest peak |
|---|---|---|---|
| 40 calm from 5000, of 1,040 homes | 37 with the table above and the batteries' mend; three with its first and last rows | 3: 5011, 5030 and 5037 | 107.2% |
| The 12 rough from 6000 that have an outage, of 320 homes | Before the peak so far counted in full; half of them before cars counted | 7, all on `recovery` | 102.2% |
| Four calm ones of 5,200 homes, chosen for having failed at some size | With all of it | 5037 on all four, and 5011 on `added_overload`. 5028 and 5030 pass | 108.3% |

## Tried and dropped

| Tried | Result |
|---|---|
| Preheating stays under the peak by 15% of the rise to it | Night 9516 no longer passed 103% in preheating, but reached 105.5% later. Not worth a risk to promises with notice |
| Preheating for a second cut keeps 2% under the peak, as for a first | Night 70: 104.9 → 104.0%, and 1% less was admitted |
| The weather's audit stands still after an outage in a recovery | Its error changed sign: from -3 to +2 °C on 6005, and -3.6 to +1.5 on 6017. Recovery went from 561 to 516 minutes, and 439 to 419 |
| Diaries outlast an outage of 90 minutes, and not 30 | The error was +4 °C on 6005, and +0.7 on 6017. Recovery took 494 and 418 minutes |

## What binds now

- **The no-event peak is misjudged.** The ceiling was over the true peak by 3% on 5030 and night 70, 6% on 5037 and 21035, and 9% on 9516. The first two came from the estimate of a peak that had passed under a cut. A recovery that needs all of its room then runs at the wrong level for hours, and meters cannot show that.
- **A second cut's ceiling holds from the end of the first.** On night 31004, with cuts at 16:00 and 02:00, it rose from 2,160 to 3,450 kW as the first ended, for a morning peak after setbacks that was ten hours off. The feeder reached 109%. So distant a peak counts in full there, where a single cut's counts at 97%. Nothing was tried.
- **Outages.** A cut is sized to use its room, and an outage takes both heat and time. The seven that failed lost power for 20 to 65 minutes. [The forecast adds to that](bugs/outage_in_recovery_keeps_homes_cold.md).
- **Transformers of five homes.** 5011 overloaded 3 of 208, where two are allowed, and 25 at 5,200 homes. That is not traced. On 21005 they have no room for five hours after the cut, and its homes are behind hubs.
- **Sunshine is still held back twice** at midday: night 10 had no room on its transformers while its twin drew a tenth of its peak. It recovered in 391 minutes at first, and in 276 at the end.

## Wrong guesses

- **That no room should be kept where a higher peak is to come.** I did not try it, since night 51 failed in the same way with no such peak. What the three share is a deadline.
- **That the simulation's own overshoot would do.** Keeping no room once it passed its ceiling by 2% left night 51 at 107.2%. Until four hours before, it had the cars finish just in time, and by then the room was gone.
- **That one deal showed `night-event` mended.** Its recovery is nil or 13 hours, by whether the cold share touches 5% in the last hour. The first change passed on the one deal that I had traced, and failed on those that are recorded. Its feeder has 100 kW to spare all day, so the 45 kW that were expected and never drawn decided it.
