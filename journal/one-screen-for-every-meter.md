# One screen for every meter

## The problem

Five ordinary files of house meters were misread with no note, and four of them lowered the forecast, on which an unmetered transformer's headroom rests. An evening of 37 kW was put at 23, 14, 28 and 30.
A transformer's history had a rule for zeros, inside the CSV reader. House meters had none, and were checked only as a sum, in which one wrong meter of eight is a quiet street. The feed of house meters passed no rule of the reader's at all.

## The design

`intake.Screen` judges one meter's readings by that meter's own record, before any mean or sum. It knows nothing of layouts. It finds four things: placeholders, a stall with its catch-up, a frozen value and a reversal. What it finds counts as missing.

| Source | Where it is called | Why there |
|---|---|---|
| House meters, by file or feed | `Billing.Add`, on the owner | Both ways meet there, and the meter's record is saved with the sums |
| A transformer's history | The CSV reader | The shards get means, in which a zero is hidden |
| A transformer's late readings | Before they correct any hour | The devices' draw by the minute is gone by then |

A live reading is not screened. It has no neighbour after it, and the live checks have better evidence: the heaters' switching.
The checks of a history against its rating and its devices stay too, since they need the devices. `blankPlaceholders`, `fadesToZero` and the list of units that are no load are deleted.

The record is a few moments, the 16 lowest readings and how the last batch ended. Without it, a feed that sends an hour at a time could never be judged.

Two of the five files were faults of reading and not of plausibility. Any unit that is not power or energy is now skipped, where only known ones were. A day's spare columns are found by their blanks.

## Telling true zeros from placeholders

This took three tries. The sound series are the 47 modelled Vermont homes of January 2018, by the hour. The hard case is their plug load under 8 kW of panels with only the delivered channel, which falls from the morning's peak to zero within an hour.

| Zeros are believed if | Sound solar readings set aside, of 34,968 | Drawn streets with zeros each evening that read over 5% low, of 40 |
|---|---|---|
| The readings before them are low, by three standard errors | 8,026, which put those homes 24% high | 1 |
| The lowest readings have no floor, and those before zeros are below the mean | 4,338 | 7 |
| The lowest have no floor and are under 120 W or a twelfth of the mean, and the zeros follow low readings or come in runs | 0 | 2 |

I expected the first, which the history's rule had used, to carry over. A street fades smoothly, but one home's morning does not. The second failed the other way: hourly means of a cycling heat pump have no floor either, but never come near zero.

A negative number that keeps recurring was first always a code. That set aside a net meter whose inverter is held at its limit, so a steady hour of it in a net channel, or beside an export, is believed.
Dropping every high reading after a zero as its catch-up left randomly spoilt meters 2 to 3% low. It must now be three standard deviations high.

## Results

Sound public data, in one batch. The IEEE shapes are the 55 households of the European low-voltage feeder, at 1 to 30 minutes.

| Series | Readings set aside |
|---|---|
| Vermont homes, whole or plug load only | 0 of 34,968 |
| Heating only, as in an empty home | 52, for a mean 0.12% high |
| Net of panels | 2 at most |
| Delivered only, under January's and June's sun | 0 and 57. Sent by the day or the hour, 1,600 to 1,800, for a mean 4 to 6% high over the month |
| IEEE shapes | 0 |

Drawn streets of eight homes, with one to three meters spoilt, sent by the hour, the day or the week: `go test ./internal/decide/intake -run 'TestSound|Spoilt' -v`. These 40 seeds were also used to choose the rules.

| Spoilt by | Evening, as a share of the truth: unscreened | Screened | Streets over 5% below the same street with blanks |
|---|---|---|---|
| Zeros at random | 0.96 | 1.00 | 0 |
| -99 at random | -0.76 | 1.02 | 0 |
| Zeros each evening | 0.75 | 1.00 | 2 |
| Zeros from midweek on | 0.83 | 1.00 | 0 |
| A stall each evening | 0.75 | 1.01 | 1 |
| A frozen value each evening | 0.85 | 1.00 | 5 |
| A reversal | 0.49 | 0.98 | 1 |

A sound street of five is read 0.1 to 1% high on average, and at worst 6.5%, where one home is empty but for a cycling heater. None is read low.

A meter that is never read in the evening has the size of its quiet hours, so filling it in by size would leave the evening about 6% low. Its size is now scaled by how busy the street was in the hours that it has, and only upward.
If too many are set aside for an hour of the day ever to be known, the transformer is doubted for `unread_hours`.

## Cost

One server, 500 transformers, on a busy 32-core machine, in alternate runs. The second figure of each pair also files the wear of house meters.

| Import | Before, seconds | After |
|---|---|---|
| 4.8 million house readings | 12.5, 12.0, 9.7 | 13.1, 12.3, 11.1 |
| 1.3 million readings of history | 4.4, 4.4, 3.8 | 4.9, 4.3, 4.7 |

## Rows only on a change

Such a row says what holds from its time on. It was read as the mean of the time before it, and its gap as lost. For a true peak of 45.2 kW, that gave 57.3 from five-minute means, 39.9 from quarter hours and 43.9 from minutes. Now they give 45.2 to 45.3.
The first test was that values recur but never twice in a row. That took fast cycles with lost rows, and series that leave out their rests, for such a log. It now asks that each rest has one row, at one power, and then a gap. A logger that also writes a row every hour is not found.
