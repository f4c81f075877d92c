# The live feed is sampled by every server, and read by each owner once

## The problem

A control room needs the fleet's load, target and reduction every five seconds. A reader must resume on any server, a slow one must hold up nobody, and a hundred must cost little.
The report of an event could not serve. It has a point for every minute, from every shard, and each reader would make every owner work it out again.

## The options

These were weighed by reading, and only the last was built.

| Option | Why not |
|---|---|
| Each reader polls the report | The owners' work grows with the readers. Late in a recovery a report has 900 points for each shard |
| A server samples only while it has readers | A reader that resumes elsewhere finds no samples for its gap |
| Owners keep the past samples | A failover loses them, just when a reader resumes. Each server would still add them up |
| Samples go in the log | They are worth nothing after ten minutes, and the report has every minute |
| Server-sent events | Browsers resume those by themselves, but cannot send a token with them. The API's other streams are JSON Lines, and the client already reads those |
| **Every server samples all the time** | |

## The choice

Samples fall on multiples of five seconds. An owner reads its part once for each, however many servers ask, so they all give the same figures. A server keeps ten minutes of samples, and a reader has only its place among them.

The load is the meters' newest readings. I wanted to add the change in devices' draw since then, but that needs their draw over each meter's own interval, and the sum would jump as a cut began. So the devices' draw is a figure of its own.

I began to add a holdout's correction in each server, from a whole report every 30 seconds. Steering already sends that figure to the owners, so they add it.
