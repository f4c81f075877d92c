# A device that gave no time could ignore its plans
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** None of six was named.
- **Cause:** No device without a clock was judged.
- **Fix:** Only fallback mode is excused.
- **Test:** `TestADeviceThatGivesNoTimeIsJudgedToo` in internal/decide/forecast/belief_test.go
