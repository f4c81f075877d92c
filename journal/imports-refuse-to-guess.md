# Imports take what spreadsheets write, and refuse to guess

## The problem

A misread row is worse than a refused one. A limit read 1,000 times too high overloads a transformer, a lost `medical` flag cuts the heat of someone who needs it,
and history shifted by five hours teaches the forecast the wrong peak. None of them would show until an event.

## Decisions

| Question | Considered | Chosen, and why |
|---|---|---|
| Times with no offset | Read them in the cluster's zone | Refused unless the import names a zone. The cluster's zone defaults to UTC, and many meter systems export standard time all year, so the default would often be wrong by whole hours |
| The hour that comes twice | Refuse it, as we first did, since exports sorted by local time interleave the two passes | The first row with a time is the first pass, and the second the second, which holds for interleaved rows too. Refusing cost a whole file every November for an hour's readings |
| `1,250` | Decide from the separator or the other rows | Refused without `--decimal`, as is `1.250` in a file with semicolons. `37,5` can only mean one thing, and is taken |
| `medical` | Optional, with unused columns reported | Required of a file that adds homes, and a header that resembles it is refused. A report of `medicl` as unused is a warning that nobody reads; `--set homes.medical=no` says it on purpose |
| Short rows | Pad them, as many readers do | Refused. A lost separator moves values into the wrong columns |
| Where to parse | In the command, sending typed rows | On the server, as the upload arrives. `curl` then gets the same checks, and the dispatcher's own faults (an unknown transformer) get line numbers |
| Blank cells | Replace the whole row, as we first did | They keep their value. A nightly export with fewer columns than the first erased medical flags, floors and winter ratings. So a row carries the set of its blank cells to where it is applied, and the power factor is stored, so that `kva` can change alone |
| Units | An alternative column for each; an option alone | The header's own unit, then an option. `--map load_kw=kWh` read 60 kW as 15, and the user had said nothing false. `Usage` is refused, but a temperature with no unit is taken as °C and judged by its values |
| A doubtful import | A warning in the answer; a prompt | A refusal, with its own code. A scheduled job reads no warning and answers no prompt. Only values that change are doubted, so a true oddity is confirmed once. A low limit was doubted under a quarter of the nameplate, until a test of derating showed that this delays a restriction |
| Damaged ids | Match them to the enrolled id; scan the fleet for each import | Refuse, and name the enrolled id, since `007` and `7` can be two homes. An index of the ids that differ from their plain form finds it with no scan |
| A new device in an occupied home | Require a column that names the old one | It replaces the old one, since exports list only present devices. It inherits blank values, or a new thermostat would hide 10 kW of strips from the ledger |
| A bank | The sum of its units | Three times the smallest: 25, 25 and 50 kVA carry 75 with a balanced load, not 100 |

## What mangled files found

Six small files, one for each table, were rewritten in 339 ways that people and spreadsheets produce. None crashed the reader. Two kinds were misread in silence:

- **A second spelling split a group.** `HILLS` and `hills` became two weather zones, and the same held for feeders and regions: each part would get its own ceiling, and a scope would miss one.
  Folding the names together would have changed what operators type and see, so a second spelling within an import is refused.
- **One lone reading coarsened a transformer's history.** The interval is inferred from the gaps, and I had taken a series with no gaps to be hourly. Its neighbours' 15-minute readings were averaged into hours.

A second pass made 327 variants of five files, after blank cells and units had been added. None was misread. It showed that rows of units, units in cells, spaces between thousands,
and a minus written last or as brackets were refused, and they are now read. Spreadsheet serial dates are still refused by line, since they count from 1900 or from 1904.

## Cost

600,000 homes, 686,000 devices and 30,000 transformers parse in 2.8 s (`go test ./internal/fleetcsv -bench .`, one run on a busy machine).
The whole import of such a fleet into three local servers, each held to 3 threads, took 10.6 s and 11.3 s with the machine's load average near 60 on 32 cores.
That is well inside the 30 s wanted, so the reader stays on `encoding/csv` with a map look-up for each cell.
