# Shards hold whole feeders

## The problem

Transformers have to be spread over shards. A ledger is per transformer, so any spread is safe. But two things that set
the size of the cut reach across transformers: recovery must keep the feeder under its no-event peak, and roomy
transformers should make up for tight ones. An owner can only trade among the transformers that it holds.

## Options

**Hash each transformer to a shard.** The load is even for free, and no directory is needed. Each feeder's ceiling is
then cut into 32 fixed pieces, one for each owner.

**Keep a feeder in one shard**, and split it only above some size. This needs a replicated directory, and the load is
only as even as feeders are small.

Both are the same code with a different `sectionHomes` in `internal/control/placement.go`. At 60 homes a feeder is dealt
round all the shards, as hashing would. Virtual runs at commit ee0d896, one seed each:

| Most homes in a section | textbook: firm kW a home | recovery, min | northmere at `--scale 0.01`: firm kW a home | recovery, min | Guards failed |
|---|---|---|---|---|---|
| 5,000 | 0.706 | 213 | 1.010 | 295 | none |
| 500 | 0.691 | 235 | 0.965 | 322 | none |
| 60 | 0.543 | 303 | 0.769 | 337 | debt, in both |

Hashing would have cost nearly a quarter of the cut. The worst feeder's rebound fell as sections shrank, in northmere from 101% to 93%
of its peak: room that no single piece could use. No run had added overload.

## What we chose

Whole feeders up to 5,000 homes. A larger one is dealt out a transformer at a time, so that its sections are alike.
We did not measure where between 500 and 5,000 the loss ends. The bound is there because a section is planned in one piece, while its shard waits.

New feeders go to the least loaded shards, largest first. A transformer never changes shard, even if it changes feeder:
moving a ledger between two logs is a second hand-over protocol, and moving the shard's owner balances servers as well.

The price is the directory, which repeats every enrolment row in the control group. With 600,000 homes its two large
tables took 158 MB on each server, before their strings. In return an import is checked, compared and committed in one log.
`go test ./internal/server -run xxx -bench Import -benchtime 1x` loaded 600,000 homes into five servers of four threads in 11.7, 11.0 and 10.7 s
at commit 479f122, on 32 cores with a load average near 70. The same files again took 3.2 to 3.3 s, and wrote nothing.
