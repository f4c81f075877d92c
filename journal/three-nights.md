# Three nights of deep cold

`protect-three-nights` left 24.6% of the time over the limit, and its aim is 22. [The manual](../docs/performance.md#protection) has today's figure.

## What binds

On a transformer whose mean load is over its limit, it is a matter of energy. Quarter-hours that were kept ran at 96.7% of the limit, and those given up at 122.6%. Each run of those also costs ten minutes more than its length, which was 15% of all the time.

## Tried

Figures are for 400 homes, mostly in the hills, over 50 hours, on one seed. Any change at all moves them by about a point.

| Change, by itself | Time over | Homes cold | Kept |
|---|---|---|---|
| None | 27.5% | 4.2% | |
| A house's sag follows its time constant | 25.8 | 7.0 | At first. [It was undone](#the-sag-was-undone) |
| Batteries take back supply that bought no whole turn | 26.7 | 3.5 | Yes |
| Steps are given up beside others | 27.4 | 3.0 | Yes |
| Batteries charge within the same margin as heaters | 27.2 | 3.2 | Yes |
| Steps are given up from 12 hours before, not 3 | 26.9 | 2.5 | No: nothing beside the rest |
| Batteries refill up to the usual peak in steps given up | 27.1 | 3.8 | No: the overload is higher |
| A weak heater's home is taken not to swing | 26.9 | 4.0 | No |
| Twice the allowance of cold homes | 27.0 | 6.5 | No |
| Half the margin, with the longer reach | 28.8 | 2.8 | No |
| A home owes no more than the ledger says, with batteries spared | 17.6 | 13.2 | No: the ledger forgives an eighth, so chills went unseen |

Those first four took 760 homes from 21.0 and 18.5% to about 17.5 and 15, on two seeds.

## How the cause was found

No tuning helped, and more room in the steps that were kept only lowered the load in the others. So steps were not being given up for lack of energy.
Printing each home's lack showed it jump from 0.3 °C to 1.8 at midday, in homes that had missed no turn. The sag had been the lesser of where the house would settle in the present weather, and where it was when last left alone.
A house takes two days to settle. Each afternoon the planner blamed itself for the night's sag, and gave up the limit for homes that were running flat out already.

## A wrong guess

Looking again only at readings 2.8 standard deviations above the forecast saved a quarter of the plans. With cars that nobody controls, it took the time over the limit from 1.4 and 11.0% to 5.6 and 15.7, so it went.

## The sag was undone

Following the sag took five full runs to 20.9%. But the table's second column had been a warning: whatever is put down to a weak heater is not made up.
In `cold-week` homes are under plans for days, so nothing corrects the model, and over 5% were still cold ten hours after the first evening's peak.

| `cold-week`, seed 8401 | Recovery after the first two peaks, minutes |
|---|---|
| Before | 7, 9 |
| With the sag followed | 93, 389 |
| With later changes to the planner too | 77, and not within 600 |
| Those later changes alone | 7, 10 |

An eighth of that grid did not show it, and nor had the scaled-down run among the tests. Comfort comes before a few points of time over the limit, so the old rule is back. A better one would follow the sag only as far as the home's own room bears it out.
