# What binds real homes

## The problem

`real-homes` was admitted 0.57 kW a home and `real-homes-cold` 0.36, and both recovered hours early. A throwaway build printed, for each kind of heater, the truth beside the forecast, the report and the plan, and the planner's verdict at each depth that it tried.

Figures are kW a home, admitted; firm, from single runs of about 2,200 homes on two feeders. Changes in one row were made together, so their separate gains are not known.

## A mild night

The feeder's ceiling bound it, by way of homes that must run.

| Change | Before | After |
|---|---|---|
| Light air with strips may fall past 1.5 °C, since they bring it back in minutes. Air that is on or off is kept to 0.8 °C when due, not 0.6. Seed 8001 | 0.52 admitted | 0.60; 0.63 |
| Solar panels bend the day's load, which passed for bursts: 4.2% by the day, and 1 to 2% in the recovery. `burlington` has 12% either way. With that, the allowances below. Seed 8001 | 0.60; 0.63 | 0.72; 0.71 |
| An inverter near its floor got its whole turn ahead of the ceiling, and hundreds did so as the cut ended. It now gets what keeps it clear. Seeds 8002 and 8003 | 0.62; 0.65, and 0.75; 0.68 with a rebound of 103.8% | 0.70; 0.72, and 0.74; 0.77 at 99.9% |

Air is brought up over four hours, not two. Beginning that as the cut ends gave rebounds of 103 to 107%.
A battery that charges until 01:40 was forecast at two thirds of its power for the whole hour, just when most homes must run. Such an hour is now tilted towards its fuller neighbour.

## Deep cold

| Change | Before | After |
|---|---|---|
| All heat pumps that need strips left as the cut ended. The ledger charges each for its strips, and refused a sixth of their first plans. They now leave as it has room. Seed 8001 | 0.40; 0.63 | 0.48; 0.61 |
| Their defrosts were counted against them twice. And all their debt was priced as strips' heat, though about half of the energy never came back that night. Seed 8001 | 0.48; 0.61, over the limit 124% of the twins' time | 0.60; 0.63, 113% |
| A strong heater on a full transformer is let go, and so keeps no debt. It may keep only as much as there is room for. Weak ones keep a little less. Seed 8001 | 113% | 0.61; 0.59, 108% |
| Inverters' draw was forecast 8% too high. Strips in defrosts flatten the part-load curve: as a trial, a bend of 0.05 for 0.25. Seeds 8001 and 8002 | 0.61; 0.60, and 0.51; 0.60 | 0.64; 0.72, and 0.55; 0.64 |

With every link lost after the call, one seed of six fails `added_overload` or `over_limit`, narrowly. Keeping weak inverters above their strips, which was kept, changes only which seed. For single-speed units too, it took the report of `all-strips` just past 0.07. So does giving them a third less room.

The bend is now the usual one, less what the strips in defrosts explain, plus what the zone's cuts have shown.
A thermostat that was turned down for a cut was also never expected back up, since any change of setpoint made its forecast unsteady. It now is.

## The report

Deeper cuts showed a bias of 3 to 6% in a first cut. With each house's true walls it vanished, and so it did with no sun and a flat household load. A slow error in the evening's free heat passes for slower walls.

| Tried | Result | Kept |
|---|---|---|
| Learn the walls' rate only from how houses differ | Mends `real-homes`. Where all are held alike, the baseline is 8% low | |
| A quarter of the way to that | 0.079 became 0.068 in the cold, but two package tests fail | |
| Up to half of the way, as far as houses do differ | Those tests pass | yes |
| Learn it from a stir of the walls of three steps of a fine sensor, not twelve | `all-strips` 0.09 for 0.045 | |
| From six steps, which was chosen on these seeds | `real-homes` 0.057 for 0.081 on seed 131, and 0.05 less admitted. The cold 0.044 for 0.089 on seed 2 | yes |
| Give trackers the free heat of an hour later; of half an hour earlier | 0.11 for 0.08; no gain | |
| Fit the heat of appliances after dark. The sun had hidden it | 0.086 became 0.080, and 0.087 became 0.079 | yes |

## What still binds

At full size, on seeds 8202 to 8206, `real-homes` gives 0.72; 0.75 and passes every guard. `real-homes-cold` gives 0.55; 0.63, and one seed adds overload to 4 transformers of 270.

- On a mild night, every home at 1.95 °C gives a level of 0.84 to 0.90 before margins. The ceiling allows 0.7 to 0.87.
- In deep cold, first plans. A home on strips alone is charged its normal draw while it is off, and 7.5 kW in a turn, so half of them must be left out until their neighbours answer.
- Batteries' own charging after midnight takes 0.24 kWh a home of the recovery's room. Putting it off was not tried.
