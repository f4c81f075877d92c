# The last homes on a tight transformer

## The problem

Twenty homes draw 42 kW on a limit of 49, and their thermostats swing by 6.6. Turns kept 1.35 of those swings in hand for the free homes, which is more than there is to spare.
So once half had left, the rest got less than their normal draw, and stayed near their floors until the deadline. Checking first plans against the floor then left most homes out: offers were low, and jumped with the aim.

## Margins

Six blind nights of 1,000 homes, with links cut 20 seconds after the call. "Excess" sums each transformer's peak above its limit and four twins' highest; a fifth twin has 103 kW.

| Margins for free thermostats in recovery | Excess, kW | Added overloads, of 300 | Longest recovery, minutes |
|---|---|---|---|
| In full | 181 | 15 | 1,060 |
| At most half of what is spare, and homes leave out of step | 112 | 8 | 786 |
| At most 0.3 | 98 | 5 | 605 |
| The same, and homes leave out of step | 97 | 7 | 553 |
| At most 0.1, out of step by a looser rule, and overdue homes are hastened | 111 | 4 | 530 |

I expected narrower margins to add overloads. They took them away, because the overloads came from cold homes that the deadline let go. A fifth was chosen.

## Leaving out of step

Among ordinary houses that rule changes little. Where all are alike, it took the highest peak of 40 transformers from 71 kW to 61, against 59 with no event.

| Also tried | Outcome |
|---|---|
| Placing turns by the free homes' rhythms | No fewer overloads, and a third fewer kW |
| Warm homes leave only where their neighbours draw less than their mean | Holds lasted to the deadline |
| The feeder's echo alone, for `late-call` | Worse: four seeds of five failed `recovery`. With a ceiling that looks six hours ahead, six of six passed |

## Trimmed plans

Dropping a latecomer's trimmed plan stalls the waves, and sending it can hold the home off all night. It now ends early instead, and each answer frees room for a longer one.
With one plan for each device and a cut of an hour, 114 homes of 800 had reached their floors, and none does. A small ask had also hidden how cool a home began, by up to half a degree.

## Giving a transformer up

Sizing counts on neither of the next two, so they are margin and not depth. Batteries yield to cold homes until an hour after those are due; two hours failed `debt` in `untidy`.
And turns must be sure to repay a transformer that has a home 1.2 °C down. Asking that of every one passed `low-watts` on more seeds, but took a derated transformer over a limit that turns could have kept.
That 1.2 was picked from five values, of which the lower failed that test and the higher each failed one scenario's own seed. `low-watts` and `electric-cars` are within 20 minutes of the guard, and will flip with small changes.

Sizing for 5% of lost turns took half or more of what a tight grid was promised, and still left `low-watts` late. Keeping the next step as planned saved about 2% of turns, and was dropped.

## The cost

kW a home, admitted and firm, on each file's own seed. One run each, and other changes are in the last column too. Admitted kW moves by 0.02 with any change.

| | 83ba994 | 7799c8f | Now |
|---|---|---|---|
| `northmere` at 0.01 | 0.873, 1.163 | 0.864, 1.155 | 0.848, 1.162 |
| `real-homes` | 0.333, 0.352 | 0.313, 0.354 | 0.356, 0.393 |
| `burlington` | 0.434, 0.440 | 0.402, 0.442 | 0.402, 0.447 |

Offers simulate again wherever more than one home in twenty is chilled, and may try more aims. The time was not measured.
