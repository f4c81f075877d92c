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
