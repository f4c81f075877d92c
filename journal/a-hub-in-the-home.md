# A hub in the home

No device on sale speaks our protocol. A cloud's API would reach many, but a plan must survive the loss of the link, so something in the home has to hold it.

## The shape

Package `device` says what a plan allows. A steward, with no I/O, turns that into orders. A driver's port has two calls, `Read` and `Write`, which wait for the device.
Drivers that push changes would answer sooner. But with calls that wait, every reading is known to come after the last order, and that is what tells a resident's change from our own.

It also made the tests cheap. An earlier attempt ran conformance in real time, and added 3.5 minutes to CI. A faster clock would have made every three-second limit a race.
Instead virtual time waits for each answer from the real broker and converters. Four models through conformance and seven mishaps take 5 s.

## Whose change is it?

| Rule | What goes wrong |
|---|---|
| Any value but the last one sent is the resident's | An order that was lost, or a crash before it was sent, is an override, and the resident's setting is lost |
| The same, once the order has been read back | Zigbee2MQTT echoes an order before the device has been asked. One that ignores orders then seems to be overridden, and is never found out |
| **Store every value that we may have caused, before sending. Narrow that to one once it has stood for ten seconds** | A resident who turns back to exactly the old value within those ten seconds must turn again |

The override is stored before the resident's new setting. A crash between them finds the change again, and a second override of one plan makes no note.

A test found one more case: a tank that turned itself on while the hub was dead was recorded as an override of a plan that had ended. Changes now override only a plan that is still running.

## What a dead hub costs

A thermostat has no timer, so each setpoint must be safe if it is the last. At half a deadband above the floor it heats between 2.5 and 1.5 °C below the resident's setting.
A turn that ends inside that band runs on past its cap. So the planner treats the floor as 0.5 °C higher, and its usual clearance keeps homes above the band.

A silent hub may be dead, or only offline and following its plans. Reserving every silent device's whole draw would take all of the neighbours' turns in a regional outage, when no hub has died.
Reserving nothing leaves a dead hub's heater unbooked. The root of the sum of squares is the whole draw for one, and 3.2 heaters for ten. This was reasoned, and not swept.

Treating a disobeying device as overridden was not enough: the earlier attempt reserved 8.6 kW where 14 were drawn, since an override is expected to cycle. Its whole draw is now reserved.
That alone did not reach the ledger for one heater, because headroom was committed only when it fell by a twentieth of the limit. The tolerance now shrinks where a device is adrift.

## Time

A small computer has no real-time clock, and restores a stale date at boot. So the hub trusts the machine's clock only if the kernel says that it is synchronised.
That alone would put every crash with the internet down into the no-clock rule. The kernel's uptime outlives the process, so the dispatcher's time is stored against that and the boot's id.
