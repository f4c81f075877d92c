# Electing in under a second without melting down

## The problem

A shard should have an owner within a second of a kill. A 2-core machine running three servers and a simulator stalls for longer than that, and every needless election costs a shard its telemetry.
The library's timer also draws from `crypto/rand`, so a simulation that used it could not run seeds side by side.

## What was built

Followers are never ticked. The core keeps their timer and calls `ForgetLeader` and `Campaign` itself; pre-vote and check-quorum stay the library's.

- A broken connection means a dead process, so nobody waits for silence. A false alarm costs one pre-vote, which the others refuse.
- Survivors stand in a line, 150 ms apart, that differs by group. Votes do not split, and a dead server's groups spread over the rest.
- Time is counted in ticks, and a stalled process skips them, so its own stall does not look like its leader's silence.
- A silence that ends within 4 s sets the timeout to three times its length, which then shrinks again.

## Measured

Five servers of 33 groups in one process on 8 cores, with TLS and ext4, at 30c8f44. Other work kept the 32-core machine's load average near 55, so the worst cases are noisy. Ten trials each; median and worst, in ms.

| Until every group of the dead server can take proposals | A line | A random wait of up to 0.5 s |
|---|---|---|
| Killed | 102, 110 | 257, 567 |
| Silent, as after a power cut | 655, 803 | 670, 783 |

The line wins after a kill. After silence I expected the same gain and found none; the half second of waiting dominates, and I did not find where the rest goes.

A planned move took 8 ms (worst 10). Committing 50 MB that do not compress, across all groups and on all five servers' one disk, took 423 ms (worst 943).

| Needless changes of leader | Growing patience | Fixed at 0.5 s |
|---|---|---|
| One process on 2 cores with 64 spinning goroutines, 20 s, three runs | 3, 0, 0 | 0, 0, 0 |
| Simulated: one server or another stands still for 0.6 to 1.2 s, every second for 2 minutes, one group | 1 | 23 |

I wrote the first benchmark to show that patience matters, and it shows that it does not there: servers that starve together skip ticks together. It matters when they stall at different moments, as separate processes do.
Its price is that a power cut within a minute of such a stall can take up to 4 s to notice. A kill is noticed at once either way.

At full size a kill turned out to look like silence: see [failover under load](failover-under-load.md).

The losers are in `experiments/elections`.
