# Fixes from work that was not released

A line of work on top of 83ba994 was mostly features, and was never released. It had also fixed bugs. Its tests were run on today's code, or written again for it.

## The bug was there, and is fixed

| Bug | Details |
|---|---|
| Batteries that may export were not booked against the transformer's limit | [1](bugs/batteries_export_past_the_limit.md) |
| The ledger charged no strips in deep cold, and believed a normal draw above a nameplate | [1](bugs/deep_cold_hides_strips.md) |
| A removed admin could `force-gate` through a server that missed the removal | [1](bugs/removed_admin_forces_gate.md) |
| A call was booked on an unproven time before any device had spoken | [1](bugs/call_booked_on_unproven_time.md) |
| Two servers of three split their votes after a failed hand-over | [1](bugs/two_survivors_split_votes.md) |
| A heater that was off at the unit or on gas was paid, and a heavy house after a setback was taken for one | [1](bugs/stopped_heater_is_paid.md) |
| A stuck sensor or a nameplate that is too high changed a home's pay | [1](bugs/flawed_device_gets_wrong_baseline.md) |
| A battery was promised on one high reading, and on another feeder's load after a move | [1](bugs/battery_promised_on_one_reading.md) |
| Recovery in a freeze took the highest `rebound_ceiling_pct` of its events | [1](bugs/frozen_cancel_takes_highest_ceiling.md) |
| A boosted minimum run passed 1.5 °C above the setpoint | [1](bugs/boosted_run_passes_ceiling.md) |
| An event's booked kW were more than were admitted | [1](bugs/booked_more_than_admitted.md) |
| An overridden home was drawn as held | [1](bugs/console_draws_overridden_home_held.md) |
| `--unit` was accepted for a column that takes none | [1](bugs/unit_option_ignored.md) |
| `device conform` failed a device that leaves out `at` | [1](bugs/conform_fails_device_without_at.md) |

## Its test passes already

- Package `device` keeps the floor at 12 °C when the setpoint is turned down under a plan.
- A home that a cancelled cut never reached is not held afterwards, and a plan that is only a turn is withdrawn.
- A home that moved away in a freeze keeps no excluded neighbour held.
- An event inside another leaves both payable, and a home that leaves just before the cut earns nothing.
- A moved transformer's models are saved somewhere at every moment.
- A live meter is shown while its devices are silent, and a failover raises no false `meter_stale`.
- Small steps of wall clocks do not add up, a timer's drift is trimmed, and a wrong clock within a slow reading's margin is not taken for exact.
- A held heater that dates no report is still taken to heat.

## Today's code does otherwise, and stays so

| Case | Why |
|---|---|
| A call that begins at once is promised kW that another cut has in its last minutes | The planner's offer still has them, but [nothing is promised](bugs/call_for_now_promises_kw_twice.md) for the first three minutes |
| Recovery from a cancel in a freeze does not keep to a ceiling under 100% | That would make a second cut of a cancelled one. The manual now says so |
| A restore does not repeat revocations made since the backup | Nothing in a backup knows them, and the runbook has that step. The cure was a feature: a sealed list on every node |
| Servers accept a node whose certificate ran out long ago | The manual promises that a node which was off renews, and that revocation is what bars one. The cure refused a gateway after 30 days |
| With every wall clock wrong and round trips of 3 s, rolling restarts leave servers unsure of the time | They are unsure, by more than the 2 s that plans allow. The cure had one server declare its time exact |
| A reading that is corrected 22 hours late does not reach a filed ledger | The manual gives 20 hours |
| Behind a derated transformer, three medical homes take the heaters to 45.5 kW, where that work kept to 42 | They now get heat, room or not |
| The peak of an hour with no owner is not remembered | That can only lower a ceiling |

## Leads that are left

- On a roomy street, a cut of 12 hours at 100 W a home is offered nothing, and one of 10 hours 45 W. One of 8 hours gets all.
- A heavy house that suddenly loses so much heat that its 4 kW heater never stops is still given a normal draw of 2 kW three hours later.
