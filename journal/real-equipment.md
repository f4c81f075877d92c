# Learning real equipment, and doubting devices

The models were right for heaters that are on or off at their nameplate, in houses that warm as one, with perfect sensors. With inverters, light air over heavy walls,
coarse sensors and batteries with habits, the report was out by up to 0.38 kW a home, and a coarse sensor made a house's capacity seem seven times too large.

Figures are from `experiments/accuracy`, which holds every home for three hours, on 1,000 to 1,500 homes and one seed, unless a scenario is named.
"Error" is the worst 15 minutes of the report over what the guard allows, so under 1 passes. The changes were made in turn, so each figure has the earlier ones in it.

## What each change gave

| Change | Case | Before | After |
|---|---|---|---|
| Coarse sensors give no evidence of walls, and their rounding cannot pass for a gross error in the weather | 0.56 °C steps | Error 10.0 | 0.93 |
| The loss of an inverter or of light air comes from totals, not lessons | Strips alone, in deep cold | Error 2.3; the zone felt 21 °C too cold | 1.05; 0.4 °C |
| An inverter is studied only while a plan holds it off | Inverters | Debt shown over energy withheld, 1.87 | 0.81 |
| Heat per watt rises at part power, and the zone follows misses that keep one sign (made together) | Inverters | Error 1.33 | 0.60 |
| A battery's baseline runs on from today's charge, unless it stops at a set hour | Self-use batteries | 0.21 kW a home too high in the first quarter hour | 0.03 too low |
| Unforecast warmth fades while an event hides heavy houses | real-homes, the third hour | 0.09 to 0.11 kW too low | 0.04 to 0.06 |
| A spent battery stays spent across a failover | real-homes-cold, the last quarter hour | 0.16 kW too low | 0.01 |
| Heaters with short cycles and no plan are their own baseline | real-homes-cold, mean | 0.069 kW too low | 0.061 |
| A book opened after its event takes that hour's baseline | two events and no servers, the first's mean | 0.26 kW too high | 0.10 |
| It also ignores what was saved of each house | The same | 0.10 | 0.03 |

With the final checks in place, single effects gave these errors: none 0.16, wind of 4.5 °C from the second hour 0.58, bursts 0.25, watts out by −15% to 35% 0.29,
counters in steps of 100 Wh 0.15, and 5% stuck with 5% ignoring plans 0.20. The wind's figure is from the joint filter below.

## Decisions

**The model follows the equipment, not the nameplate.** A heater's `plant` is what it has been seen to be, and strips alone are a resistance heater. The twin, the shadow and the baseline then needed no cases.

**Watts are calibrated by kind of report, from switches.** One switch is lost in a street's noise, but a feeder has hundreds an hour. The nameplate is a second regressor: with reports out by −15% to 35% it got a weight of 1.01.
History was not tried, since hourly means hide short cycles, and sunshine moves both sides. Houses stay in reported watts and other load is learned without the correction, so a new scale spoils no past.

**Bad luck is pooled in settlement.** Raising negative rows to zero alone overpays. Taking the difference from everyone lets a resident who turns up the heat cost the neighbours. So only those that obeyed are pooled.

**A restart is known by the uptime alone.** The protocol promises only that a sequence rises, and one made of nanoseconds changed its high half every four seconds.

## Wrong guesses

- Changes of power within a run were first used to calibrate. They follow the sun, as the meter does, and made solar homes' watts seem 37% low.
- A counter that stood still for one report after a switch was called coarse. Only energy that both ends of a report agree on counts now.
- Inverters were first studied whenever they were off. They are off because the sun is warming them, and the typical house's warming fell to a twentieth.
- I thought that smoothing the day's free heat hid the sunset. Keeping its quick swings changed nothing, to three places.
- Trusting the homes that an event leaves alone, where their losses are anchored, made real-homes-cold worse: 0.097 kW too low, against 0.069.
- Distrusting surveys by the heat that went into houses of unknown capacity slowed every zone: 3.3 °C of a 4 °C error found. A survey is now dropped only if houses miss by more than their heaters can give.
- Weather and a common error in capacity were first estimated together, by one Kalman filter. That worked with fine sensors. With coarse ones it slid along the line where they cancel, to a capacity error of 50%.
  They are now found one after the other, which was no better on untidy and is simpler.

## Still wrong

Wind that rises in a cut is only partly found through coarse sensors. On untidy the report is 0.11 to 0.19 kW a home too low in the third hour, at 3,000 homes and at 12,000, and fails its guard.
I took that for lag, since the rounding of 1,600 such sensors is worth about 3 °C in each survey. A faster filter gained only 0.02, so it is a bias, and I have not found its cause.
On real-homes-cold the first quarter hour is 0.07 to 0.12 too low. With no servers from before two events until after both, the second is up to 0.13 too low.
Coarse sensors also leave a house's capacity 14% to 27% too large. An event measures that, but the figure is not yet given back to the houses.
