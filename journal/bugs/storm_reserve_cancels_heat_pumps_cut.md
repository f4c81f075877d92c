# Batteries that fill to a raised backup charge get a call refused

- **Status:** open
- **Found by:** the final check of 42b72631
- **How it showed:** Six such homes were offered nothing, and 6.4 kW without the filling.
- **Cause:** Probably the filling counts as load in the cut, but not in the baseline. The batteries had two minutes of history.
- **Fix:** None was tried.
- **Test:** knownbugs/hubs/storm_reserve_cancels_heat_pumps_cut.py, which is expected to fail
