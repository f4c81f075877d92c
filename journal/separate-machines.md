# The full fleet on separate machines

**Question.** Loopback hides packet loss, real power loss, and clocks that differ. Do the promises hold without it?

**Set-up.** Virtual machines whose traffic goes through tunnels that use their own cores: five servers of 4 cores, and 50 simulators of 1 core, with 15 to 25 ms of delay and 0.3% loss on
what the simulators send. `scenarios/separate-machines.yaml`, 696,663 devices. The build was from some minutes after the first whole version, before any speed work.

**A wrong guess.** From the gateway's cost on loopback, I gave 40 gateway processes 8 cores. They were saturated, with about 60% of each machine going to the tunnel, the virtual machine's agent and stolen time,
and had connected only about 475,000 devices after 100 s. With 32 cores the fleet connected within 110 s.

**Faults**, from the start of the run:

| At | What |
|---|---|
| 1:00 | The call |
| 1:45 | Two servers lose power, with their unsynced writes, for 40 s |
| 4:00 | 200,000 devices are cut off for two minutes |
| 4:20 | Two other servers are partitioned off for 40 s; the event is extended meanwhile |
| 6:05 | A server is destroyed during the reconnect surge, and replaced by an empty machine |

**Result.** No violations, by the merged tallies and again by `rebound sim check` on 370 MB of history. Arming took 4.3 s at the median and 6.2 s at p99. The 200,000 held their current plan in 20 s and were armed in 132 s, at p99.

- The server answered the call in 3.5 s and the operator had the answer after 5.7 s. It named 13,400 transformers, over a lossy link.
- The judge failed the `reported` guard. The run ended three minutes into the cut, and the last minute, which the report is allowed to lag, was judged as zero. The judge was wrong, and now lists that as not run.

**A thousand parts.** The same 50 machines then ran 20 parts each, one transformer to a part. No part failed, and the combined history passed, with the same heat and battery debt as a virtual run of that file.
That showed a hole: `sim check` could not have told if a part had been missing. A history now says how many transformers it must cover.

## Again, at 051ae00

The figures are in [the earlier measurements](earlier-measurements.md#separate-machines). Fifty small machines could not be had, so 54 parts ran on nine large ones. The faults were those above, but the
replacement machine took 163 s to come and joined just after the run. This time the delay and loss were also on what gateways send. No violations, by the tallies and by `sim check` on 457 MB.

**Arming took 83 s at p99**, against 6.2 before and 2 on loopback. The call was answered in 1.5 s and nearly all plans were released by then, but acknowledgements trickled in for a minute and a half.

- I first suspected the new way of timing commits. The late times were spread over many ordinary batches, so they are real.
- The two gateway machines that I looked at had dropped 1.2 and 1.4 million packets at their interface, 6 to 7% of all they sent, where 0.3% was asked for. A server had dropped 2.
  A simulator machine counted 441,000 TCP timeouts and 262,000 lost retransmissions.
- So the likely cause is that 170,000 plans leave one machine at once, overflow its queue, and are retransmitted together, at doubling intervals. The counters cover the whole run, and I did not time the drops.

A real gateway with a slow interface would do the same. The fix to try is to pace plans by their acknowledgements, with a bounded number in flight for each gateway. [That was the wrong clock](pacing-plans.md).

## Twice more, with paced plans and fifty simulator machines

The faults, delay and loss were as before, and this time the replacement machine came in 32 s and was voting in the middle of the run.

| Gateways, 40 cores in each case | Armed p50; p99, s | Violations |
|---|---|---|
| Seven machines of 4 and 8 cores (c034375) | 4.1; 31.9 | 3, which were the judge's |
| Twenty machines of 2 cores (0e16318) | 2.0; 3.3 | 0 |

**A machine's link mattered, and not its cores.** With fifty peers a tunnel passed only 30,000 to 70,000 packets a second, so 119,000 devices behind one need about 8 s whatever is done.
It was also those gateways' first call, which [nothing slows](pacing-plans.md#why-this-one). Their inbound side then choked on devices repeating their answers, which a gateway cannot pace.
So pacing did not make the first layout good. With 35,000 devices to a machine, none dropped a packet, so that run does not test it.

**The three overbooked minutes** were each "against 0 W of headroom" in the run's last tenth of a second. The servers' record has those bookings at 22:03:00.006, with schedules from 22:03.
A simulator whose clock was 0.1 s behind saw the plans arrive at 22:02:59.914, moved the bookings before that, and so replaced that minute's headroom with a schedule that did not cover it.
The true figures were 15, 6 and 18 kW against 29, 26 and 27. A moved booking now leaves the earlier minute's headroom as it was. That change was reviewed independently; the move itself still has no bound.

**The 220 s to rejoin was never a wait.** The cut comes after the call here, and the ask does not need every home. In the five parts that I opened, a few dozen returning devices in each were sent a first plan within 50 s.
Hundreds more were called on together at 570 s, after the wave of overrides, as were homes that had never been cut off. The figure counts those too.

Devices held their current plan 25 s after returning, at p99, against 4.7 before. The 200,000 now sit on single-core machines, and the two that I looked at were busy throughout.

## Six million homes

Three clusters of 2,000,000, since every server holds all of its cluster's data. Two machines failed to start, so the third had three servers.
I had planned 648 cores, with gateways and simulators apart. Only twelve more large machines came, so each simulator shared a machine with its gateways and reached them over loopback, which also spared the tunnels: 220 cores in all.
Servers were on machines of their own. It held, and armed in 5.7 to 7.5 s: no more for each home than at 600,000. The surge took 49 to 71 s to clear, and was not profiled.

## The outside check

The check and its two plans of faults were written independently of the code; its cluster had five 2-core servers. Both runs passed every promise at 051ae00.

| Seed | Faults | Longest with no request acknowledged |
|---|---|---|
| 11 | Power loss of two, and of all five for 35 s; the leader paused; a partition, and one-way partitions in each direction; a clock 300 s ahead; an old disk; an empty disk | 37 s |
| 12 | 15 to 25 ms of delay and 1% loss throughout; a clock 300 s behind; a disk of 20 operations a second; a pause; power loss of all for 10 s; a server replaced; a partition with a bridge | 13 s |

The second plan was to destroy a machine. New ones were slow to come, so before it first ran I changed that to power loss, deleting the server's directory, and inviting it afresh.

The first plan was run again, on seed 21, with the machines' clocks left to drift. It took four attempts.

| Attempt | Outcome |
|---|---|
| 1 | It never began. One clock had drifted by 0.12 s, which at 20 times speed is past the servers' tolerance, and that server rightly called itself degraded. I set the clocks. |
| 2 | The server on an old disk never caught up. My script had kept the copy from the first attempt, so the disk held another history under the same keys. The server stayed gated, but its leaders resent entries without pause. |
| 3 (0b2f2a0) | **Twelve draws began up to 0.5 s before their minute.** Servers were up to 40 ms ahead of the checker, or 0.8 s on the cluster's clock. They may differ by 2 s and still tell the time, and devices took that time as exact. |
| 4 (0498f32) | Devices now allow those 2 s. Every promise held, with the clocks left as they were. |

One machine could never have shown the third, since all its processes share a clock.
