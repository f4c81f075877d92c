# What a file says of itself

## The problem

Real exports were misread in silence: kWh under `Volume`, with `kWh` in a column `Unit`, became a quarter of the load; times under `Date/time UTC` were moved five hours by the option that our own refusal had advised.
Five other kinds of export were refused whole for a harmless cell. Each had been met by a reader that looks in one place, and guesses or gives up if it finds nothing there.

## Units

| Option | Verdict |
|---|---|
| More words that mean energy (`Volume`, `Verbruik`, `Quantity`) | A list of what is dangerous is never complete |
| Ask for `--unit` under every header that names none | Safe, but it refuses `Load` and `Demand`, which have always meant kW |
| **Take kW only under a word for power; else use the row's own unit; else ask** | Chosen. The list is now of what is safe. A row's unit that contradicts the header is refused, since people rename a column to `load_kw` without converting it |

The doubt is raised at the first reading and not at the header, because the unit may be in a row below it or after each number.

## Zones

Refusing an option that contradicts a header looked safest. But one option serves both files of an import, so a meter file in UTC could then never go with a device file in local time.
The file wins, with a note. Letters are the exception: `Time (EST)` usually means Eastern time all year round, so they only correct a zone that never uses them.
A title counts only if it speaks of a time zone, since `Generated 10:00 UTC` says nothing of the rows.

## What failed

- Dropping every blank row before the checks. A file of kWh whose every other row is blank would be read at half its power, and a test of mixed intervals lost its half hours. Blank rows near the readings are evidence of the interval, and of nothing else.
- Counting every impossible temperature as a code. One value of 64 may be all that shows a forecast to be in °F, so values from 60 to 140 still refuse the file.

## Where the file was believed too readily

A column of zones may say only where each meter is, beside times in UTC. It overrode `--time-zone UTC` in silence. Nobody gives that option by habit, so it now wins, and any difference is noted.
`(UTC-05:00) Eastern Time` was read as a fixed offset, an hour wrong all summer. And a `Unit` of C or F, which is a flat or the room's unit, refused every row of a load.

## Cost

A week of 500 meters (10 MB) was read in 543, 595 and 605 ms before, and 568, 656 and 739 ms after, alternately on a busy machine (`BenchmarkReadAWeekOf500Meters`). Imports are not on the critical path.

## OpenADR's reports

The same kind of fault: a report descriptor was checked for its payload and units, and the rest passed over. Now `targets` and `aggregate` are honoured, and what cannot be is refused.
We did not cut a report down to a window of intervals, since the standard's text allows two readings of `startInterval`. Zero is taken for unset in those numbers, as generated clients send it.
