# A quarter off a report, and why not 8 µs

## The problem

After [the first round](edge-cost-of-a-report.md), a report still cost a gateway 14 to 18 µs against a target of 8, a device took 9.1 KiB against 7, and a connect was only 1.3 times cheaper than Mosquitto's.

Timings on this virtual machine move by half from one minute to the next, which had hidden a gain before. So four builds of the gateway ran **at the same time** in one cluster,
sharing 67,000 simulated devices of `scenarios/rest.yaml`, with CPU read from `/proc` and profiles from `perf`. The machine was busy with other work. Compare figures only within a row.

## CPU at rest

| Step | Before, µs | After, µs | What the profile showed |
|---|---|---|---|
| Prefetch our objects and `tls.Conn`, 32 connections at a time | 18.2 | 16.2 | First touches fell from 15% of the time to 6% |
| Ask epoll for 32 sockets at a time, not 1,024; prefetch TLS's input buffer (11a3380) | 13.4 | 11.7 | `recvfrom` fell by a quarter |
| Read once a second, not twice (1afb3a2) | 15.6; 21.5 | 16.1; 19.9 | Lost in the noise, but writes to servers fell by 40% and scheduling by 30% |
| 2 ms of timer slack (386ce6a) | 14.8 | 12.9 | 115 switches a second became 42 |
| **All of it, against 4558ad1** | 18.4; 23.3 | 12.9; 16.2 | The old build held a sixth fewer devices in the second pair, which counts against it |

- **Prefetching had been tried and dropped.** That version loaded one word of each object, and was judged by two whole-fleet runs whose noise was larger than the gain. This one uses the processor's instruction, on whole objects.
- **epoll was fetching each socket twice.** It touches the file and the socket to see that they are ready. After a thousand of those, the first were cold again by the time they were read.
- **The runtime's monitor was woken by logins.** Devices come and go even at rest, about twice a second at each gateway. Each makes ordinary system calls, after which the monitor polls fifty times at 20 µs.
  Timer slack stretches those sleeps. The monitor's thread starts before any Go code, and changing another thread's slack needs a privilege, so the gateway sets its own and executes itself again.
- **The price of the longer rest** is that a lone acknowledgement or override waits up to 1 s at a full gateway, not 0.5. A burst is now 32 plans, not 64, so that few calls are that small.

### What did not ship

| Option | Result |
|---|---|
| Prefetch `tls.Conn` just before the read, to hide it behind the kernel (`experiments/edge/late-prefetch.patch`) | 15.2 against 15.7 µs, then 18.4 against 17.2. Time in the prefetch itself nearly doubled. |
| Groups of 8 or of 96, with that patch | 14.8 and 15.7 against 15.2 µs; with 96, reads were dearer again |
| Reno for BBR, and no Multipath TCP (`reno.patch`) | No change in the time spent sending: 901 samples against 917 |
| Raw reads and writes in the handshake (`quiet-handshake.patch`) | The monitor went from 8.4% of a connect to 7.5%. One ordinary call is enough to wake it. |
| A poller of our own for handshakes, so that there is none | Not built. It would be some 200 lines, and the certificate could no longer be looked at for each connection. Slack gets most of the gain. |
| Huge pages for the heap, imposed from outside | First touches were about 30% cheaper, before prefetching took most of them. Go has no way to ask, and they would undo the return of memory. |
| One thread for Go | No fewer switches, and it took in 11,000 devices while its neighbours took 17,800 |
| Rarer pings, with a TCP timeout for dead links | Not built. It would save up to 8%, and leave devices on a frozen gateway for minutes of a ten-minute notice. |

### What is left

| Share of a gateway at rest | |
|---|---|
| epoll and `recvfrom`, on a cold socket | 27% |
| Answering pings; on loopback this includes the device's receiving and acknowledging | 16% |
| crypto/tls, over half of it the first touch of the cipher's state, which nothing public can reach | 14% |
| Wake-ups, and the streams to servers | 14% |
| Our own work: prefetching, parsing, queueing, timeouts | 13% |
| Logins | 9% |
| Answers to requests for the time | 5% |

A collection adds about 0.4 µs. The first three rows alone are near 7 µs, and the servers' share has to come on top, so 8 would take fewer reports or a record layer of our own.

## Memory

A device keeps 4.4 KiB alive, of which 3.9 is crypto/tls's. The program's file adds 24 to 31 MB, or up to 1.9 KiB a device, which gateways on one machine share but each is charged for.
With the runtime's own tables that is 6.8 KiB before the collector has any room at all.

| Collector's setting: at rest; in a burst | KiB a device, about 16,500 devices | A collection at rest, of 60 ms |
|---|---|---|
| 50; 50 (4558ad1) | 8.5 to 9.1 | Every 120 s |
| 10; 50 | 7.6 | About every 30 s |
| 10; 100 | 8.0 | About every 30 s |
| 20; 100 | 8.1 to 8.2 | Every 40 to 55 s |
| 30; 60 | 8.1 | Over 80 s |
| 30; 100 | 8.4 | Every 80 s |
| **30; 50, which ships** (the whole fleet) | 7.9 to 8.0 | Not timed |

None reaches 7, and CPU is the scarcer of the two, so the setting that ships spends little on it. I first gave bursts 100, for cheaper connects.
That was wrong: a whole-fleet run of `speed.yaml` then showed 11.5 KiB, worse than the release. At 50, that scenario's last sample is still 9.2 KiB, some 90 s after its surge.
An event's trickle of plans may keep the gateway counted as busy; I did not trace it.

Two ways to show 7 were turned down:

- `GODEBUG=cpu.pclmulqdq=off` makes crypto/tls prefer ChaCha20, and gave **6.6 KiB** with no other change. But a device that offers only AES would then be served by a GHASH whose timing depends on the key.
  Devices with no AES hardware ask for ChaCha20 by themselves, and save that much.
- Unmapping the program's own pages after the start would lower the figure, and free nothing.

## A connect

`go run ./experiments/edge`, connecting only, twice each in turn:

| Step | Gateway, µs | Servers, µs |
|---|---|---|
| Before | 481, 457 | 83, 79 |
| The collector at 100 in a burst, since taken back | 477, 476 | 91, 89 |
| Logins gather behind unanswered ones, and announcements wait for the loop's turn | 446, 431 | 23, 21 |
| The handshake's stack is grown once | 391, 364 | 21, 17 |
| The collector at 200, which did not ship | 379, 366 | 20, 18 |
| Mosquitto | 804, 678 | |

The collector's step does not show in these totals, though its share of the profile fell from 12% to 7%. The certificate is already a single P-256 one. Half of what remains is crypto/tls's handshake.

The experiment had been running the cluster's clock fast throughout, to lift the rate limit, and that keeps a gateway on alert. Since a910d78 its steady figure is that of a gateway at rest, and is not comparable with earlier ones.
The one collection that follows a surge, about 4 µs a device, falls between its measurements.

## On an idle machine

32 cores, at 44c833d. The whole fleet, in µs a report. The first two rows ran one after the other; other work in the same commits lightened the servers.

| | Gateways, 20 to 30 s | Gateways, 50 to 110 s | All nodes, the same two | KiB a device |
|---|---|---|---|---|
| 4558ad1, `rest.yaml` | 17.1 | 15.5 | 25.0; 38.4 | 8.8 |
| `rest.yaml` | 12.6 | 11.9 | 17.5; 23.0 | 7.9 to 8.0 |
| `speed.yaml`, on a busier host | 16.1 | | 21.6 | 7.9; 9.2 at the end |
| 4b636ca, `speed.yaml`; `double-surge.yaml` | 13.3; 13.6 | | 18.8; 19.3 | 11.5; 8.5 |

`go run ./experiments/edge -designs loop,broker`, three copies at once on ten cores each. Its memory is what the devices add to an empty process.

| | Gateway | Mosquitto | Ratio of medians |
|---|---|---|---|
| Report, steady, µs | 8.6, 9.0, 8.5 | 67.4, 68.3, 68.7 | 7.9 |
| Report, busy, µs | 5.7, 5.2, 5.2 | 30.5, 30.4, 30.8 | 5.9 |
| KiB a device | 5.1, 5.1, 5.2 | 19.2, 19.2, 19.2 | 3.8 |
| Plan pushed and acknowledged, µs | 22.2, 21.2, 21.4 | 51.8, 55.5, 47.2 | 2.4 |
| Connect, µs | 399, 372, 397 | 755, 786, 753 | 1.9 |

Connects are still just short of twice. Mosquitto's cost 620 µs when last measured, so part of the better ratio is not ours.

## Taken out again

Prefetching, timer slack and the collector's watcher each saved about a tenth of a core or less on the whole fleet, and a report at rest is not on the critical path.
They cost an assembly file, a method in every handler, a program that executes itself twice, and a goroutine that overrode the runtime. `experiments/edge/runtime-tuning.patch` brings all three back.
It applies to "edge: drop prefetching, re-execution and the collector's watcher", and the older patches in that folder to commits before it.

`go run ./experiments/edge -designs loop`, 15,000 devices, on a busy machine. Each build ran at the same time as one with the tuning.

| | Runs | A steady report, µs | A connect, µs | KiB that a device adds, just after connecting |
|---|---|---|---|---|
| With all three | 5 | 9.0 to 11.3 | 426 to 491 | 5.1 to 5.2 |
| Without, and the collector fixed at 50 | 3 | 10.3 to 12.0 | 476 to 541 | 6.8 to 7.0 |
| **Fixed at 30, which ships** | 2 | 10.6, 11.8 | 508, 484 | 6.3, 6.2 |
| Fixed at 15 | 2 | 10.3, 10.2 | 588, 560 | 5.7, 5.6 |

So it costs about 1 µs a report, a tenth more for a connect, and 1.1 KiB a device, or 19 MB for a full gateway. The memory is probably what the watcher gave back after a burst.
The owners' prefetching went too, and was not timed again; [it had saved](servers-at-rest.md) 12 ms of a core each second.
