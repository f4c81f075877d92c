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

## At 046e874a

The next review found 28. Where the behaviour still falls short of the stronger statement, that statement stays and the shortfall is an open bug.

| Core | The disagreement | Outcome |
|---|---|---|
| 1 | No overload and no new peak, against disclaimers and known issues | Open bugs, among them [lost links at arming](bugs/first_plans_hold_homes_at_floor.md), [small feeders](bugs/some_seeds_fail_guards.md), [morning cuts](bugs/morning_cut_raises_the_days_peak.md) and [version 1 thermostats after a cancel](bugs/homes_in_step_after_cancel_in_preheating.md). Overrides and the 3 points stand, as in 1 and 4 above. A morning's recovery may still rise to the evening's peak |
| 2 | Leased budgets, against nothing timed from a grant | Both hold. Every grant is bounded in time, but [by absolute minutes](leases-fencing-reservation.md), so that grants do not expire together |
| 3 | Delays of 2 minutes are normal, against silence after 60 or 150 s | Planning goes by a minute and reports by 150 s, and the glossary now gives both. A silent device keeps its plan and its booking |
| 4 | 600,000 homes, against no whole night at that size | Stands, as performance.md says. The [fix of its rebound](bugs/two_feeders_rebound_at_full_size.md) is tested only on single feeders, and [its violation](bugs/part_on_fast_clock_judged_late.md) is an open bug |
| 5 | Never overbooked, and programmes' limits, against two known issues | Both are fixed: [small calls](bugs/few_homes_admitted_more_than_they_have.md) and [unpaid cuts](bugs/joined_cut_passes_limits_unpaid.md). Two newer bugs overstate a promise, and are open: [limited batteries](bugs/limited_batteries_are_promised_in_full.md) and [a protected echo](bugs/protected_echo_overstates_promise.md) |
| 6 | Nothing is promised on a silent device, against 5% of them | ledger.md now names the exception for distant cuts |
| 7 | A doubted device gets no hold, against a suspect one taking part | planner.md now says "more than suspect" |
| 8 | Every promise has 95% confidence, against none under 1,000 homes | commitments.md is right. The changelog left the size out |
| 9 | Emergency cuts do not wait for a call, against one event at a time | One waits for the call that is being decided, as changes.md now says. The changelog overstated it |
| 10 | A degree warmer, against 1.4 °C; preheating for eight hours, against a claim of two | Setpoints rise by up to 0.9 °C and rooms by up to 1.4, so the changelog understated it. Both spans are right, and commitments.md now has both |
| 11 | Events always respect a rating, against recoveries that pass it | Comfort comes first. limits.md and protection.md now say so beside each claim |
| 12 | Forecasts of 24 hours, against promises a week ahead | forecast.md now says that the 24 hours may begin at any moment in the next week |
| 13 | When rows are final, and when an event is dropped | programmes.md now has the servers' downtime, and commitments.md the season |
| 14 | Where a moved home's row is | Under the transformer that it was last behind in the cut. commitments.md lacked "in the cut" |
| 15 | `cold-week`'s 1.20 kW, against its failed guards | simulator.md is right: such runs do not count. The failures are [an open bug](bugs/some_seeds_fail_guards.md) |

| Cluster | The disagreement | Outcome |
|---|---|---|
| 1 | A cancel reaches every reachable device, against none while the time is unknown | The three pages now agree, and it is [an open bug](bugs/cancel_waits_for_the_time.md) |
| 2 | Never overbooked | As the core's 5 |
| 3 | No overload and no new peak | As the core's 1 |
| 4 | 0.5 to 1.5 kW a home, against less with real equipment | Open bugs: [in deep cold](bugs/real_homes_cold_admits_less.md) and [behind hubs](bugs/hubs_give_under_half_a_kw.md) |
| 5 | You get the kW that you were shown, against a tolerance | api.md is right, and operator.md now points to its margin. An answer that is a little short says so |
| 6 | A suspended event, against one that still cuts | [Fixed](bugs/suspended_event_still_cuts.md) beside a few silent homes, and [open](bugs/suspended_event_cuts_beside_many_silent.md) beside many. The runbook now says so |
| 7 | The floor and every override, against what a hub does | The floor behind a dead hub is [fixed](bugs/dead_hub_lets_room_pass_floor.md). A missed change is [an open bug](bugs/hub_misses_its_own_setpoint.md) |
| 8 | How long an OpenADR token lasts | openadr.md now has expiry, and the rotation that ends a token with a scope |
| 9 | An OpenADR `id`, against a new event after an amendment | openadr.md now says "its first number" |
| 10 | Which rotations remember a request id | Every step of a key's rotation does, `back` too. api.md now exempts only the rotation of certificates |
| 11 | Every feed's answer, against the weather's 204 | fleet-data.md now says that the body must be asked for |
| 12 | `trust-clocks` "for good"; `finish-upgrade` with silent nodes | The choice stands until it is changed, as time.md now says. operations.md has `--without-absent` |
| 13 | What `operator` and `billing` may do | access.md now gives `operator` the ratings, and api.md gives `billing` programmes and statements |
