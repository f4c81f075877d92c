# Figures that come late

[The stand-in](the-room-as-a-witness.md) was made for hourly watts and shared meters. A vendor's cloud more often passes on true figures that are some minutes old.
We tried 30 kinds of device on 8 of a street's 20 heat pumps, with no history, 30 minutes to 17 hours of reports, a cut of two hours and a failover in it.
Each house has a twin with no event. The table has the kWh that the eight were paid, of those that they gave. Sound ones get 21 of 23, 21 of 21 and 22 of 23.

| After 30 minutes; 6 hours; 17 hours | 982751f3 | With the stand-in alone | Now |
|---|---|---|---|
| Watts 20 minutes late | 5 of 16; 5 of 18; 3 of 23 | 19 of 15; 23 of 20; 21 of 23 | 21 of 23; 21 of 21; 22 of 23 |
| The same, with half degrees | 13 of 22; 3 of 17; 6 of 23 | 18 of 22; 11 of 18; 22 of 23 | 18 of 23; 21 of 21; 22 of 23 |
| Watts and total 15 minutes late | 0 of 13; 3 of 19; 3 of 23 | 10 of -1; 11 of 9; 19 of 10 | 19 of 23; 22 of 21; 22 of 23 |
| The same, with half degrees | 11 of 22; 3 of 18; 6 of 22 | 15 of 22; 3 of 18; 5 of 21 | 19 of 22; 14 of 18; 14 of 21 |
| Two heads that each report both | 29 of 22; 36 of 19; 35 of 22 | 32 of 20; 19 of 21; 20 of 23 | 21 of 23; 22 of 21; 22 of 23 |
| Their twelve neighbours, after 30 minutes | 41 of 27 | 37 of 23 | 30 of 29 |

## Decisions

**Whichever witness moves first is right.** A fine total that starts and stops before the watts is used alone. That beats a stand-in, since the house goes on taking lessons. It gave nearly all of the first two rows.
A room cannot turn before its heater, so one that turns before both figures shows that they are old. That gave the third row after 6 and 17 hours, but 15 of 6 after 30 minutes.

**A new house takes no lesson that its room belies.** I supposed that multi-splits were overpaid for being found late, and added a quicker sign. That left 33 of 20.
A few lessons of full power in cooling rooms had doubled the zone's typical loss. Every new house borrows that, and the quicker sign was measured against it.
Leaving such lessons out, in a house's first four hours and in homes with several heat pumps, gave the rest of the figures for 30 minutes. Other houses keep them, since that is how walls and sun are learned.

**Late, or late to obey.** With a coarse sensor, or a reading that is as old as the watts, the two look alike. Such a heater is not counted on, and room is kept for its late draw.
But once it has gone without it keeps its turns and is paid by its total, which is right either way. Keeping its turns took the coldest home from 19.5 to 19.7 °C.

## What failed

- Counting any low cap as a hold gave a stand-in to 14 sound inverters among the 635 devices of real-homes, which were only running under their caps. The watts must have been above the cap.
  None is now taken for late in real-homes, real-homes-cold, all-inverters, thin-morning or weak-heat-pumps (1,878 devices, one seed each).
- In short turns, a room that is slow to follow one switch seems to lead the next, and a late device seems prompt. So only switches after 20 steady minutes count, and only those with no plan acquit.
- Two sound units on one thermostat were taken to share a meter, and paid 12 kWh for 25. Discounting all watts that equal the nameplate lost true multi-splits with coarse sensors (28 of 18). The rooms must read alike too.
- A standby draw that the total leaves out passed for averaged watts, on 4 devices of 8.

## Still wrong

- Late figures with a coarse or late sensor are named `ignores_plans`, and paid 58% to 85%. The transformer's meter could tell them from late obedience.
- A room reading that alone is 15 minutes late misleads a house's first lessons: 13 of 23 after 30 minutes, and a home at 19.4 °C (19.6 at 982751f3).
- Twinned units with the same history, or with meters that agree within 5%, are still taken to share one until they differ.
