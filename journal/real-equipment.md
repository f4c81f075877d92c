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

## How each fault is found

These are the signs behind the reasons that [the manual](../docs/data-quality.md#devices) only describes.

| Reason | How it is found | What is done |
|---|---|---|
| `fahrenheit` | Its setpoint is over 32, or its room over 45 | Converted |
| `offset_sensor` | With no plan, its room rests 0.9 °C or more from its setpoint, in two runs or in a steady history | Need is measured from where it rests. One that rests low is cut only as far as its reading allows |
| `wild_power`, `wild_counter` | Half of its last dozen reports were impossible, or its watts leap or disagree with its total | The other of the two is used |
| `averaged_power` | Its watts become each hour's mean, or disagree with its total across two pauses, or stay above its cap while its room cools and its total stands still | Its draw is worked out from its plan and its room, and held to its total, until a week passes with no such sign. If a fine total shows its starts and stops three minutes or more before its watts do, the total alone is used |
| `late_figures` | Its room turns up to 35 minutes before its watts and its total do: twice running, or once as a hold begins. This needs a sensor finer than 0.2 °C | Its draw is worked out from its plan and its room, and held to its total |
| `shared_meter` | Heat pumps of one home have the same history, or the same watts through five changes or while only one is held or only one room warms. Or one reports for another that reports nothing | The meter is counted once, and shared out |
| `stuck_sensor` | The house must have moved half a degree beyond the sensor's step | The temperature is reckoned from the heat, erring cold, so the home gets its turns. Its normal draw is learned from its totals alone |
| `foreign_setpoint` (set aside) | Its setpoint is over 32 and is not the room's in Fahrenheit, or its room rests over 5 °C from it, as where it heats water | It is allowed for at what it draws, and not promised |
| `no_meter` (set aside) | It warms its room with no watts, and has no total or does so in a turn | Not promised or credited. It keeps its turns |
| `not_heating` (set aside) | With no plan, it leaves a cold house for 20 minutes, or skips three deadbands' heat over two hours or more. Or its house warms at a heater's pace while it draws nothing | Not promised or credited, until it runs. If it is found in a recovery, and has not run since it was seen idle before its plan held it for the cut, it earns nothing for that cut |
| `ignores_plans` (set aside) | It is over its cap for 8 minutes, or a battery with charge supplies nothing | Not promised or credited, until it keeps a plan for 30 minutes, or for a week. Its neighbours make room as for an override. If its room goes without heat all the same, it keeps its turns. If the room cooled while it drew, it is paid by its total. So is one that stops within 35 minutes of each hold and then goes without, and room is kept for its late draw |
| `wrong_clock` (set aside) | For 3 minutes its reports are steadily over 5 minutes old, or over 2 ahead, and it does not ask the time | Its reports are dated by their arrival. It is not promised, and its neighbours make room as for an override |
