# Checks put back

The review of 046e874a listed 19 checks that had been loosened, moved to another seed or dropped. Each has its number in that review here. An expected failure fails once its fault is mended.

| | The check | Outcome |
|---|---|---|
| K49 | CI omitted five scenarios, and seven more were not in scenarios/ | All twelve run on their own seeds. The large ones have 3,090 homes, and fail if a guard is not judged. `lost-site` runs on to the morning. `two-peaks` also runs as one feeder, since its own are too small for the rebound's guard at any scale, as are `cold-week`'s. That showed [a new peak](bugs/two_peaks_echo_in_the_night.md). `weak-heat-pumps` is expected to fail `reported`. Two pass narrowly: on a build shortly before, `cold-week` failed `reported` at 0.142, and `two-peaks` added overload on two transformers |
| K50 | Tests of a wrong time were deleted or reversed | Back in timekeeper's mending_test.go. [Two cases are mended](time-that-mends-itself.md) where there is a time service. A lone right device and an error of 30 s are expected failures. An unsynchronised minority and a wrong founding still need a word, and their tests say so |
| K51 | The morning cut moved from seed 3 to 516 | Both run. Seed 3 reaches 107.3%: an expected failure, and [open again](bugs/morning_cut_raises_the_days_peak.md) |
| K52 | `half-delivered` and `rough-night` got wider bounds | Unchanged. The old bounds were already expected failures, with [open](bugs/half_delivered_gives_less.md) [bugs](bugs/batteries_refill_beside_free_heaters.md) |
| K53 | A suspended event beside six silent homes | Back, and all seven notices now pass. Beside seven silent homes none does, which is [an open bug](bugs/suspended_event_cuts_beside_many_silent.md) |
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

## Later changes, checked apart from their fixes

Errors were planted in the product to see whether each changed test still fails.

| The check | Verdict | Planted errors, and what was done |
|---|---|---|
| `TestADeviceThatSendsBackALostPlanOwes…` | Lost when its file was overwritten | Back, and passes. Of owner's tests named for restores and lost plans, only it fails if a lost plan's debt is not counted |
| `TestAHeatPumpThatRanFlatOut…` left out heaters that had not run | Weaker. It passed with its own bug | It now tries four times of the cut, and bounds every house from above. That and one new test catch both halves of the bug. The old bound from below is [an expected failure](bugs/house_that_only_cooled_seems_colder.md) |
| Four tests in lostpay_test.go kept to devices that send back bare versions | Weaker: they no longer ran package `device` as it is | They run with both kinds. They catch whole plans that never pay, and bare versions that always do. `TestPlansThatHaveEnded…` catches whole plans that always do |
| Cars that need 20 kWh | Dropped because it failed | Back as [an expected failure](bugs/pickup_frees_cars_into_overload.md): 55.3 kW on 55 |
| A suspended event beside six silent homes | Stricter | It fails if plans are not freed from the front. A neighbouring check, that every home with room is spared beside ten, had been dropped. It is back as [an expected failure](bugs/suspended_event_cuts_beside_many_silent.md): three of five are |
| `TestSendsBackItsPlanOnlyWhenAsked` | Rightly changed with the protocol, but the bare version went unchecked | It caught a bare version for an ended plan, and a plan sent twice. It now also catches an invalid bare version |
| `TestWhatAChargersCallsTellOfItsCar` | Rightly changed, with two gaps | It catches the same card read as a stop, or as nothing. A card whose session's start was not seen, and a hub that ignores an implied stop, both passed. Both now fail |
| `TestWhatAnOwnerChangesInACutIsTheirs` waits a minute | Right for one case of seven | The other six also run with no wait. It catches a timer's end that is taken for the owner's change |
| `TestOnAColdMorningOneHourStillGetsLessThanTwo` moved to another case | Right, but the mended case was dropped | That case must now pass. With preheating forced, it gets 0 kW against 27 |
| `TestAPickupStandsInFor…` and `TestAHeaterWithNoClock…` | As strict. The first had asserted the bug | They catch a heater that runs free, a no-clock rule that starts again, and turns that fill their period being kept |
| `TestALaterCutHoldsAHomeAtItsLimitNoLonger`, `TestASmallAskBesideADeepOne…` and band's frosting inverters | Expected failures that were inverted, with the same seeds and bounds | Each fails without its fix |
| `TestASharedMeterIsPaidOnce…` and `TestTheRowsAddUpWhenAHomeMoves…` | Stricter, and as strict | The first fails without its fix, and the second with a credit 1% high |
| The tests in callinpickup_test.go were loosened before they landed | Weaker, though both fail without their fix | The limit is now judged in every case. Three expected failures: [62.4 kW on 62](bugs/call_after_a_flicker_passes_the_limit.md), [a call that still gets nothing](bugs/pickup_refuses_tomorrows_call.md), and [6 plans of 20 that keep a cancelled cut](bugs/cancel_in_pickup_leaves_cut_in_plans.md), where the aim was 4 |
| Two morning cuts, the report of strips, and links lost a minute after a call | Inverted, with the same seeds and bounds | All four fail without the margins in a distant recovery. `night-event` and `rough-night` only lost their allowances |
| Two tests of `Postpone` watch the last in line | Right, since the first catches up by design, and as strict | They catch a follower that never postpones, a pressing entry that waits, a skim that catches up, and a read that does not |
| `TestAnEventBeforeTheTimeIsFoundStillPaysTheFormerAccount` gave way to `TestTimersDateAnAccount…` | Stricter, where the leader's timers know the import's age | It catches eight of nine errors in accountdates.go, such as an age that is ignored, a doubtful time that is trusted, and a timer that is kept. The ninth takes a least age as exact, which `TestATimeThatIsSetBack…` catches |
| `TestEveryLayoutGives…` now calls `PreferNet` itself | Right, since that step left the reader | It catches five of six errors in the reader and `PreferNet`. The sixth drops exports in the reader, which `TestExportsBesideNetReadingsArePassedOn` catches. The backend's call below format 6 had no test. `TestExportsBesideNetReadingsReach…` now fails if it is left out, is made at format 6, or drops the wrong channel |
| `TestABatteryThatMayNotSupply…` reserves the charge, and not the capacity | Rightly changed, with one gap | It catches a bar that is ignored, one that is always assumed, and a reserve of the whole capacity. A bar that lowers the resident's reserve passed. A new test catches that |
| `TestAnOwnersTimerRunsOnInACut` moved from a bar to a forced charge | Narrower, since a timed bar now outlasts a cut. That is [an open bug](bugs/timed_battery_limit_starts_again.md) | It catches a timer that never ends, one that ends at once, and renewals by writing or reading that are ignored. `TestAnOwnersBarOutlasts…` catches a bar that ends. A forced discharge that never ends passed. A new test catches that |
| `TestPreheatedHomesLeaveACancelledEvent…` forbids only a critical `not_in_force` | Rightly changed, since five minutes outstanding must raise the alarm, but weaker | It caught a critical alarm. A missing warning and a false one both passed. It now requires a warning on just those transformers where homes wait, and catches all three. Acceptance allows this warning. It forbids one under an order that nobody has changed, which c9743357 raised after a failover |
| `TestASessionEndsWhenTheProvider…` shares its setup | As strict | It catches an ignored removal or demotion, an outage that ends sessions, a spent token that is kept, and a session that cannot be checked and is not shortened |
| `TestACallThatNoHomeMayServeIsRefused` and `TestOnlyItsOwnersLimitOnSupplyIsPassedOn` | Expected failures that were inverted | The first fails without its fix, at 1,262 W. The second catches a limit that is dropped, and the hub's taken for the owner's |
| Owner's test battery, and control's `changeAccount` | As strict | They gained options whose defaults do as before. Nothing was planted |
| Band's expected failure moved from seed 14046 to 16025 | Stricter: 14046 must now pass, and does | It fails on the product of ee12bac2, with 0.57 kW a home for 0.68. It still passes without b721ccee and f121ee9e's changes to the audit and lessons, so it does not guard those |

`TestReleasesLeaveRoom…` and `TestASessionEndsWhenTheProvider…` gained cases. Tests in season, signon and openadr only followed new fields and signatures. These were read, and nothing was planted.

Two of the review's scripts:

- **backup_dated_by_unknown_time** cannot finish, nor can its control. It waits until no plan has a hold in the cancelled hour, but preheating has begun, and ten homes of 20 keep 7 to 45 minutes of holds there. With 290 minutes' notice, or an ask of 0.3 kW a home, it holds, and faults with the old bug planted. `TestABackupIsNotDatedByATimeThatIsNotKnown` checked only the header. It now also checks a scheduled backup's name, its record and when the next is due, and fails with the old bug in any one of the four. Its time is unknown for want of a time service, not by devices' veto, and it restores nothing.
- **offline_overrides_misreported** is wrong to fault on delivery. It turns that check off with a bound of zero, but a quarter hour can be negative: -8% on real servers, where the report was within its limits. The [bug](bugs/offline_overrides_misreported.md) stays open all the same, since three virtual seeds of four fail on the report.
