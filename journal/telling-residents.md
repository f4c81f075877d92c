# Telling residents

The alarms' webhook has a replicated queue. For residents that would be 1,200 posts for each change to a large event, and after an outage it would tell people of a peak that has since been cancelled.

So there is no queue. The state has two bits for each home and live event: told, and told an older end. The leader posts the difference from what the shards say now. Homes that opt out, join or move need no code of their own, and a failover repeats at most the eight posts under way.

*Booked* goes to every home that the event could take, and not only those with plans. A peak days ahead has no plans yet, and the planner adds homes late. A needless notice costs less than a cut with none.

*Free* ignores batteries, whose refill can last until the next day, and which nobody feels.

The signature is Standard Webhooks', so that receivers need no code of ours. The test checks it from the specification, and not with the library that signs.

Posts go eight at once, since one at a time a receiver that takes 100 ms would need two minutes for 600,000 homes. With such a receiver and one failed post, they were all told in 42 s (one run, on a busy machine).
After a failure one post tries the receiver first. Ids must not depend on how many of the eight were taken, so they count rounds of one type of notice, and not posts.
