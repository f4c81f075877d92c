# Limits of clocks, restores and requests that stay

The documents admit each of these. For each, two situations need different answers and look the same from inside the cluster, so no rule can be right in both.

| Limit | What cannot be told apart | What is done |
|---|---|---|
| A cancel frees no home while no server is sure of the time | A cut that has yet to begin, one that has run for an hour, and one that is over. Each needs other plans and other pay, and a withdrawal names absolute minutes, so one made on a wrong guess frees homes in each other's turns. | It is taken, stays outstanding, and is dated by the timers. Any server that is sure takes over and serves it. |
| After all restart on wrong clocks, turns can be up to 3 minutes early or late | A clock that is 2 minutes ahead, and reports that are 2 minutes late, which is normal. | Only synchronised clocks count, and an administrator can give the time. |
| Clocks that are all ahead for 7 days are believed | That, and a real outage, if devices have taken the cluster's time. Never believing a gap would keep plans charged and settlements open for ever after a real one. | A meter feed raises an alarm. Retention [leaves the gap out](bugs/standing_gap_erases_record.md). |
| A standstill of under 0.3 s goes unnoticed | A request that waited that long in a socket, and one that spent it in the network or was sent later. Only the sender knows. | An expected version settles it, wherever the delay was. |
| With three servers, a restart waits while another is down | A disk as its server left it, and [an old copy](start-up-gate.md#what-it-costs). Two of three are then away, which is no minority. | The gate can be forced. |
| Reports need a majority | A majority that is down, and one that is cut off and has changed the event. | Devices' totals fill the report in afterwards. |
| Events since a backup are missing from a restored record, and so is an offline override if its device loses its storage | Nothing: every copy is gone. Devices keep only their last plan, and not who called it. | Plans that come back are recorded, and a salvage saves what one disk has. |

The one fault in 46 [that took 28 s](congested-servers.md#left) broke no promise of safety, and has not been run again.
