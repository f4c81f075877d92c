# Each event has its own homes

Events that touch or overlap are planned as one cut, since they spend the same heat and share one recovery. Their asks were summed, and any home in any scope could give the sum. That is right only while all of them have the same homes. Named transformers and programmes' limits break it.

| Option | Result |
|---|---|
| Sum the asks, and let a home serve a cut if it may serve its last minute | An event on one transformer gave 2 kW of 13.5. Homes at their limit gave 116 kWh, and were paid for 71 |
| Let it serve only if it may serve every minute | An emergency cut was refused at 103 kW on a limit of 73.5, and an extension freed 16 of its 20 homes |
| Refuse events that touch, where their homes differ | Not built: it refuses work that can be served |
| Plan each event in rounds of its own, as an emergency cut is | Not built: two planners would spend the heat of a home that serves both |
| **Give each device a set of events, and each scope an aim** | Chosen. Each event gives its promise in its own scope, and a home at its limit still serves the events that it has |

A *scope* is the events that the same devices may serve. One auction still decides each step, but a bid must fit every scope that it would lower. A partition whose events all have the same homes has no scopes, and is planned as before.

Under a programme with limits, a commitment also lists the devices that it does not rest on. An amendment therefore needs no place in the order of calls: a later event never counted on its homes.

We guessed that this list would be enough for amendments. One was still refused, since the thermostats of its homes ran in another rhythm nine hours later, which moved a later event's simulated share between 0.94 and 1. A call now gives way to a later promise only if the two share a home, or the later one begins within its recovery.
