# A medical home on its strips got a turn too small to run anything

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It had no heat for two hours.
- **Cause:** Its turn was the compressor's rating.
- **Fix:** A medical home gets no cap at all.
- **Test:** `TestMedicalHomeGetsNoCapAndNoFallback` in internal/decide/owner
