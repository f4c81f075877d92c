# The tail after the decision

**Problem.** A caller waited until every shard had committed the order: 1.1 to 1.6 s at 600,000 homes, and 7 to 35 s at [six million devices](where-six-million-devices-wait.md). There one server stood still as it applied the order to all 128 shards. The limit is one commit.

## What was changed

| Change | Why |
|---|---|
| A call is answered at its decision, and reads wait for their shards | The decision is what is durable. Few callers read every shard at once |
| Followers take turns to apply | Four fifths of a server's applying is for groups that nobody waits for |
| A worker takes over at most a quarter more than its share of the shards that have no owner | One that had just restarted was given 25 of a lost site's 57 |
