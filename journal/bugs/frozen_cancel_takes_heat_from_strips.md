# A cancel in a freeze gave homes on strips turns of half their draw

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** One could heat for 12 minutes in eight hours.
- **Cause:** Turns went by the nameplate, and overwrote higher caps.
- **Fix:** Each account has its running draw, and no cap is lowered.
- **Test:** `TestWithdrawalGivesNoTurnTooSmallForTheStrips` in internal/decide/owner
