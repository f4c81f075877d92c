# Tests that fit a laptop

**`go test -short ./...` leaves out each test that costs over about half a second, and keeps one whole event on real servers.**

## The problem

On two cores, part of the suite had not finished after 28 minutes. No test honoured `-short`.

## Finding the slow ones

Times from one run of the suite say little, since tests in parallel wait for each other. So each of the 2,381 tests ran alone in a process, which was stopped after three seconds of processor time. That took three minutes on twelve cores.

| Keep tests under | Tests kept | Processor seconds | Seconds, one after another |
|---|---|---|---|
| 0.3 s | 1,647 | 79 | 189 |
| 0.5 s | 1,746 | 118 | 269 |
| 1 s | 1,889 | 223 | 454 |
| 2.5 s | 2,050 | 484 | 760 |

Five minutes on two cores are 600 seconds. Linking 80 test programs takes a large part of them, and the demo waits for 85. So the line is at 0.6 s, and tests that mostly sleep are left out too.

## Options

| Option | Verdict |
|---|---|
| A list of slow tests, read by `TestMain` | Not built: a renamed test would fall off it unseen |
| A skip in each rig | Used for virtual runs and the simulated town, where every test is slow. In the owner's and the planner's rigs, quick and slow tests share the same helpers |
| `short.Skip(t)` as a test's first line | Used for the rest |

I expected the skip in the virtual rig to cover its package. A second rig there still took 95 s.
With that still in, the run took 4 minutes 18 s on two cores of a busy machine.

## The race detector

Under it the short tests of `owner` took 483 s, and those of `forecast` 169, though neither may start a goroutine. So CI runs it only on the packages that have sockets.
