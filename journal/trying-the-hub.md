# Trying the hub

The [hub](a-hub-in-the-home.md) had been tested only as it was written, one device to a hub, and its fleet figures came from a copy of its rules.

## Rounding

A thermostat may take another setpoint than it was sent. The hub must tell that from a resident, and must not end up under the floor.

| Rule | Result |
|---|---|
| Guess the unit from the step | Costs depth in every home whose thermostat really is in Fahrenheit. Not built |
| Send a step more when an order comes back low | Forgets by the next hold, and does nothing for boosts. Not built |
| **Store the setpoints that the device lacks, and leave them out of its scale** | One rule for holds, boosts, steps and tanks. The first such order stands for ten seconds, or for as long as a bridge echoes it |

A test of 550 thermostats, setpoints and floors then showed three more things.

- 63 °F becomes 17.0 °C on half degrees, which is shown as 63 °F again. Nothing can be learned from that, so a hold is chosen to be safe in either unit.
- A bridge that polls shows the order for a minute, and the rounding after it. That looked like a resident, whose own setting was then lost. For five minutes, a change to the order's nearest whole degree Celsius is a rounding.
  A first try took any small fall for one, which would have fought a resident who turned the heat down, and missed roundings upwards.
- 17.5 and 18 °C are both 64 °F, as 22.5 and 23 may both be 73. A resident who had the lower gets the higher back. The API gives nothing to tell them apart.

## In real time

Ten hubs with 31 played devices ran for 40 minutes on `rebound dev`, set up from the manual. Five homes had a cut, with a second peak booked but not reached, and five had protection and a power cut.
A server was killed, one home lost its internet, three hubs were killed and one stopped, a thermostat rebooted, another ignored orders, and two residents turned their dials.
Each override was recorded once, and every total was within 15 Wh of the truth, or above it. No room came near its floor, so that was not tested here.

It showed turns going unused: a thermostat at 20.7 °C, given back its 21, does not start. And a hub took six minutes to return behind a proxy that had accepted connections and said nothing, because the link's patience had doubled.

## The steward in the simulator

`pct_behind_hubs` runs the real steward against a plain thermostat. On northmere it passed no cap. Other scenarios, on seeds 7001 to 7004, showed these:

| Scenario | Before | Change | After |
|---|---|---|---|
| real-homes, 0.2 | The heat off in 70 overrides | [Keep the resident's setpoint exactly](bugs/hub_moved_residents_setpoint.md) | None |
| The same | Recovery of 392 minutes, with 0.39 kW promised | Whole turns for inverters | 287, with 0.28 |
| pickup, 0.2 | 1 to 3 caps passed | [Fit minimum runs to the take-over](bugs/hubs_pass_caps_in_minimum_run.md) | None |
| real-homes-cold, 0.2 | 13,996 draws past a cap, with 0.25 promised | Turns cover the strips of a defrost | None, with 0.11. [A few on other seeds](bugs/defrost_behind_hub_passes_cap.md) |
| rough-night | Recovery of 341 to 409 minutes | Silent hubs are a margin, and no expected load | 304 to 351 |

For the last, adding silent hubs to the variance gave 288 to 328, but no longer keeps one hub's whole draw beside the other errors. With 5% of hubs dead on tight transformers,
the margin raised firm kW from 0.74-0.89 to 0.87-1.01. Time over the limit went from 58-90% of the twin's to 68-84%, and was worse on two seeds of three.

The larger turn at first reached the ledger as the unit's running draw, so each turn seemed to repay 10.7 kW of debt. It is now left out of that, and the last draws past a cap, on seeds 8101 and 8102, went with it.

## Turns that go unused

The raise that this section chose was [later removed](more-behind-hubs.md), since a dead hub could leave it standing.

The protocol has a held thermostat call for heat. A low setpoint does the opposite. On seeds 8101 and 8102:

| | The planner expects it to wait | **The hub raises the setpoint until it starts** |
|---|---|---|
| pickup, 0.5: rise in load, against the twin's | 66%, 62% | 50%, 47% |
| Its time over the limit | 21%, 18% | 10%, 6% |
| two-peaks, 0.3: the evening's promise; firm | 0.67; 0.65 and 0.59; 0.41 | 0.80; 0.85 and 0.80; 0.70 |
| real-homes, 0.4: time over the limit | 43%, 19% | 88%, 94% |

With neither, `rooms` ended 0.34 to 0.37 °C below its twins. Starting freed thermostats too gained nothing, so the planner expects those to wait.
`TestStartingARunHeatsNoRoomPastItsSwing` follows the room with a meter that is a minute late.

A pickup is still twice as steep as with firmware. The likely cause, not measured apart, is that no setpoint may go under the floor: a cold room runs to a degree above it, and a very cold one starts its strips.

rough-night behind hubs misses the guard on its report, by 0.076 to 0.090 kW a home against 0.07, and its mean is too low. With firmware one seed of five did. That [was not traced](bugs/rough_night_behind_hubs_misreported.md).

## A second look at the raised setpoint

The comfort guard read the dial after the hub had taken the raise back, in the same tick. So it missed every raise that worked. It now also sees the dial at which the thermostat took its step; its rules are unchanged.
It then found 2 boosts with no hold ahead in pickup (0.1, seed 9302), where it had found none. They were in a pickup's own turns. Making none there changed no figure on either seed, so all the gain is in the plan that takes over.

| Scale; seeds | No raise, and the planner expects a wait | Raised for all electric heat | **Not in a pickup's own turns, nor with strips** |
|---|---|---|---|
| pickup, 0.1; 9301, 9302: rise in load | 73%, 69% | 52%, 48% | 54%, 51% |
| Its time over the limit | 30%, 20% | 10%, 8% | 11%, 9% |
| two-peaks, 0.1; the same: the evening's promise | 0.58, 0.61 | 0.80, 0.80 | 0.80, 0.80 |
| Its firm kW | 0.47, 0.39 | 0.74, 0.52 | 0.66, 0.66 |
| Its recovery, in minutes | 178, 47 | 152, 77 | 164, 211 |
| real-homes, 0.2; 9311 to 9313: time over the limit | 69%, 25%, 29% | 179%, 0%, 232% | 87%, 31%, 29% |
| Its transformers with added overload | 0, 2, 0 | 0, 0, 1 | 0, 1, 0 |
| real-homes, 0.4; 8101, 8102: time over the limit | 43%, 19% | 88%, 94% | 101%, 13% |

The last column was run after other changes to the planner, but for seeds 9311 to 9313, on which the rule for strips was chosen. Time over the limit swings widely on real-homes: its means are 37%, 119% and 52%, and the rule lost on two seeds of five. Why strips matter was not traced.
With no raise, and a planner that still expects the run, pickup rose by 74% and 70%, and two-peaks' evening was firm at 0.64 and 0.58.

The simulator excuses a draw past the cap in the tick in which a resident turns the dial. Of 177 such turns under a plan, in 240 homes, 86 were past the cap. None had been past it in the tick before, and all were overrides by the next. The transformer and the comfort guard still see that tick.
That run, and one with hubs that die in preheating, showed [setpoints left too high](bugs/hub_leaves_setpoint_too_high.md). A hub dies only between ticks, so no simulated one dies in a raise that works.

## A new owner

With the owner killed as a hold began, half of the runs never named the silent hub. We first blamed the saving of abilities, and saving them at once changed nothing.
The new owner had required the plan to start before its own first minute, and a hub sets back ten seconds early.
