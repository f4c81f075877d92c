# Planning aside

## The problem

With 600,000 homes at -21 °C, a healthy cluster refused a call after 23 s. Three faults met there.

- An offer ran under the shard's lock, for up to 9.4 s a section. Applying entries needs that lock, so a cancel and a medical exclusion took 21 to 32 s to reach half of their homes.
- The coordinator gave every shard 20 s, dead or at work. All shards plan at once, so all were late together.
- Virtual runs charged 1 ms a feeder, so no test could see either.

## What was done, and what each part gains

All times are from a shared machine with more work than cores, and single runs unless a count is given.

| Change | What it gains by itself |
|---|---|
| Every simulation is an errand, on a snapshot, with a rank | Beside a call of 60,000 homes on five cores, a cancel reaches half of its homes in 2.5 s, and exclusions in 2.9 s. Beside a small call, the slowest weather post took 0.02, 0.01 and 0.02 s, against 0.26, 0.33 and 0.37. It does not save the cold call: on two cores, 5 shards of 20 were still late |
| A shard says each second that it is at work, and what it has so far | That call then counts every shard |
| The decision dates the promise | On a fast clock, no minute is promised that had gone by then |
| A section keeps its last three offers for a minute | A confirmed call takes no simulation, and gets its preview's figure. A raise plans only the sections that have room |
| Sections say how much they have to spare | A raise can find its level in one round, so it is now made for a shortfall of 0.5%, and not only of 5% |
| Virtual runs charge 14.5 µs for each simulated home, at full size | They showed at once that an ask just above what there is (0.7 kW, for 0.686) took 37 simulations, and one far above it 25 |

## Choices

**The snapshot is taken when a processor is free,** not when the errand is made. It is then fresh, and a server holds about one for each processor, however long the queue.

**An errand gives way between simulations.** A processor kept for safety work would be idle all winter, and too little when a whole fleet is cancelled. With no giving way, a cancel waits for a whole offer. Now it waits for one simulation, about 40 ms.
A rank can also fall while its errand waits. Otherwise a routine round that holds a section's planner would keep that section's cancel behind every call.

**Stopped work leaves the planner by a panic,** which only `Errand.Work` recovers. An error to return would have had to pass through every search in the planner.

**An offer runs beside replanning.** Stopping it for each withdrawal would starve it after a cancel, whose waves go on for minutes. So it is stopped only when the section's orders change.
On its return it is tried against those ledgers that have changed, and made once more if it does not fit. A second misfit costs only the transformers concerned.

**The planner says what it will read.** A whole snapshot costs 3 to 5 µs a home. Taken for each of a night's 5,000 turns, that would be twice the cost of simulating the night.

**90 s is the most that a call waits.** Plans reserved in its first second must be adopted within two minutes. Making them again would put a slow cluster further behind.

**A quote serves only a confirmed call, or a raise.** Previews always plan afresh. Were they served from quotes, one made at second 55 would show a figure that lapses as it is read.

**All that is available is a kind of call.** The console used to ask for the preview's total. Spread evenly over the homes, that is more than some feeders have and less than others, so it came back scaled down.

## Where a cold call's time goes

96,000 homes in five full-size shards, on five servers held to four cores, with the planner that took 25 simulations. The answer came in 9.6 and 11.1 s, with 0.68 and 0.66 kW a home.

| In the 14 s from the call | Core-seconds |
|---|---|
| All | 40.2 |
| Applying entries, on all servers | 1.6 |
| Pebble's flushes | 0.7 |
| Collecting garbage | 0.6 |
| Owners' turns, under the lock | 0.6, of which snapshots 0.2 |

Nearly all the rest is the planner. With one that sizes a section once, the same call took 25.6 core-seconds, of which planning was 18.3.
The guess was that snapshots, or five servers each running a thread for every core, would cost much. Neither does.
The largest other cost was Pebble's 6.8 core-seconds in the 40 s from the call. It is put off for the first 10 s, as is followers' applying.
Putting both off for 20 s saved half a core-second of applying in that time. It doubles what a new owner may have to catch up, so it was not kept.
