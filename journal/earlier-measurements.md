# Measurements of earlier builds

These runs were not repeated on later code, so they are not among [today's figures](../docs/performance.md). They stand as they were written. Where no commit is named, the first two sections are of 83ba994.

## Days of peaks

Each file is in scenarios/, and was run in virtual time on seeds from 8101, which were not used for tuning. None had a violation. Firm kW is that of a run's worst peak.
The first row was measured just before commit 11a01e23, and the last four at 3c6d38d2.

| Scenario | Seeds | Admitted kW a home, every peak | Firm kW a home | Guards failed |
|---|---|---|---|---|
| `cold-week` | 5 | 1.20 | 1.20 to 1.28 | `added_overload` on two, `reported` on one |
| Those three seeds again, at cda65e40 | 3 | 1.20 | 1.24 to 1.30 | None |
| `two-peaks` | 5 | 0.80 | 0.86 to 0.93 | `reported` on one |
| The same, with half of the devices on protocol version 1 | 2 | 0.80 | 0.85 to 0.94 | None |
| With all of them | 2 | 0.80 | 0.88 to 0.93 | None |
| `northmere`, `--scale 0.01`, with half or all on version 1 | 2 each | 1.07 to 1.08 | 1.16 to 1.17 | None |

`cold-week` has run once on three real servers, with `--scale 0.25 --seed 7003 --mode live --speed 150` and the planner of about 8d0dc4b2. All six peaks were admitted 1.20, as in virtual time.
Their means were 0.3 to 4.6% lower than in virtual time, and their firm kW from 7% lower to 6% higher. The worst peak gave 1.10, against 1.11.
Both runs failed `recovery`, and the virtual one `added_overload` too. At 3c6d38d2 the virtual one fails neither.

## Other kinds of grid

`REBOUND_TEST_DATA=DIR go test ./internal/verify/sim/virtual -run Kind -kinds -v`, which CI runs, judges every file in scenarios/ on one seed, with the large ones scaled down.
It leaves out only the timing runs and `month`. No promise may break and no guard may fail but these, and the test bounds how badly each does:

| Known failure | Guards | Why |
|---|---|---|
| `derated` | `over_limit` | Homes behind a transformer that is derated below their normal draw catch up above its new limit, though under its no-event peak |
| `rough-night` | `added_overload` | With a feeder's links cut all night, [two transformers of 141](bugs/batteries_refill_beside_free_heaters.md) pass their limits by 1 and 5% |
| `half-delivered` | `armed_by_start`, `delivered`, `reported` | Half of the plans never arrive. It should still deliver 55% of its promise, and [delivers 45%](bugs/half_delivered_gives_less.md) |

| Scenario | Admitted | Firm | Scenario | Admitted | Firm |
|---|---|---|---|---|---|
| Forecast 3 °C too warm | 1.01 | 1.19 | Unenrolled neighbours | 0.80 | 1.04 |
| EPRI Ckt24's transformers | 0.79 | 1.10 | Five events in a cold spell | 0.76 to 0.95 | 0.82 to 1.01 |
| 15-minute meters | 0.79 | 1.11 | No meters | 0.78 | 0.76 |
| Two-node houses | 0.67 | 1.07 | Electric cars | 0.51 | 0.57 |
| Morning | 1.00 | 1.05 | Burlington, January 2018 | 0.43 | 0.44 |
| Links cut halfway through delivery | 0.81 | 0.46 | | | |

On other seeds, `real-homes` and `burlington` fail guards as the tables above say. These harsher files fail one too, though none has broken a promise. All rows but the one on two events were measured with the planner of 1bad0f5:

| Case | Guard |
|---|---|
| A quarter of homes override at once, or 15% on five seeds in six; the whole scope loses power, or most devices reboot, during the cut | `delivered` |
| A call with no notice | `armed_by_start`, `delivered` |
| 35% of one feeder overrides, on two seeds in six | `added_overload` |
| Every link is lost for the night just after arming | `recovery` on one seed in six when asked for 0.7 kW, and on most when asked for all; `debt` on tight transformers; at times `feeder_rebound` |
| The power fails for 90 minutes in recovery; a 2 °C deadband; half of a street is derated by a quarter, where 2 seeds in 16 are still cold after ten hours | `recovery` |
| The second of two events in one evening | `reported`, 0.12 kW a home low |
| Burlington with heavy houses, on one seed in six | `recovery`, `debt` |
| Heavy houses whose power fails after only 20 minutes of reports; a wave of overrides with most links down, on one seed in six | `reported` |

## Overload

**Unless another commit is named, the figures from here on are of release 1bad0f5.**

`scenarios/double-surge.yaml` returns 400,000 devices in 30 s, and kills a server both at the call and in the middle of the surge.

| One run, no violations, nobody intervening | |
|---|---|
| Link back to current plan, p99; armed for the missed event, p99 | 9.3 s; 41 s |
| Call to armed with the kill, p99 | 3.6 s |
| A shard without an owner | 1.2 s |
| A killed server voting again | 3.7 s |
| Shed by the nodes that were up at the end: telemetry; urgent reports; handshakes told to retry | 0; 0; 18,342 |

## Growth

`scenarios/separate-machines.yaml --scale 3.3334 --until 'd1 17:01'` ran on three clusters at once, at 051ae00: **6,000,606 homes**, with 6,966,603 devices on their own TLS connections.
Each cluster had a call, an extension, and 667,000 devices returning in 30 s. No server was made to fail, and no delay was added. There were no violations; the run was too short for most guards.

| Each cluster: 2,000,202 homes | | | |
|---|---|---|---|
| Servers, of 8 cores each | 5 | 5 | 3 |
| Cores shared by gateways and simulators | 36 | 36 | 44 |
| Call to answer | 2.1 s | 1.9 s | 2.0 s |
| Call to armed, p50; p99 | 3.9; 6.8 s | 4.3; 7.5 s | 3.1; 5.7 s |
| Link back to current plan, p99; armed for the missed event, p99 | 49; 81 s | 71; 101 s | 56; 91 s |
| The most memory that a server held | 14.4 GiB | 14.9 GiB | 14.5 GiB |

The surge was slowest to clear, probably because each edge core had over 15,000 handshakes to make from both ends.

| For each home | 60,000 | 600,000 | 1,200,000 | 2,000,000 |
|---|---|---|---|---|
| Where | One machine, one run | One machine | One machine, two runs, at 4558ad1 or before | Above |
| Call to armed, p99, over the homes | 5.5 µs | 3.3 to 4.0 µs | 4.5, 8.7 µs | 2.8 to 3.7 µs |
| CPU a report: gateways; all nodes | 12; 32 µs | 14 to 15; 20 to 21 µs | | |
| Gateway memory a device | 9.6 KiB | 7.9 to 8.2 KiB | | |

The cost for each home does not rise with the fleet up to 600,000. It falls, since five idle servers take about a tenth of a core whatever they hold. The slower run of 1,200,000 homes, whose simulators shared the 32 cores, shed 4,320 urgent reports.

## Millions of devices in one cluster

`scenarios/six-million.yaml` ran [in parts](../docs/simulator.md#on-many-machines), on five virtual servers of 8 cores and 32 GiB, in three sites 40 ms apart. It has protection, a call in deep cold, a site of two servers lost, and their return with empty disks.

| 1,000,000 homes and 3,009,716 devices, one run each | dd66e2da |
|---|---|
| Violations | 0 |
| Admitted, kW a home | 2.26 |
| Call to answer | 61 s |
| Call to armed, p50; p99 | 61 s; 146 s |
| An empty server voting | 43 and 50 s |
| The most memory that a server held | 23.5 GiB |

Since then planning is quicker, and the servers answered that call in 24 s, in one run. Seven shards changed owners in it with no fault.

**Twice that did not hold,** before takeovers were kept to half of the cores, and has not been tried since. At rest it took 11 GiB a server. Once protection was ordered, [shards went from server to server until one ran out of memory](six-million-devices.md).

## Separate machines

One run of `scenarios/separate-machines.yaml` [in 50 parts](../docs/simulator.md#on-many-machines), at 0e16318: five 4-core servers, 40 gateways on twenty 2-core machines, and simulators on fifty of one core.
Gateways and simulators added 8 to 13 ms and lost 0.3% of what they sent. Two servers lost power, two were partitioned off, and one was destroyed during the reconnect surge and replaced by an empty machine.
The machines are virtual, their processors differ, and their traffic goes through tunnels.

| | |
|---|---|
| Violations, also by `rebound sim check` on the merged history | 0 |
| Call to answer | 1.7 s |
| Call to armed, p50; p99 | 2.0 s; 3.3 s |
| Armed by the start; counting devices first sent a plan later | 99.8%; 95.0% |
| 200,000 return, with a server lost meanwhile: current plan, p99 | 25 s, with their simulators' cores full |
| The same, armed, p99 | 217 s. This counts homes that were not needed until a later wave of overrides. |
| Oldest reduction report | 0.9 s |
| A server voting again after power loss; the empty replacement | 6 and 7 s; 12 s |

**The gateways' network must carry a call**, which is two packets each way for every device. With the same 40 cores on seven machines, whose links needed about 8 s for that, arming took 32 s at p99.
With 174,000 devices behind one link that needed 3.5 s, it took 4.1 to 6.7 s in seven calls. [The journal](pacing-plans.md) compares that with no pacing.

A run of 20,000 homes in 1,000 processes on one machine merged, passed `rebound sim check`, and gave 0.873 kW a home against 0.869 in virtual time.

## Firm kW at 46424c50 and 42b72631

`northmere`, `deep-cold` and `cold-week` are of the first commit, and the rest of the second. These means leave out the seeds that failed a guard.

The other files have other homes, nights, notice and asks. Those that extend `northmere` ran at the same scale. Figures are means of those of seeds 8401 to 8405 that passed their guards, and no run had a violation. No rule was tuned on those seeds, but one was [undone](three-nights.md#the-sag-was-undone) for failing `cold-week` on them.

| kW a home | Admitted | Firm | Its range | Aim: admitted; firm | Seeds that failed a guard |
|---|---|---|---|---|---|
| `northmere` | 1.07 | 1.16 | 1.15 to 1.17 | 1.10; 1.20 | None |
| `notice-and-export` | 1.38 | 1.52 | 1.50 to 1.54 | 1.42; 1.52 | None |
| `deep-cold` | 0.69 | 0.73 | 0.69 to 0.75 | 0.75; 0.80 | None |
| `deep-cold-notice` | 0.96 | 1.04 | 1.02 to 1.06 | 1.00; 1.10 | None |
| `all-electric` | 1.56 | 1.69 | 1.67 to 1.71 | 1.45; 1.55 | None |
| `cold-week`, its worst peak | 1.20 | 1.26 | 1.23 to 1.28 | 1.20; 1.20 | 1 `added_overload` |
| `two-peaks`, its worst peak | 0.80 | 0.85 | 0.77 to 0.95 | 0.80; 0.80 | None |
| `untidy` | 0.95 | 1.00 | 0.94 to 1.04 | 0.88; 0.92 | 1 `added_overload` |
| `real-homes` | 0.71 | 0.76 | 0.73 to 0.78 | 0.80; 0.85 | None |
| `real-homes-cold` | 0.57 | 0.66 | 0.59 to 0.75 | 0.75; 0.85 | None |
| `burlington` | 0.55 | 0.57 | 0.50 to 0.62 | 0.68; 0.72 | None |
| `burlington-notice` | 1.01 | 1.03 | 1.00 to 1.05 | 1.10; 1.15 | None |

| | Firm kW a home | Degree-hours of cold, a home | Hours under a plan | Added overload |
|---|---|---|---|---|
| `northmere`: rebound | 1.17 | 2.4 | 9.4 | 0 of 751 |
| The rival | 0.50 | 1.6 | 4.8 | 23, which fails the guard |
| `real-homes`: rebound | 0.76 | 3.2 | 9.2 | 2 of 270 |
| The rival | 0.30 | 2.0 | 3.3 | 2 |

So rebound gives 2.3 to 2.5 times the rival's cut. Residents have about one and a half times as much cold, and are under a plan for two to three times as long. An independent model also gives the rival 0.50 on `northmere`.

## Version 0.5's calls

Version 0.5 ran before each run of [version 0.6's drills](../docs/performance.md#calls). It has no drills, so it played the first two minutes of each scenario, with the scenario's own links and a call with no preview.

| Version 0.5 | Cold, asked for 1.5 kW | Mild, asked for 0.8 kW |
|---|---|---|
| Call to answer | Refused after 23, each time | 8.9, 7.8, 7.0 |
| Call to armed, p99, which [a cancel after 15 s lengthens](late-joiners.md) | | 17, 17, 17 |
| A fleet-wide preview | 56, 52, 73 | 5.1, 5.1, 4.3 |
| A server's memory a home, KiB, after that one call | 9.6, 9.4, 9.6 | 11.0, 10.9, 11.1 |

## Version 0.8 beside 0.7

The first table is of 2a84f1a9.

    rebound sim run scenarios/speed-cold.yaml --mode live --server-cpus 0-19 --until 'd1 16:46:50' --out out

calls 600,000 homes at -21 °C, with no preview and with the scenario's lossy links. The two builds took turns on 32 idle cores. No run had a violation.

| Three runs each; seconds unless named | Version 0.7 | Version 0.8 | Target |
|---|---|---|---|
| Admitted, kW a home | 0.671, 0.672, 0.671 | 0.670, 0.670, 0.671 | Within 1% |
| Call to answer | 6.3, 5.1, 4.9 | 4.8, 5.0, 4.0 | 2.5, missed |
| First plans armed, p99 | | 5.0, 4.9, 4.1 | 3.5, missed |
| All armed, p99 | 12.1, 11.2, 10.9 | 7.2, 7.3, 6.6 | 9 |
| The most memory on a server, GiB | 4.4, 4.2, 4.3 | 4.8, 4.8, 4.5 | 4, missed |

| Where a call's time goes, in two traced runs | Seconds | What binds |
|---|---|---|
| Planning every feeder | 3.5, 4.7 | Processors. An offer takes 64 µs a home on a core of its own, which would be 1.9 s. 70% of that is simulation, and no function has over 6% |
| Booking and deciding | 0.4, 1.1 | Applying the bookings |
| Until every shard has the order | 1.6, 1.1 | Processors, which by then also send the plans |

These rows are from [other timelines](the-call-at-the-freeze.md), on builds from just before that one. The host withheld up to a fifth of the processors. No run had a violation.

| 600,000 homes; seconds unless named | Each run | Target | What binds |
|---|---|---|---|
| Two emergency cuts beside a call, all armed, p99, on perfect links | 0.55 and 0.41; 0.45 and 0.45 | 1.5 | |
| The same on lossy links | 0.45 and 5.2 | 1.5, missed once | The slow one was answered in 0.3 s. Its last home's wait was not traced |
| Call to answer with a server killed | 7.8, 9.9, 9.1 | 6 for first plans, missed | Takeovers, and planning on four servers |
| A site of one server lost in a call, until every shard has an owner | 4.6 | 4, missed | Takeovers beside the call, which was answered in 13 |
| The slowest new target, answered | 10.6, 6.4, 6.7 | 2, missed | An owner under two minutes old must first work out what it could give. The last run's next two took 0.95 and 0.21 |
| The live feed's greatest age | 23, 6.7, 7.2 | 15, missed once | That was the run that lost a fifth of its processors |
| Cores for 100 readers of it | 0.37, 0.22, 0.13 | 0.5 | |
| `preview --estimate`, on 591f8d0f | 0.8 to 1.1 | 0.3, missed | It costs 22 µs a home, and the target leaves 10 |

**Twice the workers** planned a call to 150,000 homes 2.1 and 1.7 times as fast, in two pairs of runs with three and six workers of two cores. They answered it 1.5 and 1.3 times as fast, against a target of 1.7, since the servers' 0.7 s does not shrink.
