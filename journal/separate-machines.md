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

**Result.** No violations, by the merged tallies and again by `rebound sim check` on 370 MB of history. The figures are in [performance.md](../docs/performance.md#separate-machines).

- The server answered the call in 3.5 s and the operator had the answer after 5.7 s. It named 13,400 transformers, over a lossy link.
- The judge failed the `reported` guard. The run ended three minutes into the cut, and the last minute, which the report is allowed to lag, was judged as zero. The judge was wrong, and now lists that as not run.

**A thousand parts.** The same 50 machines then ran 20 parts each, one transformer to a part. No part failed, and the combined history passed, with the same heat and battery debt as a virtual run of that file.
That showed a hole: `sim check` could not have told if a part had been missing. A history now says how many transformers it must cover.

**Not done.** The plan for 6,000,000 homes was three clusters of 2,000,000, on 648 cores, which would also have shown where one cluster stops. The machines could not be had.
Nor could six small ones, later, so the final build and the outside promise check have run on one machine only. A server held 3.1 GB at 600,000 homes, so by extrapolation memory, and the time
to plan on one server's cores, are what would stop a single cluster.
