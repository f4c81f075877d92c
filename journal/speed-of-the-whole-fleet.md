# Where the whole fleet's time goes

This is the first release. Later work on arming, kills and voting again, which did put off followers' work, is in [arming.md](arming.md).
Current figures are in [performance.md](../docs/performance.md). Profiles were taken on a machine busy with other work, so trust their shares more than their seconds.

## Arming misses 1.5 s

One healthy call to 600,000 homes, on an idle machine, three runs each:

| | Call to decision | Armed, p99 | Servers' cores 5 s later |
|---|---|---|---|
| First whole version, aa9c5bb | 3.74, 1.89, 1.62 s | 6.23, 4.01, 3.30 s | 6 to 14 |
| 97e8519 with 32, 16 and 64 shards | 1.49, 1.56, 1.29 s | 3.40, 3.35, 3.13 s | 5 to 9 |

The new median is inside the old range, so arming is not shown to be faster. The shard counts, one run each, cannot be told apart, and 32 stays.

There are two phases, and each fills every core it may use. Reserving takes 17 or 18 cores for 1.5 s. Delivery then takes about 30 for as long again,
more than a third of them the simulator's. Of the servers' time in a call, planning was 27%, decoding and applying on five replicas 27%, Pebble's flushes and compactions 14%, and the collector 5%.
Two thirds of a gateway's is system calls. The phases cannot overlap, since no plan may leave before the decision.

- **Acknowledgements started a Raft round for each shard as soon as the last had ended.** They trickle in over slow links, and kept five cores busy for 15 s at 120,000 homes.
  Owners now hear from devices on one 50 ms beat (e54ac07).
- Frames and the simulated disk grew fresh buffers, and were over a third of a server's garbage. Both reuse them now.
- I suspected checkpoints. They were 2%.
- Not built then: letting followers put off applying a reservation. By the profile it would save about 0.6 s, but it leaves them furthest behind just when a failover costs most.

## With a kill it misses 5 s

The decision alone took 4.4 to 6.5 s. Finding a new owner is one second of that. A call that falls short is planned again for more, up to twice, and with 200,000 devices cut off it does;
that this is most of the rest is inferred, not profiled. Two other tails were found in devices' histories at a small scale:

- **6 to 7 s:** acknowledgements in flight to the killed owner were lost, and their repeats crossed the slow links again. Gateways now repeat recent urgent reports to the next owner (86de9fc).
- **62 s:** in a cluster's first quarter of an hour a new owner inherited no reports, took every device for silent, and offered nothing. The first reports are now saved at once.

## Rejoining misses 60 s

In a virtual run 97% of returning devices were sent a plan within about a minute. Another 2% got none until a later whole round of planning, which a change of owner happened to bring on, and they are the p99.
Whether they were not needed or did not fit is not known.

## A report misses 8 µs

The gateway had measured 11 µs alone with 15,000 devices. In the whole fleet it cost 33 to 37, and all nodes together 48 to 55. I blamed cold caches.
A system profile said that reading and decoding were about a third, and that 20% was the runtime's monitor thread, 11% its scheduler and 19% the relay.
A few devices ask the time in every turn of the loop; each such report was urgent, so nearly every turn wrote to several servers, and each ordinary system call sets the monitor polling.

A gateway now rests ten times as long unless it has just seen a burst of plans or logins (84bb04c): 20 to 22 µs, and 29 to 32 for all nodes. The price is up to 0.6 s on a lone device's message.
The 15,000-device benchmark did not gain. Of what is left in a gateway, over a quarter is writes, nearly all answers to pings, and 14% is still the monitor.
Pinging half as often would save about 3 µs and leave a frozen gateway's devices stranded for three minutes, so it stays. Five idle servers cost about 0.3 of a core whatever the fleet.
[Later work](edge-cost-of-a-report.md) took this further.

## Smaller misses

- **Gateway memory.** The live heap is about 4 KiB a device, four fifths of it inside crypto/tls. The collector's room and the process itself make 9. Returning memory after a surge would improve the figure but not the peak that a machine must hold.
- **Report age.** The report advances once a minute, so its age peaks just past 60 s.
- **Voting again** took 11 s once, and 17 s in the double surge. It was not profiled.

## The benchmark was wrong at first

It timed a failover from the killed process's exit, and often got zero: a server of several gigabytes takes so long to go that its shards had new owners by then. From the signal, it is about a second.

## How the next two releases slowed

**A preview in 982751f3 took about five times as long as in release 83ba994.** `BenchmarkPreview` in internal/decide/owner gave 455 to 514 ms for a section of 5,000 homes at e02bf5a, against 96 to 98, in three runs each on an idle machine.

**Release 83ba994 was slower than 1bad0f5.** Each of three 8-core virtual machines ran 1bad0f5 once and then 83ba994, with `--scale 0.15 --until 'd1 16:50'`: 90,000 homes, with the simulators on the same cores. None had a violation.

| Three machines | 1bad0f5 | 83ba994 |
|---|---|---|
| Call to answer, s | 0.61, 0.53, 0.82 | 1.15, 1.23, 1.57 |
| Call to armed, p99, s | 1.10, 1.08, 1.42 | 1.71, 1.74, 2.48 |
| The same with a server killed at the call, s | 4.45, 3.30, 4.10 | 4.19, 4.31, 8.44 |
| A fleet-wide preview, s | 0.30, 0.30, 0.39 | 1.25, 1.21, 2.51 |
| CPU a report, all nodes, µs | 45, 36, 39 | 41, 27, 49 |
| A server's memory a home, KiB | 12.1, 11.3, 11.2 | 13.1, 13.5, 13.8 |
