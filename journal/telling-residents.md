# Telling residents

The alarms' webhook has a replicated queue. For residents that would be 1,200 posts for each change to a large event, and after an outage it would tell people of a peak that has since been cancelled.

So there is no queue. The state has two bits for each home and live event: told, and told an older end. The leader posts the difference from what the shards say now. Homes that opt out, join or move need no code of their own, and a failover repeats at most one post.

*Booked* goes to every home that the event could take, and not only those with plans. A peak days ahead has no plans yet, and the planner adds homes late. A needless notice costs less than a cut with none.

*Free* ignores batteries, whose refill can last until the next day, and which nobody feels.

The signature is Standard Webhooks', so that receivers need no code of ours. The test checks it from the specification, and not with the library that signs.
Posts go one at a time. At 100 ms each, 600,000 homes would take two minutes. That has not been measured, and short notice to a slow receiver would need several at once.
