# Knowing a meter by its heaters

## The problem

On twin streets, 6 of 1,100 corrupted sources raised committed headroom by more than the reserve. Four were another transformer's meter, and two read low.
The check for a swap compared steps of four minutes, and counted a quiet street's unexplained steps against its meter, so it also named a sound one whose load climbed steadily.

## The design

`fingerprint.go` keeps log odds, minute by minute, that the meter has stopped showing its heaters' switching. They never fall below zero, so a sound past hides nothing. At 11 the meter is named.
`fall.go` notes a step down, to below the usual load, that no device explains. A meter that begins to read low makes one, and so does a cooker.

Naming takes 20 minutes at best, so safety cannot wait for it. From odds of 1.5, or after a fall, the load that may be hidden must fit under the limit. Sound meters show one of those signs about a tenth of the time, so what that costs decided the design.

| Tried | Seeds of 300 that fail | Minutes to recover in `electric-cars`, seeds 2, 3 and its own; 360 are allowed |
|---|---|---|
| Before | 5 | 348, 335, 351 |
| What may be hidden is added to the reserve | 2 | |
| The odds are remembered, and a shrunken reserve spends no lull | 0 | 364 on its own, and `low-watts` never recovers |
| The odds are remembered, and a restless meter adds to them | 0 | 350, 369, 361 |
| The same, as a floor under the reserve and not on top of it | 3 | 351, 350, 365 |
| A higher floor at weak signs, bounded by their strength. **Kept** | 0 | 345, 344, 360 |

The bounds were chosen on those 300 seeds. Of the next 300, four fail: see [the open bug](bugs/slightly_low_meter_raises_headroom.md).
On replayed nights of `northmere` and `real-homes`, none of 586 sound meters was named.
