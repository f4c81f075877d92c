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

The figures are in [performance.md](../docs/performance.md#separate-machines). Fifty small machines could not be had, so 54 parts ran on nine large ones. The faults were those above, but the
replacement machine took 163 s to come and joined just after the run. This time the delay and loss were also on what gateways send. No violations, by the tallies and by `sim check` on 457 MB.

**Arming took 83 s at p99**, against 6.2 before and 2 on loopback. The call was answered in 1.5 s and nearly all plans were released by then, but acknowledgements trickled in for a minute and a half.

- I first suspected the new way of timing commits. The late times were spread over many ordinary batches, so they are real.
- The two gateway machines that I looked at had dropped 1.2 and 1.4 million packets at their interface, 6 to 7% of all they sent, where 0.3% was asked for. A server had dropped 2.
  A simulator machine counted 441,000 TCP timeouts and 262,000 lost retransmissions.
- So the likely cause is that 170,000 plans leave one machine at once, overflow its queue, and are retransmitted together, at doubling intervals. The counters cover the whole run, and I did not time the drops.

A real gateway with a slow interface would do the same. The fix to try is to pace plans by their acknowledgements, with a bounded number in flight for each gateway. [That was the wrong clock](pacing-plans.md).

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
