# What the fixes since 046e874a cost

Measured at 42b72631, unless a link gives another commit. [The full-size call](../docs/performance.md#beside-the-last-release) is no slower.

## Promised kW

Twenty-four scenarios ran on seeds 9801 to 9805, beside 046e874a's recorded means of seeds 9601 to 9605. None had a violation. Twenty are within 2%.

| Scenario | 046e874a | 42b72631 |
|---|---|---|
| A cut at night | 0.408 | 0.390 |
| The same with cars | 0.175 | 0.162 |
| Coarse inverters, in the evening | 1.100 | 0.919 |
| Coarse inverters, in the morning | 0.432 | 0.601 |

Seven fail one guard on more than one seed: `cold-week`, `untidy`, three with every link lost a minute after the call, the night with cars, and the coarse evening.

## Other costs

| Fix | Cost |
|---|---|
| [Margins in every plan](any-plan-may-be-the-last.md) | With links lost, tight streets warm 65 to 150 minutes later |
| [Turns after a cancel in preheating](bugs/cancel_before_start_holds_homes_longer.md) | Homes stay under a plan for hours |
| [Strips that are safe behind a dead hub](strips-behind-a-dead-hub.md) | Homes behind hubs give [about 0.3 kW](bugs/hubs_give_under_half_a_kw.md), and nothing in deep cold |
| [No notice on a doubted time](bugs/unknown_time_tells_held_homes_free.md) | Notices wait for the time, cancels too |
| [Sessions that end with their person](bugs/session_outlasts_its_person.md) | One request to the provider a minute for each session. With no refresh tokens, a session lasts an hour |
| [A diary for every coarse house](bugs/coarse_inverters_miss_their_promise.md) | About 1 kB each |
