# Batteries that fill to a raised backup charge get a call refused

- **Status:** fixed
- **Found by:** the final check of 42b72631
- **How it showed:** Six such homes were offered nothing, and 6.4 kW without the filling.
- **Cause:** The planner expected every battery below a raised backup charge to fill at its full power, even one that was seen not to. That counted as load in the cut, and no baseline had it. Reports had a like fault: a held battery was credited with filling at its rating, so 4 kW that were put off showed as 10.9.
- **Fix:** The forecast learns whether a battery fills, and at what power. It adds that to other load, as it does a battery's nightly charging, so the baseline, the expected load and the ledger's headroom all have it. Reports use the same power. The planner guesses only for a battery that is held, and so cannot show whether it would fill.
- **Cost:** One more field in models saved in format 6. That guess is still cautious: with the charge raised during one cut, a second cut two hours after it was offered 13 kW, against 23 with no storm, as before the fix. Cuts 0, 1 and 3 hours after it lost under 4%.
- **Tests:** `TestFillingForAStormNeitherAddsToACutNorTakesFromIt` and `TestABatteryThatIsHeldAsItFillsIsCreditedAtItsOwnPace` in internal/decide/owner
