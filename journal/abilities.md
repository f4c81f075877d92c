# Abilities, and a freed thermostat

## The problem

A hold sets a thermostat calling, so that it uses its next turn, and a boost does the same. A cancel in preheating that freed everyone at once
therefore started nearly every heater together. Four policies on the server had failed to mend that (see the three bugs about early cancels in [bugs/](bugs/README.md)).
A trial at 982751f3 showed that the cause is on the device: with a thermostat that takes up its own call again, freeing everyone gave the peak of a night with no event.
The same trial showed that this rule is *worse* than the old one under a paced cancel, so the dispatcher has to know which kind it is talking to.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How does a device say so? | A version number; a set of abilities; a column in the import | A set, in every report. A hub will drive equipment that can honour some rules and not others, so one number would be a lie for most. An import goes stale when firmware changes. Three bytes a report need no new state on any disk: a new owner knows within ten seconds, and until then plans as for version 1 |
| When does the rule apply? | Only when a newer plan frees the device; whenever no cap applies | Whenever no cap applies. It is one sentence for a vendor, and at a plan's natural end it is harmless (below) |
| And on an override? | Resume; keep calling | Keep calling. We first applied the rule there too. In `TestOtherFeedersMakeUpForOneThatLosesItsHomes` the feeder whose residents overrode then kept 0.434 kW a home, where the test expects under 0.35: people had pressed the button and got no heat |
| Do the yardsticks get it? | Yes; no | No. With it, `all-at-once` overloaded 73 of the textbook's 100 transformers, under the 75 by which we check that the simulator is not too kind. The yardsticks stand for what is sold today |

## What it does at a plan's natural end

1,000 heat pumps on 50 transformers, first plans alone, every link cut 15 s after the call. The feeder's peak as a percentage of its no-event peak:

| Seed | 11 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Version 1 | 102.9 | 101.7 | 104.0 | 106.4 | 105.4 | 102.5 |
| Resumes | 102.7 | 102.5 | 103.8 | 106.4 | 104.0 | 102.4 |

Firm kW was the same to three places, and recovery within a minute. Transformers with added overload fell from 11 to 7 in all. So the rule by itself gains nothing in an ordinary event; its use is in what it lets a cancel do.
