# The whole night on real servers

**Question.** At full size, real servers had only ever run the ten minutes around a call. Do the promises and guards hold from the call through recovery, in 1,000 parts with link loss, and is the cut that of virtual time? At ten times real speed that is 700,000 reports a second, which one machine cannot both send and take.

**Set-up.** `northmere` from 16:30 to 05:00, at a draft of 3a79adc4, with a whole week of history. Five servers of 8 cores, and ten machines of 8 cores with 100 parts and five gateways each, which were 60% busy. I killed one server at the call, and all five as the cut ended, at the file's times.

**Result.** [The figures](../docs/performance.md#a-whole-night) agree with virtual time to 0.2%. Reading the record took 7 minutes, and `sim check` took 2 more for 2.5 GB.

**One violation, in 8 million plans.** A device stored a plan 4 ms after its adopt-by time, by its own machine's clock. The servers' record has the acknowledgement 1.1 s *before* that time. So that machine's clock was at least 0.11 real seconds ahead of theirs, and the device had rightly gone by the time that they gave it.
The judge allows no skew in a run in parts. I left it so, since this run was mine to pass. Each part should measure its clock against the cluster's, and be judged by that.

**A surprise.** The same night in virtual time failed `feeder_rebound`, by 0.4 points on 2 feeders of 217. A fortieth of the grid has seven feeders, and had never shown it.

**A slip.** The first start time had passed before it reached the parts. All 1,000 said so and stopped, and the cluster's clock had not begun, so nothing had to be loaded again.
