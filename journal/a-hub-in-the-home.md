# A hub in the home

No device on sale speaks our protocol. A cloud's API would reach many, but a plan must survive the loss of the link, so something in the home has to hold it.

## The shape

Package `device` says what a plan allows. A steward, with no I/O, turns that into orders. A driver's port has two calls, `Read` and `Write`, which wait for the device.
Drivers that push changes would answer sooner. But with calls that wait, every reading is known to come after the last order, and that is what tells a resident's change from our own.

It also made the tests cheap. An earlier attempt ran conformance in real time, and added 3.5 minutes to CI. A faster clock would have made every three-second limit a race.
Instead virtual time waits for each answer from the real broker and converters. Twelve models through conformance, a plan of turns and eight mishaps take about 20 s.

## Whose change is it?

| Rule | What goes wrong |
|---|---|
| Any value but the last one sent is the resident's | An order that was lost, or a crash before it was sent, is an override, and the resident's setting is lost |
| The same, once the order has been read back | Zigbee2MQTT echoes an order before the device has been asked. One that ignores orders then seems to be overridden, and is never found out |
| **Store every value that we may have caused, before sending. Narrow that to one once it has stood for ten seconds** | A resident who turns back to exactly the old value within those ten seconds must turn again |

The override is stored before the resident's new setting. A crash between them finds the change again, and a second override of one plan makes no note.

Tests found more cases:

- A tank that turned itself on while the hub was dead was recorded as an override of a plan that had ended. Changes now override only an episode that is still running.
- A random test of lost, late and rounded orders found that a thermostat with coarser steps than it claims seemed to be overridden, to the held setpoint, which then became the resident's own.
  While an order is on its way, a value within 0.6 °C of any of ours is ours.
- The same test found that an order from just before a crash could arrive after the restarted hub had settled. It now waits its ten seconds after a start too.
- Once, on a busy machine, an ignored order was taken for an override. Its echo came over ten seconds after it was sent. The ten seconds now count from when the value is first seen.

Running Zigbee2MQTT itself, on a simulated radio, found what our stand-in had not. After its restart it repeats a cached setpoint that can be hours old, and the hub recorded an override that nobody made.
The driver now asks for the setting alone, and again when it changes. That was not enough, since any report that overtakes the answer carries the stale value. So a change must also stand for five seconds.

## What a dead hub costs

A thermostat has no timer, so each setpoint must be safe if it is the last. At half a deadband above the floor it heats between 2.5 and 1.5 °C below the resident's setting.
A turn that ends inside that band runs on past its cap. So the planner treats the floor as 0.5 °C higher, and its usual clearance keeps homes above the band.

This was measured on 80 like houses in the owner's test rig, each with an on-off thermostat that took the hub's setpoints. One run of each, in watts a home:

| Cut | Promised, with the allowance and without | Delivered | Coldest room, with the setpoint at 21 °C |
|---|---|---|---|
| 2 hours | 958, 958 | 1,327, 1,321 | 19.75, 19.75 |
| 4 hours | 694, 685 | 1,027, 1,187 | 19.37, 19.13 |
| 6 hours | 358, 565 | 714, 843 | 19.41, 19.11 |

We expected floor runs without the allowance, and there were none either way. On a whole fleet, below, it does keep homes within their caps.
Proportional thermostats, which begin to heat above their setpoint, need it more, and were not simulated.

A silent hub may be dead, or only offline and following its plans. Reserving every silent device's whole draw would take all of the neighbours' turns in a regional outage, when no hub has died.
Reserving nothing leaves a dead hub's heater unbooked. The root of the sum of squares is the whole draw for one, and 3.2 heaters for ten.

Treating a disobeying device as overridden was not enough: the earlier attempt reserved 8.6 kW where 14 were drawn, since an override is expected to cycle. Its whole draw is now reserved.
That alone did not reach the ledger for one heater, because headroom was committed only when it fell by a twentieth of the limit. The tolerance now shrinks where a device is adrift.

A first version kept "behind a hub" with the other abilities, which a new owner learns from the next report. A dead hub never sends one, so that one ability is saved with the models.

## A whole fleet behind hubs

We put every heater of northmere behind a hub, by a patch to the simulator that is not kept: the hub's setpoints, in half degrees, drove an ordinary thermostat. No hub died.
Scale 0.005, seeds 7001 and 7002, in kW a home. A breach is a draw past a cap, by the judge.

| Version | Admitted | Firm | Breaches |
|---|---|---|---|
| No hubs | 1.05, 1.08 | 1.14, 1.19 | 0, 0 |
| Hubs, and a dispatcher that does not know | 1.05, 1.08 | 1.10, 1.15 | 44, 53 |
| Planned half a degree less deep | 0.98, 1.00 | 1.06, 1.09 | 3, 0 |
| And each silent device's whole draw reserved, strips too, with a replan at each silence | 0.98, 1.00 | **0.96, 0.97** | 6, 4 |
| The same with no replan | 0.98, 1.00 | 0.97, 0.97 | 2, 0 |
| Reserving what a dead hub would leave it drawing, with the replan | 0.98, 1.00 | 1.02, 1.03 | 2, 24 |
| **That, with no replan** | 0.98, 1.00 | 1.04, 1.07 | 1, 3 |

The first reserve, which looked merely cautious, broke the promise: a twentieth of devices are silent at any time, and their strips took the room that recovery needed.
A quarter of a degree of clearance in place of half admitted 0.04 more and delivered no more. Rounding the boost changed nothing.

Before all these there were about 160 breaches a run. A replan would end a run that the thermostat's own minimum then kept going. The hub now declines such a plan.
[The rest were traced later](trying-the-hub.md).

## Chargers and batteries

| Choice | Instead of | Why |
|---|---|---|
| `TxDefaultProfile` | `ChargePointMaxProfile` | An installer may keep the wiring's limit there, and ours would replace or outrank it |
| The plan's caps, on the charger's clock | The present offer, sent as it changes | The offer leads and lags each step by seconds, which would be three profiles a step. Only an offer that no cap explains, as with no clock, is sent as such, and lapses in 15 minutes |
| A charger is *Tethered* too | Trusting its profile | One that rebooted offline gave no limit, and some have room for only a few periods |
| A range for a battery | A power | Its own programme goes on inside the range. The range is what package `device` makes of its two extreme wishes, so the hub has no rule of its own |
| Model 124 only | Model 704 too | That sets the whole inverter's output, panels included, and cannot say "at most". We had nothing to check its sign against |
| Polling Home Assistant's REST API | Its WebSocket | One request a device every two seconds, and no session to keep |

A water heater in Home Assistant was first held at the temperature at which it must heat again. With the hub dead it fell a deadband below that. It is now held a deadband above.

## Time

A small computer has no real-time clock, and restores a stale date at boot. So the hub trusts the machine's clock only if the kernel says that it is synchronised.
That alone would put every crash with the internet down into the no-clock rule. The kernel's uptime outlives the process, so the dispatcher's time is stored against that and the boot's id.

A pickup lives in memory, and counted from the program's start. A hub's process can restart while its computer runs on, which ended the pickup. The hub now stores when the power was lost, and counts from the computer's start.
