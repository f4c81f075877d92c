# An event's record

## Which entries are an event's

Exclusions and refused releases are recorded with no event, so an event's list of actions lacked them. Recording the event would change what a logged command does, and would mend no past event.
They are matched when read: an action belongs to each event that had its transformer in scope, from two hours before the cut until the recovery's expected end. So an opt-out for next month that is made in a cut is listed too.

The reverse held for stories. Every plan on a transformer names all the events there, and the planner tells stale plans by that. A plan that ended the night before therefore put its home in tomorrow's event.
A story now names an event only if a plan was issued before the cut's end, and reaches the cut.

An override is recorded once for each device that it frees. A release's rows are alike, so all but one are dropped. A resident's override comes as each device's own note, which is evidence, so those stay, marked as echoes.

## In order of time

Rows are stored by day and transformer, so that a home's story is a short scan. The options for an export in order, which were weighed and not timed:

| Option | Memory | Reads of each row |
|---|---|---|
| Sort it all | The whole event | 1 |
| Keep the earliest few in each pass, as pages do | Bounded | One for each pass |
| Merge, keeping each transformer's next key and time | About 100 bytes a transformer and day | 2 |

The merge was chosen. Its order is that of committing, so a note from a device that was offline comes when it arrived, with its own time beside it. Pages still use the plain scan, and sort by when things happened.
