# Imports in slices

## The problem

An import's rows were staged in parts, but one entry of the control log checked them again and applied them all. Every other change waited for that entry.
With releases sent one after another during a first import of 600,000 homes, the slowest took 5.7 s, and the wait grows with the fleet.

## What was considered

| Option | Verdict |
|---|---|
| Make the one entry faster | It costs a few microseconds a row, so no constant factor brings 6,000,000 homes under a second |
| Import each part by itself | A fault in the last part would leave half a file in force |
| Build a second directory and swap it in | Twice the memory, and operators' changes meanwhile would have to go into both |
| **Check before the log, accept in one small entry, carry out in slices** | Chosen. What is accepted is all or nothing, and the rest follows from the state, so any leader finishes it |

The check runs on the server that took the files, and holds the read lock for 4,096 rows at a time. Its verdict can be trusted later because only another import can make a sound import unsound:
operators' corrections are kept apart from imported rows. So the accepting entry compares one number, the index of the last import that changed anything, and the server checks again if that has moved.
An import of up to 4,096 changed rows is still checked and carried out in its own entry.

The coordinator proposes a slice only when the last is applied, so another command waits for about one. Restrictions are in the first slices.

My first design let an operator's change and a pending slice meet in either order. That is wrong: a move to the transformer that the home is imported behind leaves no correction,
and the slice then moves the home away. A change that names a home or transformer therefore has the import's row for it carried out first.

## Measurements

Three servers and 32 shards on one 32-core machine, whose load average was 55 to 75 from other work, so times vary by a third. One release followed another through a second server, 30 ms apart. One run of each column.

| 600,000 homes | | One entry | Slices | Slices, staged five to an entry |
|---|---|---|---|---|
| First import | Slowest release | 5.7 s | 0.83 s | 0.55 s |
| | Import | 16 s | 29 s | 23 s |
| Every floor loosened | Slowest release | 3.4 s | 0.42 s | 0.48 s |
| | Import | 6.9 s | 11.8 s | 10.2 s |
| Every floor tightened | Slowest release | 3.9 s | 0.43 s | 0.31 s |
| | Import | 6.2 s | 11.0 s | 10.0 s |
| Nothing changed | Import | 1.5 s | 2.1 s | 1.7 s |

The median release took 20 to 80 ms in all of them. The import itself is slower: each slice waits for a commit, and a first import now also writes a record row for every home and device.
Peak memory in a first import rose from 1.9 to 2.3 GB on the server that took the files, which also has an index of ids by their plain form.

`BenchmarkFirstImport` gives one replica's steps: 22 ms for all the steps of a slice, and 89 ms for the longest step. With the leader killed 3% of the way through 150,000 homes, the others finished in 6.5 s.

## What is left

- The accepting entry makes room in the tables, which is not bounded. With `slices.Grow`, which clears the memory, it took 0.76 s at 2,000,000 homes, and the longest step at 6,000,000 was 2 s. With `make` it took 0.23 s at 2,000,000. Tables in chunks would end it.
- A second import waits while the first is carried out, unless it is [a short list of enrolled homes](bugs/medical_list_waits_for_large_import.md). It does not wait while that is read and checked, or for a history: three lists sent then took 0.03 to 0.05 s each at 600,000 homes. `rebound home medical` does not.
- A home that is not yet carried out shows its old values, until the import is answered.
