# Histories that lack a part

The rule wanted: any part of a history that a utility really has leaves it no worse off than none.

## Meters without devices

Heaters that an hour lacked stayed in other load, and were then forecast again. A street of 40 kW was forecast at 66 to 71, and every call was refused.
A kept hour now notes the rating that it lacks. Those heaters' modelled draw is taken off at each fit, so the hour improves as they are learned. The forecast is 40 kW, and 53.5 kW are admitted, against about 48 with no history.

Other load with 2.5 standard deviations, at its highest in six hours, in kW. Each row adds to the one above.

| | 20 homes: 30 minutes on | 3.5 hours | 27 hours | 5 homes: 30 minutes |
|---|---|---|---|---|
| No history | 37.2 | 37.1 | 24.7 | 10.1 |
| Modelled draw taken off, and measured days displace such hours | 46.0 | 44.5 | 27.4 | 23.3 |
| The heaters' cycles taken out of the variance, and smoothed out of the means | 38.3 | 31.4 | 25.0 | 13.1 |
| The mean weighed against the live meter's level | at most 37.9 | at most 37.9 | at most 25.2 | 11.8 |

I expected the first step to be enough. But the cycles of heaters that are not subtracted hour by hour pass for a noisy street.

That left five homes 17% worse off than with no history, and eight 18% worse off on the next day. I blamed luck in the daily curve, but shrinking that towards its mean gained only 2 or 3 points, and would flatten real peaks, so it was dropped.
The cause was the weekend's shape, which is learned from single hours: two days' luck agreed, and raised one hour by 40%. Such an hour must now stand clear of what the cycles could give.
Five and eight homes are then 1% and 4% better off than with none. Two or three homes are still up to 8% worse off on their first day.

A device that is enrolled after the import is not taken off, since it may be new load.

## Exact histories that were thrown out

Of 47 modelled Vermont homes, each on its own meter, 25 were `unrelated`. Their heaters modulate, and so move only as appliances warm the house: against the meter, with gains down to -6.
The test supposed that heaters move by themselves. Asking that their swings be a third of the meter's would pass heat pumps, but not resistance heat. Asking that they be large for the heaters' own mean draw passes both:
none of 1,692 streets of 1 to 20 such homes is set aside. A swapped meter on such a street now passes too.

## Zeros for gaps, and gaps for zeros

Both were to be judged in the forecast. But a file's series are averaged to the coarsest of them before that, so they are mended as they are read.
A gap is a rest if the device never gives a zero, and the rows beside gaps are low, or it often comes near zero, or only ever runs flat out, or the devices would pass their meter.
The first sign alone missed about one random thermostat in seven, mostly with hourly rows. An hourly series that cycles, never has an idle hour and has lost rows can be taken for one with rests. The answer says what was done.

Those signs mended too much. Of 100 thermostats with a standby draw and an eighth of their rows lost, 86 had the gaps filled with zeros. Rests come in runs, so a series with low rows side by side has its rests: now none does.
The meter of an empty home with one heater lost its true zeros, and read 76% high. Its load dies away before each zero, which a placeholder's does not. A whole hour of zeros is left for the forecast, which drops the hours beside a power cut too.
