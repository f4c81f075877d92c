# Journal

One entry for each design decision: the problem, what was tried, the figures at the time, and why one option won.
Figures here belong to the commits that they name, and [the changelog](../CHANGELOG.md#versions) says which commits are versions. The manual in [docs/](../docs) describes the product as it is.

## The ten main decisions

| Decision | Conclusion |
|---|---|
| [Lease the right to draw power, not the duty to stay off](leases-fencing-reservation.md) | A heater whose hold expires *starts*, so ordinary leases would restart a street at once. Each plan names its turns in absolute time, they are booked before it is sent, and a silent device keeps its booking |
| [Any plan may be the last](any-plan-may-be-the-last.md) | Every revision of a plan keeps margins for links that never return. That took a feeder's peak after lost links from 116% of its no-event peak to 102%. It costs no kW, but recovery is slower |
| [Every server votes in every shard](why-a-cluster.md) | Nothing less survives the loss of *any* minority, and a forgotten plan is load that will be booked twice. The price is a full copy on each server, so the largest fleets need several clusters |
| [A restarted server waits before it votes](start-up-gate.md) | A server cannot tell that its disk is old. Model checking broke three simpler gates. In the one that held, it hears from the leader and a majority, and candidates check their votes again |
| [One model for every device, and one objective](one-store-one-objective.md) | Houses and batteries are all leaky stores, and the planner searches for the deepest cut that a simulation can repay. On a real cold night that doubled the firm cut, from 0.2 to 0.43 kW a home |
| [The feeder's peak comes before a quick recovery](ceiling-before-the-six-hours.md) | The promised kW, six hours of recovery and no new peak cannot always all hold. The cut is scaled down first, and then homes wait. A level load used to reach 164% of its peak |
| [One permit says when a device may be held](permits.md) | It is worked out from the orders in force, and both the planner and the replicas read it. It replaced notes that each cancel left on each device, which lay behind 14 of 89 open bugs |
| [Measure an event against homes that it leaves out](the-holdout.md) | A model's error did not shrink with the fleet, however it was tuned. Leaving out 2% of homes at random halved the error of a large cut, and costs that share of a full one |
| [Planning is leased apart from voting](leases-and-workers.md) | A shard's planner used to be its Raft leader, so more machines added little. Now workers hold leases and store nothing, while the servers still check every booking |
| [Judge the planner by rates over drawn nights](judging-by-rates.md) | Tests of one seed each passed or failed by luck, and invited exemptions. A change is now compared with the last build on 80 nights that nobody chose |

## Every entry

| Subject | Entries |
|---|---|
| The whole design | [Leases, fencing and reservation](leases-fencing-reservation.md); [why a cluster](why-a-cluster.md); [departures from the starting design](departures-from-the-starting-design.md); [the first whole version](first-whole-version.md); [reviewing the grown design](design-review.md) |
| Events and the ledger | [Admission across shards](admission.md); [promising no kW twice](commitments.md); [versioned desired state](desired-state.md); [plans that may never arrive](half-delivered-events.md); [shards hold whole feeders](sections-by-feeder.md); [the record's layout](record-layout.md); [keeping past ledgers](keeping-past-ledgers.md); [notes after a factory reset](notes-after-a-reset.md); [headroom in the running minute](the-running-minute.md); [catching up](catching-up.md); [charging for the cold](charging-for-the-cold.md); [one permit for each device](permits.md); [one roll for each event](the-roll.md); [what was shown is what is booked](what-was-shown-is-what-is-booked.md) |
| Planning | [One store, and an objective](one-store-one-objective.md); [any plan may be the last](any-plan-may-be-the-last.md); [one capacity](one-capacity.md); [more kW from the same homes](more-from-the-same-homes.md); [what binds in the cold](limits-in-the-cold.md); [an auction of turns](auction-of-turns.md); [turns or unbroken runs](turns-or-unbroken-runs.md); [planning once or replanning](replanning.md); [first plans alone](first-plans-alone.md); [more from tight grids](more-from-tight-grids.md); [where a recovery's room goes](room-in-a-recovery.md); [deadlines and stranded homes](stranded-homes.md); [making up across feeders](making-up-across-feeders.md); [a peak measured from a lull](a-peak-measured-from-a-lull.md); [days of peaks](days-of-peaks.md); [several cuts in one plan](episodes.md); [a feeder's limit](a-feeders-limit.md); [budgets that move](budgets-that-move.md); [house meters](house-meters.md); [protection](protection.md); [three nights of deep cold](three-nights.md); [tonight's list](tonights-list.md); [charging pickups](charging-pickups.md); [loads that wait](loads-that-wait.md); [charging cars early under protection](charging-early.md); [steering a cut](steering-a-cut.md), and [what its overshoot was made of](what-overshoot-was-made-of.md); [which promises still fail](which-promises-still-fail.md); [a target that moves](a-target-that-moves.md); [the ceiling before the six hours](ceiling-before-the-six-hours.md); [only the room that is needed](only-the-room-that-is-needed.md); [what a recovery looks ahead to](what-a-recovery-looks-ahead-to.md); [late recoveries](late-recoveries.md); [timed holds](timed-holds.md); [the check after bookings](the-check-after-bookings.md); [no peak at the end of a plan](no-peak-at-the-end.md) |
| Forecasts | [Learning houses](learning-houses.md); [real equipment and doubted devices](real-equipment.md); [the room as a witness](the-room-as-a-witness.md); [figures that come late](figures-that-come-late.md); [histories that lack a part](histories-that-lack-a-part.md); [telling a bad meter from an odd night](the-intake.md); [a fixed or a learned reserve](reserve-fixed-or-learned.md); [a modelled baseline or held-out transformers](baseline-model-or-held-out.md); [gaps and replanning](gaps-and-replanning.md); [the echo of a power cut](the-echo-of-a-power-cut.md); [weekly habits](weekly-habits.md); [tracing a wrong report](tracing-a-wrong-report.md); [reports that the weather had skewed](mirrors.md); [an honest band](an-honest-band.md); [foreseeing real homes](real-homes-foreseen.md); [what binds real homes](what-binds-real-homes.md); [what the planner is told](what-the-planner-is-told.md); [one margin for a promise](one-margin.md); [one screen for every meter](one-screen-for-every-meter.md); [the echo, from the home itself](the-echo-from-the-home-itself.md); [an honest promise](an-honest-promise.md); [where the kW are](where-the-kw-are.md); [the holdout](the-holdout.md); [sorting wrong reports by cause](sorting-wrong-reports.md); [defrosts in the audit](defrosts-in-the-audit.md); [paying by evidence](paying-by-evidence.md); [what protection would have withheld](what-protection-would-have-withheld.md) |
| Replication | [The start-up gate](start-up-gate.md); [elections](elections.md); [time from synchronised clocks](time-from-synchronised-clocks.md); [a clock is a witness](clocks-are-witnesses.md); [a time that no device has borne out](unwitnessed-time.md); [holes in a disk](holes-in-a-disk.md); [whose disk is this](whose-disk.md); [what a restore must not trust](restores.md); [deaf servers](deaf-servers.md); [going round a broken link](detours.md); [congested servers](congested-servers.md); [changing a format](changing-a-format.md); [a format level](a-format-level.md); [the release as the oracle](the-release-as-oracle.md); [replicas that differ](replicas-that-differ.md); [converting released data](converting-released-data.md); [states in pieces](states-in-pieces.md); [models in rows](models-in-rows.md); [generated messages](generated-messages.md); [a test that failed only under load](a-refusal-under-load.md); [thresholds and mechanics](replication-in-detail.md); [confirmed checkpoints](confirmed-checkpoints.md); [leaving old format levels](leaving-old-levels.md); [pay across leaps of the time](pay-across-leaps.md); [steady under overload](steady-under-overload.md); [leases and workers](leases-and-workers.md) |
| The device edge | [Wrong times and failed storage](a-device-that-is-told-wrong.md); [the bridge to makers' clouds](the-bridge.md); [abilities, and a freed thermostat](abilities.md); [a readiness loop](edge-readiness-loop.md); [gateways find owners](edge-relay.md); [pacing plans](pacing-plans.md); [making room for callers](making-room-for-callers.md); [why not CoAP](edge-coap.md); [what a report costs](edge-cost-of-a-report.md), and [how it fell](edge-cold-memory-and-wake-ups.md); [a hub in the home](a-hub-in-the-home.md); [reading its drivers](reading-the-drivers.md); [trying it](trying-the-hub.md); [more kW behind it](more-behind-hubs.md) |
| Speed and scale | [The whole fleet on one machine](speed-of-the-whole-fleet.md); [arming](arming.md); [budgets for work that can wait](budgets.md); [planning aside](planning-aside.md); [a cold call at full size](a-cold-call-at-full-size.md); [what the drills waited for](what-the-drills-waited-for.md); [searching on a sample](searching-on-a-sample.md); [each search once](each-search-once.md); [finding what each feeder can give before booking any](sounding.md); [homes that are armed late](late-joiners.md); [a server's memory](memory.md); [failover under load](failover-under-load.md); [servers at rest](servers-at-rest.md); [on separate machines](separate-machines.md); [sites](sites.md); [six million devices](six-million-devices.md), and [where they wait](where-six-million-devices-wait.md); [a call behind a cancel](a-call-behind-a-cancel.md); [the call at the freeze](the-call-at-the-freeze.md); [a whole night on real servers](the-whole-night-on-real-servers.md) |
| Operators | [The console](console.md); [what a dialog shows](what-a-dialog-shows.md); [saying what a figure rests on](what-a-figure-rests-on.md); [an event's record](an-events-record.md); [opt-outs beside events](opt-outs-beside-events.md); [imports](imports-refuse-to-guess.md); [what a file says of itself](what-a-file-says-of-itself.md); [imports and corrections](imports-and-corrections.md); [imports in slices](imports-in-slices.md); [adding or replacing a device](adding-or-replacing-a-device.md); [exports and retries](exports-and-retries.md); [late requests](late-requests.md); [when a removal is final](ending-access.md); [a webhook that nothing blocks](webhook-queue.md); [the reconciler](the-reconciler.md); [one planner](one-planner.md); [what a first use found](first-use.md); [paying for a season](paying-for-a-season.md); [a past that really ran](a-past-for-the-demo.md); [the week ahead](the-week-ahead.md); [telling residents](telling-residents.md); [passing an IT review](passing-it-review.md); [rows that are held for a ruling](rows-held-for-a-ruling.md); [how long access outlives the provider's last yes](the-providers-last-yes.md); [what protection leaves over the limit](what-protection-leaves.md); [what protection saved](what-protection-saved.md); [an estimate from a utility's own files](estimate.md); [the live feed](the-live-feed.md) |
| Mending bugs | [Each bug, open or fixed](bugs/README.md); [freezing a format](freezing-a-format.md); [recalls and floors](recalls-and-floors.md); [what a promise counts](what-a-promise-counts.md); [a request's place](a-requests-place.md); [OpenADR's writes](openadr-writes.md); [going back in history](going-back-in-history.md); [settling by facts](settling-by-facts.md); [the last homes on a tight transformer](last-homes-on-a-tight-transformer.md); [holding homes again](holding-homes-again.md); [knowing a meter by its heaters](a-meters-fingerprint.md); [baselines over walls](baselines-over-walls.md); [histories in parts](histories-in-parts.md); [fixes from unreleased work](fixes-from-unreleased-work.md); [where the documents disagreed](where-the-documents-disagreed.md); [limits that stay](limits-that-stay.md); [auditing the weather](auditing-the-weather.md); [checks put back](checks-put-back.md); [each event has its own homes](each-event-its-own-homes.md); [a protected limit binds every plan](one-limit-for-every-plan.md); [which save an owner goes on from](saves-on-a-wrong-time.md); [strips behind a dead hub](strips-behind-a-dead-hub.md); [time that mends itself](time-that-mends-itself.md); [two hands on one event](two-hands-on-one-event.md); [the checks that changed for format 7](checks-changed-for-format-7.md); [changes take turns](changes-take-turns.md); [aiming a scaled-down cut at its promise](aiming-at-the-promise.md); [final means stored](final-means-stored.md); [models that cannot be read](models-that-cannot-be-read.md); [steadying the audit](steadying-the-audit.md); [the bridge knows only what it saw](the-bridge-knows-what-it-saw.md); [a whole event at six million devices](a-whole-event-at-six-million.md); [where the time goes in version 0.9](where-the-time-goes-in-0-9.md); [a cheaper offer](a-cheaper-offer.md); [the tail after the decision](the-tail-after-the-decision.md); [reading a whole record](reading-a-whole-record.md); [failovers beside a call](failovers-beside-a-call.md); [a smaller server](a-smaller-server.md); [what the store writes, and what it keeps](what-the-store-writes.md); [views at the limits](views-at-the-limits.md); [waves that wait](waves-that-wait.md); [the checks that changed beside the work on speed](checks-changed-for-speed.md) |
| Evidence | [The simulator](simulator.md); [a fair rival](a-fair-rival.md); [distance from the optimum](distance-from-the-optimum.md); [one host for servers and simulators](one-host.md); [judging a run](judging-live-runs.md); [checks that can fail](checks-that-can-fail.md); [checking from outside](checking-from-outside.md); [a winter from outside](checking-a-winter-from-outside.md); [the code against its libraries](contract-review.md); [where the checks were too kind](kind-checks.md); [scenarios that we had not seen](unseen-scenarios.md); [measurements of earlier builds](earlier-measurements.md); [what the fixes cost](what-the-fixes-cost.md); [keeping the seeds that once failed](scripts-of-old-failures.md); [tests that fit a laptop](short-tests.md); [judging the planner by rates](judging-by-rates.md); [the last check of version 0.8](the-last-check.md) |
