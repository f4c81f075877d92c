# Where the documents disagreed

The review of 83ba994 found 21 places where the documents promised less than the requirements, or contradicted each other. Each was read again against the code.
The numbers are the review's. Those on replication, time and backups (6, 7, 8, 14 and 16) are in [limits that stay](limits-that-stay.md).

| | The disagreement | Outcome |
|---|---|---|
| 1 | No transformer is overloaded, against 33 of 30,000 | Stands in part. Overrides, floor runs and other load are not the dispatcher's to refuse. What it can still mend is [a bug](bugs/first_plans_hold_homes_at_floor.md), not a limit |
| 2 | 0.5 to 1.5 kW a home, against 0.2 to 0.6 with real equipment | Stands. More would leave homes that cannot be warmed again, and the requirements have such an event scaled down |
| 3 | Grants never exceed headroom, against headroom that stays at what was granted | Headroom is now shown less what is at risk. A plan that a silent device holds cannot be taken back when room falls, so the excess is shown and nothing is added. After a restore, an excluded home is still freed among turns that nobody knows |
| 4 | No new peak, against 3 points on feeders of 1,000 homes or more | Stands, as the guard's allowance for chance. `textbook` cut to 100, 300 and 800 homes and asked for 1.5 kW reached at most 103.2%, 101.8% and 99.5% of its twin's peak, over six seeds each |
| 5 | Never overbooked, against 18 failing seeds of 10,000 | Those seeds were mended, and run in CI. A sweep of 10,000 passed, with a stricter check |
| 9 | 1,000 machines, against 1,000 processes on one | Stands. No more machines were to be had, and the page says which release each timing is of |
| 10 | A change reaches every reachable device, against lost plans and a doubted clock | A change that is refused was never confirmed, and guarantees.md now says when that happens. A lost plan with no room to lift it is the exception that it already names |
| 11 | Releases always win, against their 409 | The words were wrong, and now say forced releases |
| 12 | An unenrolled device is disconnected, against staying connected | gateway.md was wrong: it must stay until it is out of its plans |
| 13 | No plan holds an opted-out or medical home, against a plan under way | A medical home is now freed whatever room there is. An opt-out that is set during a hold still needs three minutes and a turn, and fleet-data.md says so |
| 15 | Every route remembers a request id, against those that do not | Moves, drains, invitations and removals now do. The rest change nothing when repeated, or give a fresh secret, and api.md points to them |
| 17 | "Now" is in two minutes or in three; previews reach tomorrow and forecasts 24 hours | Nothing is promised for the first three minutes by either way of calling, and [a setpoint is put off](bugs/openadr_setpoint_too_soon.md). A later cut is forecast from shortly before it. The pages say both |
| 18 | A home that turned the heat up keeps its figure, but only an override is negative | The code keeps its figure down to zero, and measurement.md now reads that way |
| 19 | A shed gets nothing that is taken, against all that comfort allows | Both hold: it cuts all, and is promised the further fall. commitments.md had only the first |
| 20 | Failing scenarios missing from the known failures | That table is of CI's one seed. The sentence on other seeds now names the three |
| 21 | Port 7400 in the client's example | It has 7402 |
