# A clock is a witness, not the time

The timers and the unproven gap remain. [Synchronised clocks](time-from-synchronised-clocks.md) have replaced the vote.

## The problem

At 1bad0f5 a server trusted its wall clock from its first instruction, and followed any jump that most of its peers shared.

| Mishap | What happened |
|---|---|
| One of three servers starts three days ahead, in mid-cut | Settlement became final, at 72 kWh for homes that had given 2 |
| Two of three jump a year ahead for a few minutes | The ledger and the record were erased, and the next call overloaded transformers |
| A server starts once, 13 months ahead | It renewed its certificate into the future, and could not start on the right time |
| A device has no clock | It could not connect to learn the time |

The old guard, going by the earlier of two commands' times, covers one wild reading and not two.

## Options

| Option | Verdict |
|---|---|
| Start untrusted, and keep the majority rule | Not built. It mends the first row only |
| Never follow a jump | Not built. Suspended machines, and a cluster founded on a wrong clock, would stay wrong for ever |
| Let devices decide | Not built. They have their time from the cluster, so they confirm its errors. After a power cut many have none |
| Ask an operator to confirm a gap | Not built. A cluster that was off for a week must come back by itself |
| Let proven time catch up at twice the timer's rate | Not built. A clock that is ahead then erases a day's extra record each day, and 1970 never catches up |
| Run on timers, weigh witnesses, and keep a second time that has surely passed (chosen) | [The rules](../docs/time.md) |

The last splits the question. What time to act by can be a best guess, since acting can be put right. What may be destroyed goes by a lower bound. The unproven gap is one number, carried in the commands that sweep and save.

A server with a wrong wall clock used to hand over its shards. It no longer does: its time is as good as any other's, and with two wrong clocks of three, all the load would land on one machine.

When the time does leap, the owner is replaced within its term. We did not try to teach the forecast, the book and the planner to survive a leap each: a new owner already rebuilds them all from the state.

## What the simulation found

The first version passed the reproductions, and failed 29 of its first 200 seeds. Six of those were the test's own mistake.

| Finding | Change |
|---|---|
| Servers that started 3 hours ahead, and heard no device, replanned. After the correction those plans overbooked 402 minutes | No replanning on unproven time until a device speaks |
| The first device to return was told the wrong time before enough others could deny it | One dated report ends the trust until the next vote |
| We took all devices for echoes once the log held an unproven time, though none had been told it | Only devices that are as late as that time are echoes |
| Meters "proved" a clock that was 6 minutes ahead, since readings may be 20 minutes late | Meters alone leave those 20 minutes unproven |
| A clock 24 years behind won after 15 minutes. Entries got its dates, and retention erased them after the correction | Going back past the log waits 24 hours |
| Errors of measurement added up as servers took the time from each other, until none was sure | Only the last round trip counts |
| An owner in doubt dated its commands by the last one, which was itself a year ahead, and a later booking did not fit | It takes the earliest of that, its guess, and an hour after what has surely passed |
| A paused server's queue of old reports favoured a clock that was 16 s behind | A small correction must be favoured for 30 s |

Most of the rest were clocks that were seconds or a few minutes wrong on every server at a start. Picking the clock nearest to the promptest quarter of the devices mends that when one server is right.
When none is, we could have taken the time from the devices. We did not, because a fleet whose links are all slow would then set the cluster minutes behind. That limit stands, and the simulation allows for it.
At first it waived the checks on overbooking and stale plans in such seeds, a fifth of all. With the waiver off, 40 of 500 seeds failed, all on errors under 30 seconds: 29 turns that began or ended that much out, 10 grants in a minute that
the dispatcher took to be over, and one booking. None needed a waiver of versions or watts, so the judge now takes the size of the error and allows only that.
That showed a real fault, in 2 of the first 600 seeds. An acknowledgement taken while the clock was behind dated the device's debt back, and the ledger then saw it repaid in the months between. Batteries were freed together, up to 3.5 kW over the bound.
An answer now never dates a debt back.
Another seed showed that a server which got the time over a slow link passed it on as exact, and pulled the others 34 seconds off. A reading now carries its margin.
Demanding a narrow margin before trimming to a wall clock was the first guess, and changed nothing.

## Certificates

Renewing only on a trusted clock would still fail a server that cannot reach its peers to gain trust. Instead no date matters between nodes, certificates have no start, and renewal never shortens one. Renewal then needs no trust at all.
The cost is that expiry no longer bars a node's old key from the cluster; only revocation does. Devices still check expiry, which is their only defence against a stolen gateway.

An earlier release's authority has a start date, and devices pin it. Signing its name and key again with no start gives a file that vouches for the same nodes, but a device that holds the old file must take the new one or use `device/link`.

## Retention

A shorter retention waits a day of proven time, and is an alarm meanwhile. Confirmation alone was not enough, since scripts pass `--yes`.
