# A test that failed only under load

The server's tests had failed twice on an overloaded machine, and nobody had kept the output. Four copies at once on two cores failed 1 run in 8, and six copies 2 of their first 6,
always in `TestAServerWithAFullDiskStopsAndLosesNothing`: a call was refused because every device was silent.

I expected a timeout in the test. It was the system. A new owner gives devices time to be heard, unless no report has ever been saved in the shard, and the first was saved only at the turn of a minute, 15 to 75 s after the owner began.
Load changed which server owned the shard, so the owner that had heard the devices was the one that stopped. A utility would meet the same if a server failed, or a shard moved, in the first minute after its devices connected.
The owner now commits the first report at once. `TestACallIsAdmittedJustAfterAFailoverInAShardsFirstMinute` shows the fault every time, with no load.

That fault did not return, and the next 12 runs showed a second, twice: `move-shards` timed out. A leader gives a hand-over up after a second, or ignores the request during another,
and the caller asked once and then only waited. It now asks again. I did not see which of the two it was. After that, 20 runs of 20 passed with four copies at once.

With six or eight copies, well over a hundred processes on two cores, the longer tests run into their limit of 90 s. The two logs that I read showed steady progress to the end. I left the limit as it is.
