# A stuck sensor or a nameplate far too high gave a home the wrong baseline

- **Status:** fixed
- **Found by:** work that was not released, as a lead
- **How it showed:** Homes whose sensors stuck had baselines from 0.54 to 1.45 of the truth. Heat pumps enrolled at two or three times their draw had 0.07 to 2.2. A sensor that had never worked left its home on its neighbours' mean for good.
- **Cause:** Until a sensor was found to be stuck, its lessons said that all of the heat was lost, and after that the house learned nothing. A heat pump that runs under 60% of its nameplate passes for an inverter, whose baseline goes on from its last quarter hour: all or nothing, for one that cycles.
- **Fix:** A fine sensor in a light house teaches nothing once it should have moved and has not. A house with no temperatures learns its loss from its heat, four hours at a time. A unit that has only gone on and off at one level is given its mean. With a history, the same homes are now within 6% after three hours of reports. With none, a nameplate that is too high still misleads for the first hours, since nothing else is known of the house.
- **Test:** `TestASensorThatSticksDoesNotChangeItsHomesBaseline`, `TestAHouseWhoseSensorNeverWorkedIsLearnedFromItsHeat` and `TestANameplateFarTooHighDoesNotChangeItsHomesBaseline` in internal/decide/forecast
