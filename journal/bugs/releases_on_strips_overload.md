# Releases of homes on strips overloaded their transformer

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 130 kW on a limit of 100.
- **Cause:** Catching up was charged at the nameplate.
- **Fix:** It is charged at the running draw that the forecast has learned.
- **Test:** `TestReleasesAreCheckedAgainstWhatHomesReallyDraw` in internal/decide/owner; `TestAReleaseIsChargedWhatItsHomeIsKnownToDraw` in internal/state/shard
