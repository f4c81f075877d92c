# The echo, from the home itself

## The problem

After a flicker, thermostats switch together for hours, and a cut in those hours is measured against that echo. Its phase depends on how they came back: at rest, as they were, or by their setpoint.
The twin knew two of those kinds, and learned which from heaters that were running, had fine sensors, and were heard within 13 minutes of a noted power cut. In every other case it guessed, and an hour's baseline was up to 63% out.

## Options

| Option | Outcome |
|---|---|
| A third kind, learned from idle heaters | Not built. It mends one of the four cases below, and a fourth kind would need another |
| Correct held homes by the draw of those that are not held | Not built. A cut at full depth holds them all, and the promise is made before any are held |
| While a home is free, put its twin where the home is seen to be | Chosen. A home that no plan has touched is its own no-event home, so no kind need be known |
| The same, but for a coarse sensor only at its own switches, which mark the deadband's edges | No better: 3 to 4% against 3% for half degrees, and 9 to 22% against 9 to 20% for whole ones |

The twin rejoins its home once the compressor has rested, and then each quarter hour, while the room is inside its deadband. Kinds are still learned, for homes that were under a plan as the power returned.

## Results

A street of 300 resistance heaters is held for two hours, 30 to 180 minutes after a flicker. Each cell is the root mean square error of eight hours' baselines, in percent, before and after.

| Thermostats come back | Fine sensors | No note of the power cut | No owner for 15 minutes | Half degrees | Whole degrees |
|---|---|---|---|---|---|
| At rest | 2, 1 | 2, 1 | 1, 1 | 7, 3 | 14, 15 |
| As they were | 2, 0 | 24, 1 | 23, 0 | 6, 3 | 24, 11 |
| By their setpoint | 18, 0 | 29, 1 | 29, 0 | 21, 2 | 28, 8 |

The coarse sensors had reported for eight hours, and the others for two. With no flicker at all, whole degrees are 5% out. After only two hours they are 9% out with none, and 9 to 20% with one.

On a real server, with 120 heat pumps and an hour's cut an hour after the flicker, in kW:

| Thermostats | Before: promised, given, paid | After |
|---|---|---|
| By their setpoint | 126, 91, 142 | 107, 133, 133 |
| The same, on another seed | 125, 73, 143 | 107, 132, 131 |
| The same, with no rest | 127, 71, 140 | 73, 113, 113 |
| As they were | 114, 144, 142 | 100, 137, 136 |

The last row is the cost: where the guess was right, the promise fell by 12%. I take that to be the dip in the street's own cycles, which the twins now follow, but did not check it.
In four simulated evenings of 800 mixed homes with a flicker, of the two known kinds, the promise moved by under 2%, and the report stayed within 1% of the truth. In `every-fault` the feeder's rebound went from 101.9% to 102.8%, and `pickup` and `power-cut` did not move.

## What is left

The errors of whole degrees turned out to be [the audit's](bugs/flicker_hours_before_cut_skews_pay.md), and are now within 10%. A home that is held from the flicker until the cut shows nothing. Only homes that are left out of the cut, or meters, can mend that.
