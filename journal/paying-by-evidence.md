# Paying by evidence

## The problem

Pay went by each device's own figures, or by a stand-in that was inferred from its room. Every odd device needed another inference, and each failed on the next: [frozen figures](bugs/frozen_figures_are_paid.md), [late ones](bugs/late_figures_with_coarse_sensor_underpaid.md), and [relays on gas](bugs/relays_on_gas_are_reported_as_cut.md). A finding that came after the cut could void a row, but not mend it.

## The choice

A device is measured, or it is not. All are booked by their figures as those come. Each question then replaces the rows of those that are not measured, so a finding may come at any time, and the result is written in when the rows become final. Stand-ins still guide plans.

Twenty homes of 60 have the flaw, in a cut of two hours with a failover. These are their kWh for seeds 0 to 3. Sound ones in their place give 43 to 56, and are paid 51 to 53.

| Flaw | Other evidence | They gave | They are paid |
|---|---|---|---|
| Frozen, and obeying | None | 28, 55, 49, 28 | 33, 52, 43, 39 |
| | House meters | 24, 55, 46, 13 | 28, 51, 40, 25 |
| Frozen, and ignoring the plan | None | 0 | 14, 11, 12, 18 |
| | House meters | 0 | 11, 8, 8, 19 |
| 25 minutes late, in half degrees | None | 48, 55, 58, 43 | 45, 44, 53, 50 |
| | Transformers' meters | 48, 48, 52, 40 | 53, 52, 54, 50 |
| | House meters | 42, 46, 51, 43 | 46, 44, 47, 57 |
| A relay on gas | Transformers' meters | 0 | 26, 22, 24, 28, until [the rest were held](#relays-that-are-not-yet-found) |
| | House meters | 0 | 2, 2, 2, 4 |

These houses cycle in four hours, so a cut of two has much luck in it. Homes that ignore their plans keep the good half of that, as no credit is negative.

## Decisions

**A class's mean goes by rating, and not by the device's own baseline,** which was learned from the figures in doubt. A plain mean paid late heaters 120 to 126% on real servers, since the planner gave them longer turns. Classes by the quarters of the cut that plans capped gave 119 to 125%. Taking the class's draw for each minute that the device's own plan left free gave 111%.

**A class's mean alone would pay those that ignored their plans.** A frozen total comes back, and says how much was drawn but not when. If more than the class drew must have fallen in the cut, the total is spread evenly.

**A house meter corrects the class's mean, and needs no past days.** The meter less the devices is the rest of the house, which no plan touches. Ten matching days would need a fortnight of every meter kept for each home, where this needs hours. The first version took the whole rise for the cut's, though a home that gave nothing also has no rebound. That put gas homes about 0.9 kWh under zero each, and pooling then took a fifth of their neighbours' pay. Such rows are no longer pooled.

**One switch says little to a transformer's meter.** Under plans, heaters switch together. Sharing the blame evenly among them found 2 relays of 20, and allowing for what each neighbour is already known to do found 9 to 12. Odds of e^6 found 13 to 16, but gave nothing to 3 sound homes of 240, so it takes e^8. That still gave nothing to one late heater of 80.

**A home on the wrong transformer looks just like gas.** I had not thought of that. On a drawn night with 2% of homes misplaced, 11 sound ones of 1,043 were paid nothing. So only relays are taken to burn gas, and only where they are more than wrong maps explain. The rest get their class's mean. On six drawn nights, 0.2 to 1.7% of rows did not rest on their devices.

**Calibration lays unseen switches to everyone.** Sound neighbours were paid 72 to 83% beside late or gas heaters. Rows now get back the share of the heaters that turn out not to be measured, up to their own reported watts.

**Rows wait for house meters only if they need them,** and only where those are being sent. Otherwise one import of history would delay every statement by 36 hours.

## Relays that are not yet found

Odds of e^8 take a day or more for a relay that seldom switches, and about half of those on gas were paid meanwhile. But on a feeder where five have been found, the odds of the rest already lean the right way: from e^1 up for those on gas, and mostly under 1 for sound ones.

| Option | Result |
|---|---|
| Lower the bound | Tried above: it gave nothing to sound homes |
| Hold every relay that its meter has yet to bear out | Not built. A quarter of the sound ones were not borne out, and none is on a transformer with no meter |
| **Where gas has been found, hold each relay whose odds lean against it** | Chosen. On seeds 1 to 6, gas homes are paid 0, 0, 0, 0, 5 and 3 kWh, where they were paid 21 to 29. Sound homes wait for a ruling on 5 to 14 kWh of about 100 |

A row that has been held stays so, since a relay that goes back to its heat pump is soon borne out. With any lean at all, that held 24 kWh of the sound homes' 102 on seed 1. From e^1 it holds 7, and the gas homes are still paid nothing.

From level 8 the report leaves out what is held. A ruling by home has no one share to give it, so those kWh stay out.

## With a holdout

**One factor for the whole event.** A factor for each feeder would make each add up to its own figure, but that figure has the luck of the feeder's free homes, and a feeder with few rows could not bear it. The factor is worked out before rulings, so that a ruling changes no other row. On 1,320 homes whose watts were 15% out, it was 0.94 and 0.96.

**A holdout earns the mean of its stratum's other homes, held or not.** The mean of the held ones alone would pay more for being left out than for being left free. Holdouts and the rest then had the same mean, to 0.01 kWh.

**Intervals follow the clock, and the cut's energy is kept beside them.** Intervals from the cut's start would add up to it, but could not be set against billing meters. An export with a row for each interval would repeat the covariates 85 times, so it has a row for each home.

## What was deleted

The inference that cleared a stopped heater by when its room first warmed, and the lessons that a room on a shared meter took under plans. The counts of unmade switches stay, since plans need the feeder's true watts.
