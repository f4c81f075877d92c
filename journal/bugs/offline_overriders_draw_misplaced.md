# The row of a home that overrode while offline can miss what it drew by 1.4 kWh
- **Status:** open (no fix was tried)
- **Found by:** seed 208 of `TestRowsAreWhatHomesDidWhateverBefallsThem`
- **How it showed:** A home was offline from before the cut, overrode in it, and was moved. It drew 2.25 kWh in the cut, and its final row says 0.84, against an allowance of 1.4 kWh. So it is credited 0.25 kWh, though it drew 1.15 more than its baseline.
- **Cause:** Probably that its total says how much it drew while offline, but not when. A model with only minutes of history shares that between the cut and the hours after it.
- **Fix:** None yet.
- **Test:** `TestAnOfflineOverridersRowStillMissesWhatItDrew` in internal/decide/owner, which runs that seed and is expected to fail
