# Imports take what spreadsheets write, and refuse to guess

## The problem

A misread row is worse than a refused one. A limit read 1,000 times too high overloads a transformer, a lost `medical` flag cuts the heat of someone who needs it,
and history shifted by five hours teaches the forecast the wrong peak. None of them would show until an event.

## Decisions

| Question | Considered | Chosen, and why |
|---|---|---|
| Times with no offset | Read them in the cluster's zone | Refused unless the import names a zone. The cluster's zone defaults to UTC, and many meter systems export standard time all year, so the default would often be wrong by whole hours |
| The hour that comes twice | Tell the two apart by row order | Refused, with both offsets in the message. Exports are often sorted by the local time, which interleaves them |
| `1,250` | Decide from the separator or the other rows | Refused without `--decimal`, as is `1.250` in a file with semicolons. `37,5` can only mean one thing, and is taken |
| `medical` | Optional, with unused columns reported | Required. A report of `medicl` as unused is a warning that nobody reads; `--set homes.medical=no` says it on purpose |
| Short rows | Pad them, as many readers do | Refused. A lost separator moves values into the wrong columns |
| Where to parse | In the command, sending typed rows | On the server, as the upload arrives. `curl` then gets the same checks, and the dispatcher's own faults (an unknown transformer) get line numbers |

## What mangled files found

Six small files, one for each table, were rewritten in 339 ways that people and spreadsheets produce. None crashed the reader. Two kinds were misread in silence:

- **A second spelling split a group.** `HILLS` and `hills` became two weather zones, and the same held for feeders and regions: each part would get its own ceiling, and a scope would miss one.
  Folding the names together would have changed what operators type and see, so a second spelling within an import is refused. It is not yet checked against names already enrolled.
- **One lone reading coarsened a transformer's history.** The interval is inferred from the gaps, and I had taken a series with no gaps to be hourly. Its neighbours' 15-minute readings were averaged into hours.

Files with bare CR line ends were refused with a message about missing columns. They are still refused, now with the cause. Month names are read; spreadsheet serial dates, units in cells and total rows are refused by line.

## Cost

600,000 homes, 686,000 devices and 30,000 transformers parse in 2.8 s (`go test ./internal/fleetcsv -bench .`, one run on a busy machine).
The whole import of such a fleet into three local servers, each held to 3 threads, took 10.6 s and 11.3 s with the machine's load average near 60 on 32 cores.
That is well inside the 30 s wanted, so the reader stays on `encoding/csv` with a map look-up for each cell.
