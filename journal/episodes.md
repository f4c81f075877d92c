# Episodes

## The problem

The evening's cut enters plans at 07:00, in the middle of the morning's. In one version 1 plan, an override then lasts until the next morning, the second cut makes no Held note,
and its restart slot has to be moved across six hours, which needs room for every device in each of those minutes.

The planner's simulation was as bad: it let the chance of an override pile up over every cut that it saw. The third of three peaks was planned with a third of its homes gone.

| `cold-week` with heat alone, a quarter of its size, seed 142 | Admitted, kW a home, in order |
|---|---|
| One override lasts through all cuts | 1.08, 1.03, 0.69, 0.43*, 0.91, 1.20 |
| Overrides end with their episode | 1.20, 1.19, 1.04, 1.05, 1.00, 0.94 |

\* A shaped ask, which also had [a fault of its own](days-of-peaks.md#shapes).

## The plan

| Option | Why not, or why |
|---|---|
| A list of whole plans, one for each episode | Every reader of caps would change, and the ledger's debt runs through the boundary anyway |
| Give every device one cut at a time | No change to the protocol, and most of the kW. But the evening is lost if the servers are, from the morning on. It is what version 1 devices get |
| One schedule of caps, and a list of the earlier episodes | Chosen. `cut_end` and `restart` keep their meaning, so code that knows nothing of episodes stays right |

An episode ends two hours before the next cut, and cuts under four hours apart share one. Ending it when the home is first free was weighed: each replan would then move the boundary, and devices would make notes twice.

## The ledger

Two plans' slots are rivals if no plan that the device may hold ends an episode between their cuts. That needs no names for episodes, and gives the old rule where no plan has any, so released entries apply as they did.
An earlier episode's slot is charged as no later than its first turn, whatever it names. A withdrawal that adds a turn can then not escape the rule, nor make a plan invalid.

## Version 1

Such a device is left out of a later episode until the cut before it is over, by the mandate that opt-outs use. Its part of the later ask is left out too, or its neighbours would be planned to give it all.
Promises are weighed as if every device took part, since each will by then. A device whose plan has the later cut already keeps it.

Making no first plans at all for such a cut was simpler. But `two-events` loses every server 15 seconds after its second call, so devices that know episodes still get theirs with the call.
