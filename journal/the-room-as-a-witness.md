# The room as a witness

A device was judged by its watts alone, and its need by its setpoint alone. Real heat pumps give an hour's mean, another unit's watts, none at all,
the water's setpoint, or a reading from high on a wall. Each obeyed its plans, and was taken to ignore them, or to need no heat.

| On real servers, one run each | Before | After |
|---|---|---|
| Hourly watts: paid, of what was given; homes under 19.2 °C four hours on | 0 of 47 kWh; 16 of 20 | 35 of 38; none |
| Multi-splits: paid; cold neighbours | 96 of 66 kWh; 23 to 43 of 48 | 61 of 65; none |
| Warm sensors: paid; cold homes | 30 of 47 kWh; 15 to 18 of 20 | 45 of 45; none |
| Water setpoints: worst 15 minutes on a limit of 58.8 kW; reported, of the true cut | 69.2; 8 of 30 kW | 54.2; 41 of 41 |
| Fourteen heaters with their breakers off: paid | 20 kWh | 0 |

The first three figures for "before" are those of the reports that found the bugs.

## Decisions

**A stand-in, not a case in each reader.** Settlement, the meter's checks, the planner and the shadow all read a device's watts and total. When those are not its own present draw,
`standin.go` writes a pair that is, from the plan and the room, and squares it with the true total as that moves. A shared meter is the same thing, with the guesses as weights.
Merely not blaming hourly watts would have kept the turns, but booked the hour before the cut inside it. Such a house takes no five-minute lessons, which would only teach the guess back.

**Three witnesses, since each is blind somewhere.** A fine sensor clears a device within the eight minutes that it takes to blame it. One in half degrees takes over an hour: with watts that are a
quarter hour's mean, the room alone left 5 of 8 blamed, paid 9.8 kWh of 21, and a home at 19.4 °C. Comparing the total with the watts across each pause gave none, 23.2 and 20.2.
Where watts and total are both late, nothing clears the device, so a room that has gone without heat gets turns whatever is held against it.

**The offset goes into the setpoint.** The house, its history and its habits then stay in the sensor's own terms, and a new offset spoils no evidence. Others are given the resident's setpoint.
A room that rests low is given with a sag, not warmed on paper, since its device may measure the floor from the setpoint. That costs most of such a home's kW.

**Doubt withholds pay, and gives it back.** A heater that is overdue to start earns nothing until it runs. Naming it stopped sooner would have let sound ones go.

## What failed

- Keeping all that unmeasured heaters can draw in hand, to 2.5 standard deviations. A street with five of them then got no plans, and ran to 58 kW on a limit of 49 by itself.
  The call fell from 192 kW to 144. Room for the largest one costs nothing: 191 kW, and peaks of 46.5 to 47.2 in five runs, against 46 to 49 with none.
- The same room for every set-aside heater cost their neighbours a quarter to a half of their cut.
- Leaving a new, warm-reading device out of the promise did not protect it. The planner still held it to make room, down to 19.0 °C. It is now taken to rest where it reads.
- One device's switch, 9 °C from its setpoint, made its zone's deadband 11 °C. Only the reading after the switch had been bounded.
- Starting walls from the room, wherever that was 1.2 °C from the setpoint, gave false walls to houses that began in a setback.
- Counting on no overdue heater, while still forecasting its draw, left the six sound ones beside fourteen with nothing to be paid for. After an hour it is now taken to have stopped.
- Paying nothing for a lifetime total of zero left new devices that moved in a cut unpaid.

## Cost to sound devices

Each pair differs only by this work, on one seed. kW are for each home.

| Scenario, scale | Admitted | Firm | Minutes to recover |
|---|---|---|---|
| northmere, 0.025 | 0.861, 0.861 | 1.171, 1.171 | 266, 267 |
| burlington | 0.400, 0.400 | 0.458, 0.458 | 0, 0 |
| deep-cold, 0.01 | 0.605, 0.605 | 0.636, 0.637 | 258, 255 |
| untidy, 0.01 | 0.758, 0.760 | 0.740, 0.726 | 370, 371 |
| real-homes, 0.3 | 0.268, 0.265 | 0.310, 0.306 | 183, 180 |

Of 34,000 simulated devices in five scenarios, two were wrongly given a stand-in, and none an offset. Four batteries were at some time taken to give the grid's flow; on one minute's evidence, not two, it was 43.

Late watts and totals, and multi-splits with no history, are in [figures that come late](figures-that-come-late.md).
