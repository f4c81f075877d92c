# Histories that come in parts

A transformer's other load is its meter less the sum of its devices. Release 83ba994 kept only that sum, for each hour of two weeks. So a file with some of the devices could not be told from a correction of all of them.

| Option | Result |
|---|---|
| Replace the sum with the file's, as 83ba994 did | One device of 20, sent again, raised other load from 18 to 52 kW |
| Keep the sum if the file has fewer devices | A second vendor's file would never count, nor would the correction of one vendor's. Not built |
| Keep a sum for each file | Exact until a file has some of an earlier one's devices, which is the case that was found. Not built |
| Keep, for each device and day, which hours were given and their total | Built first, to save space. An outside check broke it in five ways within 20 minutes: overlapping files, live hours, an upgrade, and ratings changed either way. Two of them hid load |
| **Keep every device's imported hours** | Chosen. The sum is added up afresh, so the order and the parts cannot matter |

The wrong guess was that differences could be applied to a sum whose members were only inferred.
A second was that the transformer's figures could show whether a house needs learning again. They miss moves, weather and temperatures, so each device has a checksum of what taught it on each day.

The cost is about 300 bytes a device in each save, for a week of history: 15.6 KB for 20 homes, against 9.7. It ends when those hours are two weeks old. It was not measured on a large fleet.

An hour that was measured live is better than part of a file, so it gives way only to a history of every device.
What 83ba994 imported has no figures for single devices. Its sums are shared out by the heat that each heater has used, in the shape of the next file that has it.

## Houses and habits

The same rule then had to reach the devices: after any run of imports, each should know what the latest figure for each hour would teach.

| Option | Result |
|---|---|
| Learn afresh from any file of 48 hours that differs | Built first. Habits were never corrected, and two mild days could replace a cold week |
| Keep the history's evidence apart from the reports', and swap it | Lessons that were taken under a wrong history are wrong too, since the zone blames the weather. Not built |
| **Keep each hour's indoor temperature too, and join each file to what is kept** | Chosen. Habits and free heat are learned again whenever a figure changes, and a house when that matters |

A seeded test sends wrong files, and then the right figures in random pieces. It failed 115 of 120 seeds before. Four guesses were wrong:

- That pieces add up. Six hours of a setback show a house that needs no heat, so a piece now brings its share of what all the hours show.
- That true figures cannot mislead. With the wrong sign, only the hours in which a heater was off are kept.
- That the latest figure for an hour is always wanted. Wrong times leave a few hours at one end that no correction covers. They are dropped if a file has the same figures under other times.
- That the kept hours would show past cuts again. One transformer has too few heaters, so it remembers those that its feeder showed.

A save of 20 homes with a week of history grows from 15.9 KB to 20.3, and learning that week takes 2.5 ms instead of 1.7.
Figures stay with the transformer, and a home that moves [carries a copy](bugs/partial_correction_misses_moved_home.md).

## What a correction relearns

Setbacks, batteries' habits and free heat follow every correction.
A house that has learned from reports for six hours starts again only if 48 hours of history are known, and the correction or revised weather would move its heat loss by 2%. So it does if a file of 48 hours follows a new rating.
A home that moves to another transformer takes its hourly figures with it, for its house and habits. They count in that transformer's load only once they are imported again.
