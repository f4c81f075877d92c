# Wear ignored readings that came late

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** An evening at 70 kW on 50 showed no time over the limit, and a wrong reading could not be corrected.
- **Cause:** Wear was filed once, two to eight hours after its time.
- **Fix:** A late reading has its period and the later ones filed again. A day is remembered, so a correction in the last two of its 20 hours can still be missed.
- **Test:** `TestReadingsThatComeHoursLateCountInTheSeasonsWear` in internal/decide/owner
