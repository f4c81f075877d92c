# Keeping the seeds that once failed

The seeded cluster simulation listed 49 seeds that had once failed. All of a run's choices come from one stream, and each message's delay draws from it. So a change to the product deals every later choice afresh, and a new action deals them all. Those seeds had become 49 more random ones.

| Way to keep them | Verdict |
|---|---|
| Delete them | Honest, but it loses the cases |
| A stream for faults and requests, and another for delays | A seed would outlive a change to the product, but not a new action or fault. It cannot bring back the old ones either |
| A list of steps with their arguments, and a player | The easiest to read. About fifty actions and faults would each need splitting into a draw and a deed, in the old commits too |
| One tape of every number | Any new draw shifts the rest |
| **For each function and kind of question, its answers in turn** | Chosen. Actions and servers are stored by name, and numbers by value. A new draw disturbs no other function, and the same two files could be dropped into each old commit |

## Getting the old scripts

I took it that a seed fails at the parent of the commit that lists it. That held for only 21. Searching up to 32 commits back found eight more. The other 20 had failed on code that was never committed, or between the commits that I tried, so their scripts come from the commit that listed them. Each file's first line says which it is.

Two functions had been renamed since, which left 25 scripts with answers that nothing asked for. The test now fails on that.

## What a script is worth

A script keeps the fleet, the requests and the faults, but not each message's delay. To measure what that loses, each of the 29 was played at the commit where it failed, with three other streams of delays.

| It failed again | Scripts |
|---|---|
| All three times | 11 |
| Once or twice | 6 |
| Never | 12 |

That is 42 runs of 87. Those that never did include most faults of timing, which need tests of their own. All 49 scripts pass today.
