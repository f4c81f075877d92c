# Holding homes again

## The problem

Where turns cannot repay a transformer's homes, they are let go a few at a time. That used to be for good. The first heated to the top of their swing while the last neared their floors, and came back while those still ran.
No order of leaving mends that: with identical houses, the late runs are longer than the early rests.

## The choice

A freed home may now be held again, warmest first, when the load would pass the no-event peak less half a swing, or when a neighbour is a degree colder. Its plan has gaps, which the ledger bounds like any end of a plan.
First plans and sizing do not count on it.

Thirty runs of the owner's rig: 20 identical homes, derated to 35, 45 or 52 kW at five times, with and without a shortest run of 30 minutes. With no event they peak at 57 kW.

| | Mean peak, kW | Runs over 60.5 kW | Mean of the coldest home, °C | Homes at the floor |
|---|---|---|---|---|
| Let go for good | 63.1 | 17 | 19.19 | 1 |
| Held again | 57.5 | 1 | 19.79 | 0 |
| And gaps begin on the step, not up to 7 minutes early. Chosen | 57.3 | 0 | 19.77 | 0 |
| And cold homes may leave in step | 57.4 | 0 | 19.82 | 0 |

The last recovered sooner, but `derated` spent 135% to 138% of its twins' time over the limit, against 122% to 133%. A margin of 0.3 swings passed 60 kW in the rig.

## Where

| Homes are held again on | `low-watts`, three seeds: minutes to recover | `derated`: time over the limit |
|---|---|---|
| No transformer | 375, 387, 417 | 121% |
| Those whose turns cannot give the normal draw | 370, 375, 386 | 125% |
| Every one that turns cannot repay | 339, 360, 350 | 136% |
| The first, and the rest while a tenth of the section is cold. Chosen | 334, 350, 342 | 125% to 127% |

Builds differed a little between rows, and `derated` moves by about five points with any change. Transformers whose other load surges are left out of the rest, since `electric-cars` failed `added_overload` with them.

## The cost

`northmere` at 0.01 admits 0.847 kW a home and gives 1.158, against 0.848 and 1.163. `derated` spends a few points more time over the limit on its own seed.
