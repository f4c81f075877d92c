# A cancel in preheating holds homes on roomy transformers for an hour
- **Status:** open for version 1, and fixed for thermostats that resume their own call
- **Found by:** an outside check of work that was not released
- **How it showed:** An hour's cut was called 25 minutes ahead, and cancelled 9 minutes before its start. On 150 kVA transformers that carried 45 kW, 49 of 120 homes were held at the start, 34 at minute 30, and 5 for the whole hour. Every transformer raised `not_in_force`. With 300 homes, 28 fell below the point at which their thermostats call, the coldest to 20.0 °C for a setpoint of 21.
- **Cause:** The feeder's room is used up. A thermostat that has been held runs to the top of its swing once it is freed, so those that would have been at rest run too. With 300 homes in the owner's test rig, 135 are held halfway through the cancelled cut, and the homes draw 445 to 459 kW in each quarter of the first hour, against a peak of 451 with no event. That rig's load is level, so the feeder is always at its peak.
- **Tried first:** The alarm and the operator's guide now name the feeder's ceiling. Four changes were tried on 18 feeders of 120 or 300 homes, with 25 to 100 minutes' notice. These are the figures for one of 300, whose peak with no event is 462 kW:

  | | Minutes held, in all | Peak in two hours, kW | Peak in five hours, kW |
  |---|---|---|---|
  | As it is | 8,709 | 489 | 640 |
  | Only the transformer bounds them | 472 | 822 | 844 |
  | A ceiling 10% higher | 4,934 | 580 | 785 |
  | No turns for a home that is still warm 15 minutes into the cut | 8,477 | 489 | 671 |
  | Turns for all from the cancel on | 15,581 | 481 | 481 |

  The first two raised the peak on all 18. The third saved at most 5% of the minutes, and raised the [later peak](homes_in_step_after_cancel_in_preheating.md) on 15. What is left to try is to hold fewer homes for preheating, or a way for a plan to end without making its thermostat call, which devices would have to learn.
- **Fix:** [One planner](../one-planner.md) frees those that resume at once. With version 1, 93 of 300 wait for 45 minutes, where 116 did.
- **Test:** `TestCancelInPreheatingFreesResumingThermostatsAtOnceAndMakesNoPeak` in internal/decide/owner. For version 1, `TestCancelInPreheatingStillHoldsHomesOnRoomyTransformers` there is expected to fail
