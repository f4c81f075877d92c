# Imports and corrections

## The problem

Importing the same three files again put a corrected home back behind its old transformer, and enrolled a resident who had left. Nothing in either home's record said so.
Imports and operators wrote one row, and two special cases guarded the derating and the opt-out. A second opt-out erased the first.

## Who wins

| Rule | Why not |
|---|---|
| The last writer | The fault above. Utilities send the whole fleet every night |
| The import, but only when its own value changes. Derating worked so | A transformer derated to 40 kW goes to 90 when the winter ratings are loaded, and nobody is told |
| The operator, for ever | A rating that falls to 30 kW is held at 40. A corrected home can never be moved by the utility's own system again |
| **Keep both, and derive the safer** | Chosen. The import's answer lists what is overruled |

These were judged by cases, which are the tests in `control/correct_test.go`. The first is planted as `import-overwrites`.

"Safer" has a meaning for a limit, an exclusion, an opt-out and an unenrolment, but not for a transformer's name. There the operator's stands until an import agrees with it, and then ends.
The same ending is wrong for a medical exclusion: the export that agrees today can lose its flags tomorrow.

An operator may end an imported opt-out, since the resident asks for it and it would run out anyway. The ended span is remembered exactly, so the same file does not bring it back and other dates do.
An operator may not end an imported medical flag. That would be a correction that hides a protection from every later import.

Unenrolling used to empty a home's sockets, and importing it again was the way to replace a device. Letting a new device enrol the home would have kept that working, but a swapped thermostat in a nightly file
would then bring back a resident who had left. So that recipe gains a step.

## What it costs

A row holds the value in force, and a pointer to its sources that is nil unless it has corrections. Changes to a home are rows on disk, keyed by day and then home, so retention is one range delete.
A first enrolment writes none, since the first change has the old values.

For 600,000 homes, in the control state alone; medians of three on a busy 32-core machine, where the last figure ranged from 1.4 to 2.7 s over three such sets:

| | Before | After |
|---|---|---|
| Heap, bytes a home with its device, before the shards have them | 322 | 371 |
| Applying a first import | 1.9 s | 2.4 s |
| Applying one that changes every home | 1.1 s | 1.8 s |

Through the Go client to one server, in one run, the first import took 11 s, the same files 4.5 s, and a change to every home 8.3 s. A correction then took 5 to 21 ms, and a home's story 38 to 50 ms.
`go test ./internal/state/control -bench ImportThatChanges` repeats the last row of the table.

An import is one log entry, so that it is all or nothing, and control applies no other command for those two seconds.

## Data of earlier releases

A limit that differs from the imported one is a derating. Moves are recovered from the record of operators' actions, as far as retention has left it. Who made an opt-out is unknown, so it counts as an operator's.
