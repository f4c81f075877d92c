# A report costs wake-ups, cold memory and pings

## The problem

With the whole fleet at rest, a report cost 29 to 32 µs over all nodes and 20 to 22 in gateways, against a target of 8. A gateway held 9 KiB a device, against 7.
Go's profiler misses the runtime's own threads, so these profiles are from `perf`.

- **Servers** spent over half their time going to sleep and waking: 9,000 switches a second among five, with nothing to do. Raft itself was under a tenth.
  Groups sent heartbeats on odd or even ticks, each timer had its own phase, and each write to a peer woke the runtime's monitor thread, which then polls up to fifty times.
- **Gateways** spent 15% in that monitor, 13% answering pings, 16% in `read`, 11% in `epoll_wait`, and 20% on the first touch of eight small Go objects.
  Ten seconds after a device last spoke, each of those touches costs about 0.4 µs on this virtual machine.

## What was tried

One minute at rest with 90,000 homes, on a machine busy with other work, one run each. Three gateways read about 234,000 reports in it. The five servers held the other 65,000 devices.

| | Gateways, s | Servers, s | Servers' switches |
|---|---|---|---|
| Release f10456f | 5.4 | 36.5 | 551,000 |
| Package `quiet`: raw calls on peer and relay sockets, timers on a common beat, heartbeats with the beacon (cd9ec47) | 4.7 | 22.4 | 193,000 |
| and edge-triggered epoll, fewer pings, ChaCha20, gateways on a common beat (31fd76b), twice | 4.1, 4.0 | 25.3, 22.7 | 218,000, 224,000 |
| 31fd76b, reading every 40 ms in the hope of a warmer cache | 6.1 | 28.4 | 284,000 |
| 31fd76b with loads that touch each connection first | 3.7 | 22.2 | 239,000 |

The whole fleet on an idle 32-core machine, from 20 to 30 s after the start, in µs a report:

| | All nodes | Gateways | KiB a device |
|---|---|---|---|
| d191080, before this work | 29.8 | 19.9 | 9.1 |
| c9a7631, like the third row above | 24.4, 24.2 | 17.7, 17.5 | 6.4 |
| with prefetching | 23.6, 25.0 | 17.4, 17.6 | 6.4 |
| ac848aa, the same, on a noisier host | 27.0 | 19.5 | 6.4 |
| with each gateway on its own beat, on that host | 23.7 | 16.4 | 6.4 |
| **a12355c, which ships:** own beats, and AES again | 25.4, 24.0 | 17.2, 16.7 | 8.75; 9.7 after a double surge |

### What shipped

- `quiet`, and edge-triggered epoll: a level-triggered one looks at each socket again in the next turn.
- **A ping with every seventh report, not every fifth.** Only an answer from the process shows that it runs, since a frozen gateway's kernel goes on acknowledging reports for hours.
  The limit is still 90 s; the answer now has 15 to 20 s to come, not 30 to 40. The first ping has a random phase, so any window holds its fair share.
  Released devices ping as before, and cost about 1 µs a report more.

### What did not

| Option | Why not |
|---|---|
| All gateways reading on one beat (68d338a) | I expected servers to gain from one large batch. They gained nothing that I could measure, and gateways that run together each cost more. The evidence is one noisy pair, but the simpler code was no worse. |
| Prefetching 64 connections at a time | 8% at a small scale, nothing at full size |
| io_uring | Not built. An empty system call costs 0.18 µs here, and that is what batching would save: the rest of a read is cold memory. Docker forbids it by default, so it would also be a second path. |
| No pings, and a TCP timeout instead | Not built. It would save about 3 µs, and finds a dead machine, but never a frozen process. |
| A kernel timer that kills a frozen gateway | Not built. It would also kill a server that was only paused. |

## The figure depends on when it is taken

I doubted the benchmark's ten seconds. They hold the last of the fleet's first requests for the time, and the survey that the benchmark's own scrape sets off, but nothing that is done once a minute.
So it now also measures a whole minute when the timeline leaves room, as `surge.yaml` does. I expected that to be lower. It was higher: 37.5 and 30.3 µs on the noisy host, and 35.3 at a12355c.
That last run went on, with the processes' CPU read from `/proc`:

| Seconds from the start | All nodes, µs | Gateways, µs | What else happened |
|---|---|---|---|
| 30 to 50 | 19.3 | 14.1 | |
| 50 to 110, the benchmark's minute | 35.3 | 14.9 | Every model's first save |
| 110 to 150 | 27.1 | 14.2 | Five shards moved, and three previews |
| 150 to 210 | 19.4 | 14.0 | |

The servers spent about 54 s more than usual between 50 and 70 s. At a fifth of the size, the largest extra in that minute was Pebble compacting; it was not profiled at full size.
Models are saved every 15 minutes. If each save costs as much, a long average is about 20.5 µs (calculated, not run).
So a settled fleet is under 25 µs, the benchmark's first window is on that line, and 8 is far off: reading a cold socket and answering its pings take about that much in the kernel alone.

## Memory: 7 KiB was met, and given back

Two AES-GCM states are 2 KiB of a device's 4.8; ChaCha20's keys are 64 bytes. crypto/tls has no setting for TLS 1.3's cipher, so 68d338a reordered the list that it lends to a callback. That gave the 6.4 KiB above.
**It was a bug.** After a HelloRetryRequest the library compares the second hello with that same list, and refused every device that had to be asked for another key share.
My tests used only clients that never are. It is removed and has a test. Putting the list back in time would rest on more of the library's insides, in the one place where that is least wise.

Returning memory when a burst ends (`experiments/edge/return-memory.patch` at 4558ad1) took gateways of 13,100 devices from 94 MB to 75, and they regained 3 MB in each ten seconds.
With the program's own 30 MB, which gateways on one machine share but each is charged for, that is still over 7 KiB. It did not ship then; [a later round](edge-cold-memory-and-wake-ups.md) took up both it and prefetching.

## Twice Mosquitto

`go run ./experiments/edge -designs loop,broker` at e7f0466, on the busy machine. Its steady reports now include pings, which used to begin after they ended.

| Three runs | Gateway | Mosquitto 2.0.11 | Ratio of medians |
|---|---|---|---|
| Report, steady, µs | 16.3, 15.8, 16.3 | 63.9, 70.9, 76.3 | 4.3 |
| Report, busy, µs | 7.0, 6.5, 6.5 | 30.2, 29.0, 26.3 | 4.5 |
| KiB a device | 7.0, 6.9, 7.0 | 19.2, 19.2, 19.3 | 2.7 |
| Plan pushed and acknowledged, µs | 25.8, 24.2, 28.8 | 55.1, 55.9, 42.7 | 2.1, but 1.5 in the third pair |
| Connect, µs | 482, 515, 459 | 725, 624, 601 | 1.3 |

The gateway's plans and connects cost what they did before, within the noise. Mosquitto's memory rose from 15.8 KiB once devices asked for P-256; I did not find why.

- **A plan** is 64% kernel, most of it one `send` that on loopback also does the device's receiving. Any design pays that.
- **A connect** is nearly half crypto/tls's handshake, a quarter system calls, and a seventh the collector. Agreeing keys on P-256 cut that step from 22% of the profile to 9%, though the total does not show it.
  Side by side, a connect cost 463 µs; 394 with `GOGC=200`, for 3 KiB more a device; and 374 if announcements also waited for the loop's next turn. None is half of Mosquitto's, so neither price was paid.

## Twice the surge

`scenarios/double-surge.yaml` at full size, once, at a12355c: no violations, and nobody intervened. The nodes still up at the end had shed 31,186 telemetry reports and no urgent one.
They also dropped 361 reports for want of an owner, and turned away 25,045 handshakes, some of them in the fleet's first connecting. Devices held their current plan 16.3 s after their links returned, at the 99th percentile.
The slower failover took 3.4 s, and both killed servers voted again within 9.4 s of starting. Two healthy calls at ac848aa shed 26,000 and 31,000 telemetry reports too, so the call may be the cause, and not the surge.

## A fault found on the way

Moving the heartbeats changed what every seed of the cluster simulation does, and seed 1820 then failed. A removed server came back on a disk so old that every peer it knew had been replaced.
They ignored messages addressed to their former selves, so it was never told to stop. They now dismiss it whomever it calls.
