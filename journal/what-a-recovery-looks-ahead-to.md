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

## Wrong guesses

- **That no room should be kept where a higher peak is to come.** I did not try it, since night 51 failed in the same way with no such peak. What the three share is a deadline.
- **That the simulation's own overshoot would do.** Keeping no room once it passed its ceiling by 2% left night 51 at 107.2%. Until four hours before, it had the cars finish just in time, and by then the room was gone.
- **That one deal showed `night-event` mended.** Its recovery is nil or 13 hours, by whether the cold share touches 5% in the last hour. The first change passed on the one deal that I had traced, and failed on those that are recorded. Its feeder has 100 kW to spare all day, so the 45 kW that were expected and never drawn decided it.
