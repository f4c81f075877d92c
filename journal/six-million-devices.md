# Six million devices in one cluster

**Question.** One machine holds about 700,000 simulated devices. Do five servers of 8 cores and 32 GiB, in three sites, hold `six-million.yaml` through its call, its lost site and the return of empty servers? If not, what stops them first?

**Answer.** Yes, at the sixth attempt, with no violation and little to spare. The first four fell over. The main cause was not size: Go leaves some timers unserved for a whole garbage collection when every processor is busy.
What would stop it next is CPU with a site lost, and then memory. [The manual](../docs/performance.md#six-million-devices) has the figures.

## Set-up

Five servers in three sites, 40 ms apart. Each other machine had 8 cores, and ran simulator parts and the gateways that they reached over loopback: 430,000 devices and 50 gateways at half size, and 600,000 and 70 at full. A process may open 20,000 files, and three fifths of the gateways must hold every device.
Two fifths of the gateways on each machine belonged to the site that was lost. They and its two servers were killed three minutes after the call, and the servers came back empty four minutes later.

Loading was slow at first because each upload of history waits for several commits, and all went through one server. With uploads seven times the size, through every server and with no delay between sites, twice the fleet took half the time.
Reading the record took 11 minutes: one caller has four turns on a server, and holds one while it waits for another site.

## Half size, first run

At dd66e2da, before any work on planning. No violation. The call took 59 s, and empty servers were voting after 43 and 50 s.

| A server, 1,000,000 homes | Live heap, GB | Resident, GiB |
|---|---|---|
| Loaded | 5.2 | 5.8 |
| Protected | 7.0 | 16.4 at most, and 9 once calm |
| After the call | | 20 |
| With a site lost | 11.4 | 23.5 |

The largest parts were each shard's devices (1.3 GB), plans (1.5), and the owner's models (1.3). Better layouts would give about 15%, so I made none. The profiles showed three other things.

- **A server with no cgroup had no heap limit,** and would have doubled past its machine. It now reads the machine's memory too.
- **A status took a tenth of a server's CPU.** Any booking made the next view forecast every device again, under the shard's lock, and under protection bookings never stop. Now a booking renews only the ledgers' part, which was a tenth of that.
- **Pebble made over a quarter of all garbage.** It reuses its buffers only under 256 KiB, which is just the size of a checkpoint's pieces. I halved them, and took that back: the comparison with the release counts a state's bytes, and the pieces were only 4% of the garbage. The rest is models' rows, of up to 1 MB.

## Full size, three times

I expected twice the figures above: 23 GB live, under a limit of 28 GiB. At rest it was 11 GiB and about one core. The fleet took 4 minutes to import, and all 6,020,178 devices connected within 3 more.

| Attempt | What I thought | What happened after `protect` |
|---|---|---|
| 1 | It fits | Servers stood still for 4 to 8 s, after 30 s. Shards began to move after 55 s. Takeovers grew from 2 s to 47, and a server ran out of memory after 3 minutes |
| 2 | The standstills are the collector's. After a calm spell it starts just short of its goal, so a burst makes everything wait for a whole collection. Collect from half way | That part was right: those collections had under 0.1 s of assists, and no standstill was logged until shards were moving. But they began to move after 45 s, some 20 times over, and a server ran out of memory after 2 minutes |
| 3 | A server that is behind for 3 s gives all its shards away at once, to whoever is not. Keep them while most servers are strained, or for a second for every 2 MB of state. Perhaps the network is full too | One machine had been taken back, so there were four servers. Shards went round as before. Retransmissions stayed near 200 a second, at up to 58,000 segments, and the cores were full |

The half-way rule stays, for heaps over 4 GiB. The rule of attempt 3 showed no gain, on a run that was unfair to it, so it is not in the code.

So the network did not bind. Ordering protection plans and books 6,000,000 devices, while every model has its first save. Links between servers were silent for over 5 s with no pause of the whole process, so I think that their readers wait behind busy goroutines, and that most moves were elections. I did not log which.
Each takeover of 190,000 devices then decodes about 1 GB, a server does ten at once, and it goes on with those that it has already lost.

## Half size again, and a cause

I ran half size again at a571ae03, only to confirm it on the day's code. The call took 36 s. But shards changed owners 54 times before any fault, and 707 times in the five minutes after the site was lost. For four of those no status had figures, and the empty servers had not caught up when I stopped it.

So it was not only size. Between the two runs, takeovers had been made to read their sections side by side, to shorten a failover at 600,000 homes. That starts a goroutine for each section, and ten takeovers at once put over a hundred in front of every heartbeat.
All three full-size attempts had that too. A server's takeovers now share half of its cores.

| Half size, one run each | Before | With that bound, and a later planner |
|---|---|---|
| Takeovers before any fault | 54 | 7 |
| After the site was lost | 707 in five minutes | 14 in the first 80 s, none of them after the first 20 |
| The call, s | 36 | 24 |

## Full size, three more times

This time servers logged why a leader became unfit, and traced their collections. I kept a copy of the loaded stores, so that an attempt took 6 minutes to prepare instead of 14.

**Attempt 4,** with takeovers bounded, got through protection and fell during the call: 200 takeovers in all, and 29 GB live on one server. The profiles and logs showed four separate things.

| Finding | How it showed | Change | Gain |
|---|---|---|---|
| Whole servers stood still for 2 to 7 s | Each standstill was as long as a collection's marking, to a tenth of a second, with almost no assists and no idle time | Spare processors, below | See below |
| Each feeder kept its last round of planning alive | 1.4 GB of series and 1.8 GB of snapshots were live, with seven planners at work. A saved forecast pointed into its site, and the site to its round | Copy the forecast | About 4 GB, by the profile |
| A state that is read from disk had two thirds as much room again as it used | Lists grow by doubling as they are decoded: 4.05 GB held 2.45 of devices | Trim them once | 3.0 GB |
| Half a second of silence moved a server's shards, and that cost 2 to 17 s of takeovers | 74 needless takeovers during the import alone | Wait about as long as a takeover would take, up to 4 s | Not measured alone |

### The standstills

My first guess, in attempt 2, was that allocation had to wait for the collector. That was true once, and hid this.

While it marks, the collector keeps a quarter of Go's processors, and does not return them to the scheduler. A sleeping goroutine's timer belongs to one processor, and others run it only when they have nothing else to do.
A server with seven planners on eight processors never has an idle one. So in each collection, any heartbeat had one chance in four of stopping until the marking ended. I reasoned this from how the scheduler works, and then tested it apart from the product:

| `experiments/timers`, nine busy goroutines on 8 cores of a busy machine, two runs | Latest timer |
|---|---|
| 8 processors | 2.8 and 1.0 s |
| 16 processors | 0.03 and 0.02 s |

Fewer planners would also leave a processor idle, but not while 32 appliers and 11 owners catch up. Sleeping in the kernel would mend only the timers that I changed. So a server whose heap takes over a second to mark raises `GOMAXPROCS`, and still sizes its work by its real cores.

**Attempt 5** had all four changes and twice as many processors as cores. It is not evidence for the size: my start time reached a third of the simulators too late, and they stopped, which I saw only at the end.
It still showed two things. With a site lost, 16 processors were all busy again, the standstills came back, and each of the three servers took over about 30 more shards. And forgetting 280 dead gateways read the whole directory 280 times, for 7.6 s, under the lock that plans are sent through.

**Attempt 6** had four times as many processors as cores, one pass for all dead gateways, and the longer patience for a server's own standstills too. It had 14 machines for gateways and simulators, since ten had been starved.
No shard moved under protection, 14 did after the call because one server fell behind, and after the lost site's shards were taken over none moved until the empty servers came back.

## What is still slow

- The three surviving servers used all the CPU that their machines' network left them, nearly 6 cores, for the whole outage. They had 21 GB live under a limit of 28 GiB.
- The call took 81 s as its caller saw it, though the server that answered logged 11 s. I did not trace the rest.
- Arming's 99th percentile was 9 minutes. Later rounds of planning wait for the processors.
- `status` lacked its load figures at the end, because one shard did not answer in time.

Next I would shrink the 408 bytes that every server keeps for each device, and the 1.2 KB of each owner's model, and stop a lagging server from handing over all its shards.
