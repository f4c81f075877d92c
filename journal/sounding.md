# Sounding

## The problem

A call is spread evenly over its homes. Some feeders have less than that, so the others are asked for more, in up to three rounds.
Every round planned each section and booked its plans on five servers, and a raise then threw those away. A call that confirmed its preview planned little, but still booked up to three times.

In a profile of 96,000 homes at -21 °C, asked for 0.62 kW each, a preview took 19.6 core-seconds of planning. 11.8 found the capacities, and each of two sets of lighter plans took 3.9. Only the last set was of any use.

## The options

| Option | Verdict |
|---|---|
| Keep capacities ready in the background | They depend on the start and the length. An offer would also depend on what was asked before. |
| Send the preview's level with the call | It mends only confirmed calls, and puts a detail of planning in the API. |
| Book only the sections that a raise changes | Those are most of them. |
| **Ask first what each would offer, and book nothing** | Chosen. No log entry changes. |

A section that has less than the ask makes its plans while it is sounded, since asks only rise. One that has more keeps only its sizing, and for five seconds its forecast, which is two thirds of a snapshot's cost.
The answers give the level, and one `Raise` records it before anything is booked. A call for all that is available is never raised, so it is not sounded.

On four cores of a crowded machine, in one run each, that call was answered 0.9 s after its preview in place of 2.9, with the same kW. Four other calls were admitted within 0.001 kW a home of what they had been.

## What went wrong first

A sounding books nothing, so a cluster that ran out of time in one had nothing to offer. Two tests of slow shards showed it.
A sounding now ends after 10 s, or when a shard has been silent for 5. Errands that are still waiting then book what they find, as they used to.

## What it costs

Every shard waits for the slowest before it makes lighter plans. With five shards on four cores that left about half of them idle for a second. A dead shard delays the others' booking by 5 s, which is within the time that it was waited for anyway.
