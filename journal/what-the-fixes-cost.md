# What the fixes since 046e874a cost

Measured at 46424c50, unless a link gives another commit. [The full-size call](earlier-measurements.md#version-08-beside-07) was answered 0.2 to 0.8 s later than on 046e874a in each of three pairs, and armed 0.8 to 0.9 s later.

## Promised kW

Twenty-four scenarios ran on seeds 9901 to 9905, beside 046e874a's recorded means of seeds 9601 to 9605. None had a violation. Twenty are within 2%.

| Scenario | 046e874a | 46424c50 |
|---|---|---|
| A cut at night | 0.408 | 0.395 |
| `real-homes` | 0.725 | 0.709 |
| Coarse inverters, in the evening | 1.100 | 0.932 |
| Coarse inverters, in the morning | 0.432 | 0.591 |

Seven fail one guard on more than one seed: `two-peaks`, `untidy`, three with every link lost a minute after the call, the night with cars, and the coarse evening.

## Other costs

| Fix | Cost |
|---|---|
| [Margins in every plan](any-plan-may-be-the-last.md) | With links lost, tight streets warm 65 to 150 minutes later |
| [Turns after a cancel in preheating](bugs/cancel_before_start_holds_homes_longer.md) | Homes stay under a plan for hours |
| [Strips that are safe behind a dead hub](strips-behind-a-dead-hub.md) | Homes behind hubs give [about 0.3 kW](bugs/hubs_give_under_half_a_kw.md), and nothing in deep cold |
| [No notice on a doubted time](bugs/unknown_time_tells_held_homes_free.md) | Notices wait for the time, cancels too |
| [Sessions that end with their person](bugs/session_outlasts_its_person.md) | One request to the provider a minute for each session. With no refresh tokens, a session lasts an hour |
| [A diary for every coarse house](bugs/coarse_inverters_miss_their_promise.md) | About 1 kB each |
| [No peak after a flicker in a recovery](bugs/flicker_in_recovery_makes_new_peak.md) | Where thermostats do come back at rest, a recovery uses 85% of their peak, against 97%, and [can be late](bugs/outage_in_recovery_keeps_homes_cold.md) |
| [Exports that outlast repeated readings](bugs/repeat_after_net_forgets_exports.md) | With 2,000 exporting meters and 13 days of five-minute readings, a server peaked at 430 MiB against 149, in one run |
| [Sessions that outlast a failover](bugs/failover_in_review_ends_sessions.md) | A second log entry a minute for each, and [some go unreviewed](bugs/removed_person_keeps_an_hour_after_failover.md) |
| [Whole reports for feeders](bugs/final_feeder_report_loses_transformer.md) | After a cut, each asks all of its event's shards |
