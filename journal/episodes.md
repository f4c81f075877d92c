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

Two plans' slots are rivals if neither plan ends an episode between their cuts. That needs no names for episodes, and gives the old rule where no plan has any, so released entries apply as they did.
An earlier episode's slot is charged as no later than its first turn or its plan's end, whatever it names. A withdrawal that adds a turn can then not escape the rule, nor make a plan invalid.

### Two holes in the first rule

The drills at 600,000 homes overbooked a few transformers in two runs of three, as the second call's plans went out. The ledger was at fault, and the judge was right.

A replan for the second cut can let a home out of the first one early, and give it no part in the second. Its plan then ends before the first cut does. A last slot may not be after its plan's end,
but an earlier episode's was only held to its first turn, which for such a plan is the cut's end. So the minutes from the plan's end to the old plan's slot were not charged, and neighbours were given them.
In the plans that were examined, no cap was uncharged, and a free home was still charged its catching up. What was missing was the margin of earliest through latest.

Saturated servers, the order of the live evidence and a race with previews were suspected first, but it needs none of them. The shape is just rare: 1 of 32 draws of the drills' timeline on 9,000 homes
overbooked in virtual time, with slow links and lost acknowledgements among the draws, and none of 15 others on 24,000 to 30,000 homes did. It was found by comparing the two charges for each device at every booking, which shows a difference even where headroom hides it.

That comparison is now a property test on random plans, and it found a second hole, which no run has shown. At first, an episode's end in any plan that might be held divided the slots of all of them.
So one more plan could lower a charge, and a refusal or an aborted reservation could raise it with no booking. Judging each pair of plans by itself cannot, and charges at least as much.
With only the first hole mended, the test failed within 100 seeds. The draw that overbooked 105 minutes now overbooks none, and admits the same 0.890 and 0.558 kW a home. Eight other draws admit the same as before too.

## Version 1

Such a device is left out of a later episode until the cut before it is over, by the mandate that opt-outs use. Its part of the later ask is left out too, or its neighbours would be planned to give it all.
Promises are weighed as if every device took part, since each will by then. A device whose plan has the later cut already keeps it.

Making no first plans at all for such a cut was simpler. But `two-events` loses every server 15 seconds after its second call, so devices that know episodes still get theirs with the call.
