# Baselines over walls, and through coarse sensors

The surplus, the loop and the fronts below have since given way to [mirrors](mirrors.md).

## The problem

Six scenarios failed `reported`, one by more than its whole cut. Each cause was found by running a seed with and without its event, and setting each class of device's baseline against what it drew with none.

Figures are the worst 15 minutes' error over what the guard allows, so under 1 passes. Each cell has two or three seeds. They are the seeds that the choices were made on.

| Scenario | Before | After | What did it |
|---|---|---|---|
| `preheated-rooms`, scaled down | 6.6 to 8.6 | 0.6 to 0.9 | Walls seen through coarse sensors; fronts followed in an event |
| `all-strips` | 1.2 to 1.4 | 0.6 | The surplus of heaters that cycle over walls |
| `all-inverters` | 1.2 to 1.4 | 0.7 | The inverter's loop; sunshine fading in 75 minutes, not 120 |
| `morning-and-evening` | 1.0 to 1.4 | 0.4 to 0.6 | A cut no longer measures capacities |
| `untidy` at 0.01 | 1.2 to 1.6 | 0.6 to 0.7 | A common pace for coarse sensors; a draught that thermostats trail |
| `real-homes-cold` at 0.4 | 1.4 to 2.0 | 0.9 to 1.4 | [Mended later](mirrors.md) |

## Options

| Question | Tried | Result | Kept |
|---|---|---|---|
| When may a coarse sensor show walls? | Once its reading has moved four times | Plain houses were given walls: a reading that has just moved stands still | |
| | After six lessons, in light air only, and only an exchange of 0.3 or more | None in ten hours of plain houses | yes |
| Weather from held heavy houses | Every miss beyond half of the heat that walls gave | It counted the sunset twice: `all-strips` 1.1 to 1.5 | |
| | Only for 45 minutes after a miss of 2 °C beyond that | 0.5 to 0.7 | yes |
| What heaters lately drew above their means | A lasting part and a passing one | The lasting part was mostly the weather's lag, which is corrected anyway | |
| | A passing part, fed in an event by half of any rise in the need | `preheated-rooms` went from 1.5 to 0.8 | yes |
| Does that surplus count toward the no-event peak? | Always | `all-strips` rebounded to 106% for 104% | |
| | Never | `preheated-rooms` took 391 minutes to recover | |
| | For two hours after a front | 375, which [still fails](bugs/preheated_rooms_recover_late.md) | yes |

## A baseline with no model

Homes that a cut leaves alone cannot anchor it. The planner leaves those that cannot keep up or cannot be heard, and they moved the weather the wrong way in deep cold. [Holding some out at random](baseline-model-or-held-out.md) needs about 10,000 homes.
The energy that homes make up was not tried. It is known only hours later, says nothing of any one quarter hour, and is measured against the same baseline.

## On other seeds

Of 14 runs on seeds 11 to 13, three fail: [one in deep cold](bugs/cold_heavy_houses_underreported.md), and [two others](bugs/report_off_on_some_seeds.md).
A storm reserve of 90% in half of the homes of a feeder full of batteries passed `delivered` on four seeds of four.
