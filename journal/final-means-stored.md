# Final means stored

A utility pays by final rows. They were worked out at each read: first from an owner's memory, then from its archive, and scaled to a report that rulings changed. Unenrolling four silent homes changed 900 of them.

## Where they are stored

| Option | Verdict |
|---|---|
| Mend each input | Three had been found, and the next change to the rules of credit would have been a fourth |
| File every row in the control group, once the event is concluded | One place to read. But about 110 bytes a home, by a count of fields, go through the log that cancels use: 66 MB for 600,000 homes. And a feeder's rows would wait for every other feeder's silent devices |
| Each section stores its rows in its archive, and the control group stores the factor and the strata's sums | Chosen. It adds 60 bytes a home to the shards' records, and a few dozen for each stratum to the control state |

A home that moved has figures in several sections, perhaps in several shards. Each stores its part with the terms of its credit, and a read adds them up. A row is therefore a stored row or stored parts, times a stored factor, plus a stored ruling's share of its stored `held_kwh`.

The factor is stored by whoever first finds all sections archived: the leader's round, or a read. The first entry stands, and no row of the event is final without it.

## Strata

A stratum was read from the sample, which is frozen just before plans act. For a call a day ahead, a night's import comes between. So the strata are a list of their own, made at the draw. A home that has left its section by the start leaves an empty part there, which ties its row to its stratum from any shard.

## Rulings

| Option | Verdict |
|---|---|
| List each home and its kWh in the entry | Up to 600,000 names in one entry |
| Let an early ruling fix the rows that it saw | Their other figures can still change, as when a device sends its plan back, and the same kWh would be paid twice |
| Wait until the rows are stored, and keep a share | Chosen. The rows and the share say exactly what each is paid. `cancelled` pays nothing, so it may come sooner |

One pool of luck cannot add up under both answers. With the held kWh in it, `cancelled` paid 85 kWh of 65. Without them, a feeder that is nearly all held has a share near zero, and `made` would pay nothing. So what is held has its own pool.

## The upgrade

At level 7 a server of version 0.8 may read the same archive, so sections are concluded by its rules, and `byStrata` marks those that are not. An event with no such mark is read as 0.8 read it, and its factor is stored as it stood when the level was raised. Its holdout's rows are final already, so a later ruling does not reach them.

`TestWhatFormat7CalledFinalKeepsItsFigures` holds the code to archives and rows that b74b1ce9 gave. On real servers, 1,146 final rows of an event with a holdout, moves and held rows stayed the same through the upgrade, going back, finishing it and a ruling. So did 1,141 that the new version made final at level 7.

## What is not covered

A restore from before a row was final forgets it, and it is concluded again.
