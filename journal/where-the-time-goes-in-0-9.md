# Where the time goes in version 0.9

**Question.** After this version's fixes, and before any work on speed, where does a call's time go at 600,000 homes? [The six million](a-whole-event-at-six-million.md) have their own page.

## Before

At 806cb21f, one traced run of `speed-cold` until 16:47:50, with five servers and 37 gateways on 20 of 32 cores. A few builds and small tests ran beside it, so its times are not those of an idle machine. No promise broke.

    rebound sim run scenarios/speed-cold.yaml --mode live --server-cpus 0-19 --until 'd1 16:47:50' --out out --trace trace
    rebound sim phases trace

Seconds are from the call or the loss, over 32 shards. The machine's time is until the 90%: computing, kernel and network, idle. Waiting for the disk was under 1%.

| Phase | Limit | Half | 90% | Last | The machine, % | What the jobs waited for, and why the last were last |
|---|---|---|---|---|---|---|
| Offer | 0.8 | 5.1 | 5.4 | 5.4 | 54, 19, 28 | 70% for a processor. The idle cores are those that servers may not use. No tail |
| Booking | 0.9 | 5.3 | 5.5 | 5.5 | 51, 25, 24 | The offers. A commit took 0.14 s, and the slowest 1% took 3.3 |
| **The answer** | **0.9** | | | **7.0** | | Decided at 5.6, and then 1.4 until every shard had the order |
| First plans sent | 1.5 | 6.0 | 6.2 | 6.5 | 47, 41, 11 | The decision. They were armed after 10.6, at p99 |
| Joiners | | 13.8 | 14.5 | 15.0 | 49, 29, 21 | 85% work |
| A server killed in a second call, a minute after a cancel: owners started | 0.7 | 3.0 | 3.3 | 3.3 | 77, 21, 2 | Processors, which that call's offers held |
| That call's answer | 1.6 | | | 15.8 | | Processors. Ticks held 2.4 cores of each server, beside 3.6 for offers |

A server held up to 3.9 GiB live, and 7.3 resident, with one of the five dead.

The offer's limit is one pass over every home, describing included. An offer costs 64 µs a home on a core of its own, and makes 4.3 passes for 70% of that, so one pass is about 27 µs: 16 core-seconds on 20 cores. A booking adds two commits, and sending a plan costs 17 µs. A takeover needs half a second of silence, and 24 µs a device.

**What it shows.** Machines are busy, and there is no tail, so each must be given less to do: first the offer, then the ticks and inputs around a cancel, then the wait after the decision.

## After

**Every target for time or memory that was measured is missed.** The one gain outside the runs' ranges, in a call with no fault, is 6% of a server's memory.

Version 0.8 (b74b1ce9) and the new build took turns on an idle machine of 32 AMD EPYC cores, with servers and gateways on 20. All runs were traced, and none that ended had a violation.
`sim bench` makes one to three previews of drawn calls, ten seconds before the call. Memory is the most that a server's trace showed, in samples a second apart. So these figures cannot be set beside [version 0.8's own](earlier-measurements.md#version-08-beside-07), which had no trace, preview or emergency cut.

### A call, with two emergency cuts beside it

    rebound sim bench scenarios/speed-cold.yaml --with short.yaml --server-cpus 0-19 --until 'd1 16:46:17' --out out --trace trace
    experiments/calls/events.py out; experiments/calls/memory.py trace; experiments/calls/spans.py trace Call 0 12; rebound sim phases trace

where short.yaml is

    timeline:
    - {at: d1 16:45:40, do: call_event, event: E1, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
    - {at: d1 16:45:40.5, do: shed_transformer, event: S1, scope: t30, duration_min: 10}
    - {at: d1 16:45:42, do: shed_transformer, event: S2, scope: t70, duration_min: 10}
    - {at: d1 16:45:55, do: retarget_event, event: E1, ask_kw_per_home: 0.3}
    - {at: d1 16:46:05, do: retarget_event, event: E1, ask_kw_per_home: 0.5}
    - {at: d1 16:53, do: call_event, event: previewed, scope: all, start: d2 06:00, duration_min: 60, ask_kw_per_home: 0.3}

The host withheld under 1% of the processors.

| Seconds from the call, unless named | b74b1ce9 | b97b96d1 | Target |
|---|---|---|---|
| Admitted, kW a home | 0.669, 0.670, 0.669 | 0.668, 0.671, 0.671 | Within 1% |
| Every shard's offer, by `sim phases` | 2.8, 2.5, 2.7 | 2.8, 2.6, 2.8 | |
| Their work, summed over threads | 78, 68, 75 | 77, 72, 82 | |
| The machine meanwhile, %: computing; kernel and network; idle | 49, 53, 44; 14, 11, 11; 37, 36, 45 | 58, 46, 48; 12, 11, 11; 30, 42, 41 | |
| The last of all offers' jobs ended | 4.0, 3.4, 3.7 | 3.8, 3.4, 4.2 | |
| Decided | 4.4, 3.5, 3.8 | 3.8, 3.5, 4.2 | |
| **Answered** | 6.6, 4.6, 5.3 | 4.1, 4.9, 4.6 | 3 |
| The last shard's first plans sent | 5.7, 4.0, 4.5 | 4.3, 3.9, 5.0 | |
| **First plans armed, p99** | 6.4, 4.7, 5.5 | 5.2, 4.9, 5.8 | 3.3 |
| All armed, p99 | 10.7, 9.0, 9.9 | 9.7, 8.9, 9.9 | |
| The cut at 0.5 s, from its own call: answered | 0.27, 0.22, 0.20 | 0.25, 0.20, 0.21 | |
| **Armed, p99** | 5.1, 3.9, 4.7 | 0.37, 0.31, 0.50 | 1.5 |
| The cut at 2 s: answered | 0.31, 0.20, 0.24 | 0.38, 0.24, 0.29 | |
| **Armed, p99** | 0.59, 0.28, 0.34 | 2.1, 2.1, 2.5 | 1.5 |
| **The most resident on a server, GiB** | 4.69, 4.61, 4.73 | 4.25, 4.41, 4.48 | 4 |
| The most that was live | 2.83, 2.79, 2.81 | 2.71, 2.77, 2.67 | |

| Missed | What binds |
|---|---|
| The answer | Offers, whose jobs waited for a processor for three quarters of their time. Twelve cores, or 37%, are closed to servers. [The cheaper offer](a-cheaper-offer.md) shows no gain on this grid. In both builds two to four jobs more than the 440 sections ran, and the last ended 0.8 to 1.3 s after the shards' offers. That fits [a section with an emergency cut being planned twice](waves-that-wait.md#what-stands-in-the-way), but I did not check which jobs they were |
| The same, after the decision | It took 0.2, 1.4 and 0.3 s, from 2.2, 1.1 and 1.6, now that [a call is answered at its decision](the-tail-after-the-decision.md). The 1.4 was not traced |
| First plans | The decision, and 1.3 to 1.6 s after it, where version 0.8 took 1.2 to 2.0. [The kernel's writes and reads](the-tail-after-the-decision.md#what-stands-in-the-way) were most of that work in an earlier run |
| An emergency cut | One of the two was slow in every run, and ended 0.3 to 1.4 s after the call's decision. That fits [a lost plan that the call's plan overtakes](waves-that-wait.md#the-emergency-cut-that-took-52-s). The new build's slow cut was the later one, so its smaller figure shows no gain |
| Memory | A server holds 1.6 times what is live. [Plans are the largest part](a-smaller-server.md#what-stands-in-the-way) at six million devices; no heap was profiled here |

### A site lost in a call

    experiments/calls/run.sh lost-site scenarios/speed-cold.yaml

The new build was b61ea6f0. The busiest site had one server or two, so the runs do not all pair. The first run, of b74b1ce9, met my limit of ten minutes and gave nothing. Its other two took 494 and 528 s in all, and the new build's 297 to 402.

| In the order run; seconds unless named | New | Old | New | Old | New | Target |
|---|---|---|---|---|---|---|
| Servers lost; shards | 1; 7 | 1; 7 | 2; 13 | 2; 13 | 1; 7 | |
| Processors withheld by the host, % | 0 | 0 | 0 | 0 | 30 | |
| **Until every shard answered a read** | 9.2 | 6.2 | 8.9 | 9.8 | 12.2 | 4 |
| Owners started, by the trace | 7.2 | 6.0 | 8.0 | 9.5 | 10.3 | |
| The longest takeover | 4.7 | 4.2 | 5.1 | 6.6 | 7.4 | |
| The machine meanwhile, %: computing, kernel and network, idle | 73, 26, 0 | 70, 29, 0 | 68, 31, 0 | 69, 31, 0 | 47, 21, 1 | |
| Offers' work, summed over threads | 260 | 262 | 414 | 462 | 511 | |
| Decided | 11.5 | 10.3 | 20.1 | 21.6 | 21.0 | |
| Answered | 13.1 | 11.9 | 21.4 | 24.3 | 22.2 | |
| First plans armed, p99 | 13.2 | 11.8 | 24.8 | 26.0 | 24.9 | |
| All armed, p99 | 78 | 56 | 73 | 61 | 71 | |
| **Admitted, kW a home** | 0.529 | 0.655 | 0.543 | 0.653 | 0.627 | Within 1% |
| The most resident on a server, GiB | 4.6 | 5.2 | 5.0 | 8.1 | 4.6 | 4 |
| The slowest preview beforehand, of a drawn call | 6.6 | 2.8 | 5.7 | 3.8 | 5.5 | |

**Processors bind the takeovers, and [the work on them](failovers-beside-a-call.md) shows no gain here.** No core was idle, though the servers that were left got only 1.1 to 1.8 each, with five or six threads at work on offers. The rest went to gateways and simulators, which I did not measure apart. The lost gateways' devices were connecting again, and simulators may use any core.

**The new build admitted 4 to 19% less, and armed its last homes later.** I had expected both builds to [lose a new cluster's first reports](bugs/first_reports_are_lost_with_their_owner.md) alike, but version 0.8 lost only 2% against its call with no fault. I did not trace the difference.
In a rehearsal with 3,000 homes and the site lost after 85 s, the new build admitted 0.744 and the old 0.760, in one run each.

The new build's previews were slower too, but each run draws its own. With no fault they took 2.3 to 3.9 s, against 2.0 to 4.8.

### Not timed

- **A call with a server killed, and one a minute after a cancel.** experiments/calls/one-after-another.yaml has both, and ran on both builds only with 3,000 homes. The lost site's six runs took 44 minutes, where I had allowed 25.
- **A new target.** The two in short.yaml gave no sample in either build, and no planning followed them. They came before the event's start, and I did not read their answers.
