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
