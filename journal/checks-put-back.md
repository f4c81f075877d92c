# Checks put back

The review of 046e874a listed 19 checks that had been loosened, moved to another seed or dropped. Each has its number in that review here. An expected failure fails once its fault is mended.

| | The check | Outcome |
|---|---|---|
| K49 | CI omitted five scenarios, and seven more were not in scenarios/ | All twelve run on their own seeds. The large ones have 3,090 homes, and fail if a guard is not judged. `lost-site` runs on to the morning. `two-peaks` also runs as one feeder, since its own are too small for the rebound's guard at any scale, as are `cold-week`'s. That showed [a new peak](bugs/two_peaks_echo_in_the_night.md). `weak-heat-pumps` is expected to fail `reported`. Two pass narrowly: on a build shortly before, `cold-week` failed `reported` at 0.142, and `two-peaks` added overload on two transformers |
| K50 | Tests of a wrong time were deleted or reversed | Back in timekeeper's mending_test.go. [Two cases are mended](time-that-mends-itself.md) where there is a time service. A lone right device and an error of 30 s are expected failures. An unsynchronised minority and a wrong founding still need a word, and their tests say so |
| K51 | The morning cut moved from seed 3 to 516 | Both run. Seed 3 reaches 107.3%: an expected failure, and [open again](bugs/morning_cut_raises_the_days_peak.md) |
| K52 | `half-delivered` and `rough-night` got wider bounds | Unchanged. The old bounds were already expected failures, with [open](bugs/half_delivered_gives_less.md) [bugs](bugs/batteries_refill_beside_free_heaters.md) |
| K53 | A suspended event beside six silent homes | Back. Six notices of seven fail: an expected failure of [an open bug](bugs/suspended_event_cuts_beside_many_silent.md) |
| K54 | One street stood for overrides in a freeze, and one notice for a cancel in preheating | 20 streets must pass. Twelve overrides on a tight one are an expected failure, and [open again](bugs/late_overload_after_overrides_in_a_freeze.md). Cancels after 60, 120 and 240 minutes' notice pass |
| K55 | Acceptance did not judge a home that is freed beside a lost plan | Its start must now fit, though not the rest of its catching up. Recovery stays allowed, since the product promises it. One `-restore` run passed, with 182 such plans |
| K56 | After a derating, any added hold in a freeze was excused | Only in a minute in which the homes that are not held could pass the new limit. One run passed, with 12 deratings and 3 freezes. Later ends stay allowed, by design |
| K57 | Late homes' plans, 19 minutes on | Back, as [an expected failure](bugs/late_homes_first_plans_trimmed_late.md) |
| K58 | The report behind hubs was allowed 0.09 kW a home | Back at 0.07. It reads 0.067 |
| K59 | The simulation erased damage that a leader sent on | It now also runs without that. 12 of 60 seeds fail: [an expected failure](bugs/spoiled_leader_spreads_its_state.md) |
| K60 | A silent hub's draw was reserved within 4 minutes | Back, and [mended](bugs/silent_hub_is_reserved_for_late.md). A heater that was running counts whole. One that was held counts at its home's need, since a dead hub leaves it set back |
| K61 | A restore in preheating was no longer judged by its load | `TestARestoreInPreheatingOverloadsNoTransformer` judges 15 streets. The old script held in 6 runs of 6 |
| K62 | Acceptance excused a hub's heater for any time, and did not judge `device_takes_no_plan` | The excuse lasts one minimum run, and no hub passed that in a winter. The alarm needs a plan that went unanswered for five minutes, which found [a bug](bugs/prompt_device_said_to_take_no_plan.md) |
| K63 | A silent home's credit through an upgrade | Back. It must be credited its promise, and keep what the release had credited. That showed [two](bugs/upgrade_lowers_silent_homes_credit.md) [bugs](bugs/silent_unit_charged_its_whole_part_cap.md) |
| K64 | A shortening's end beside silent devices | Unchanged. With none silent, both sides are judged as before. With some, only a later end is: one that returns is planned afresh, and no dialog can know whether it will |
| K65 | Plans' end after an order, and a take-over's peak | Both back, and both pass, the second by only 3 W |
| K66 | The judge's and the simulation's allowances | Unchanged, after reading each. They cover a minute of strips in rounding, a pickup until the next power cut has been told, a silent neighbour until its plan ends, and three minutes of a returning device's old plan. Each is bounded, and the first three cover load that the ledger must charge |
| K79 | The oracle's reach, and format 5's fixtures | The fixtures were stored again from 046e874a, which is now the oracle, and has cases of its own. What [the cases of format 4 miss](the-release-as-oracle.md) is unchanged |

The runs showed two gaps in older checks of acceptance:

- After a forced gate, headroom may cover devices in doubt at their rated power. The check read ratings only from that transformer's bookings, and so allowed nothing on one that had never had any. It now takes the fleet's largest there.
- A heater with no clock heats normally once its pickup has run its length. The winter counts that as a draw past its caps, and did for six minutes in one home. That is unchanged.
