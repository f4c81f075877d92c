# The call at the freeze

**Question.** With 600,000 homes at -21 °C, which speed targets does version 0.8 meet, and what binds the rest? [The earlier measurements](earlier-measurements.md#version-08-beside-07) have the tables. This entry has how they were made, and what was tried.

All ran on a virtual machine of 32 cores, with servers and gateways on 20. The three pairs beside 5446114d lost under 0.2% of their processors to the host. The other full-size runs lost 1 to 19%, and were traced.

## Beside the release

The median answer went from 5.1 s to 4.8, and the ranges overlap. All armed went from 11.2 to 7.2. Admitted kW is the same within 0.3%. **A server's peak memory rose,** from 4.3 GiB to 4.8. That is the kernel's high-water mark up to the end of the timeline.

## The other timelines

    experiments/calls/run.sh targets scenarios/speed-cold.yaml
    experiments/calls/spans.py trace Call 0 7

`sheds-and-a-kill`, `lost-site`, `3-workers` and `6-workers` run the same way. Two earlier runs, of 230e988d, had emergency cuts, a kill and targets in one timeline, on perfect links.

| Seconds from the call | Perfect links; 1% withheld | Lossy links; 2% | A server killed | A site of one server lost |
|---|---|---|---|---|
| Every shard sounded | 3.5 | 4.7 | 4.9 | 11.1 |
| Decided | 3.9 | 5.8 | 7.2 | 11.2 |
| Answered | 5.5 | 6.9 | 9.1 | 13.0 |
| All armed, p99 | 7.0 | 9.7 | 12.0 | 51 |
| Offers' work, summed over threads | 93 | 136 | 108 | 302 |

The first two had two emergency cuts beside them. I did not read first plans' arming in these runs. Why offers took three times the work with a site lost was not traced. That run was admitted 0.654 kW a home, which is 2.4% less.

### Emergency cuts

[I had taken them to queue](each-search-once.md#at-full-size) behind the call. They do not: six were answered in 0.3 to 0.4 s, and on perfect links all their homes were armed within 0.55 s.
On lossy links one of two had its last home armed after 5.2 s, just after a turn that followed the call's decision. A home that the cut had left out may have got a plan that names it then. That is a guess.

### Targets

The first raise was slow in each run. A section keeps what it could give, but only once its owner is two minutes old, and each of these timelines asked sooner: after a kill, or after the run's start.
A run of 12,000 homes showed that: nothing had been worked out in the background, and all eight sections did it when asked. A raise to older owners took 0.21 s, once.
Carrying out a target took 186 s of threads' work, so a preview 30 s after three of them took 32 and 52 s.

### Workers

| 150,000 homes, 3 servers; seconds | 3 workers | 6 | 3 | 6 |
|---|---|---|---|---|
| Every shard sounded | 2.42 | 1.13 | 1.83 | 1.06 |
| Decided | 2.77 | 1.42 | 2.16 | 1.38 |
| Answered | 3.09 | 2.03 | 2.48 | 1.88 |
| First plans armed, p99 | 3.49 | 2.15 | 2.96 | 2.10 |
| Admitted, kW a home | 0.731 | 0.731 | 0.730 | 0.726 |

**My first try measured nothing.** Two and four workers beside five servers both answered in 2.3 to 2.8 s. With fewer workers than servers, the servers keep shards, and here they had ten cores to plan on.
Those runs, of 198,000 homes, did kill a worker in a call. Its shards had owners after 1.5 s in one, and the four calls were answered in 4.8 to 5.8 s.

## What was looked at, and not built

| For | Finding |
|---|---|
| The answer | An offer for all there is takes 64 µs a home, with each home simulated 4.3 times. First plans are 60%, sizing 19%, describing and the snapshot 15%. The dearest line is a first touch of a device's series, at 2.4%, so fetching ahead could gain little. 2.5 s needs about half of that cost, which no change that keeps results can give |
| The estimate | 22 µs a home, of which simulating the sample is 43%. The rest forecasts and describes every home, and is itself over the 10 µs that 0.3 s allows. Skipping five sections in seven would do. As they differ by 22%, that adds an error of about 2.3%, to an estimate that is already 1 to 2% low |
| Memory | In a cut a server has 2.3 to 3.2 GB live, and 4.7 to 5.9 resident. The largest parts of 2.3 GB are devices 339 MB, their models 225, accounts 124, homes 123, and saved models and their patches about 270. No part is over 15%, so 4 GiB needs several to shrink |
