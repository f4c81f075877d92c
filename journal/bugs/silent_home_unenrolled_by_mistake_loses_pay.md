# A silent home that was unenrolled and enrolled again was paid nothing until it next reported

- **Status:** fixed
- **Found by:** an outside check of 5f50000
- **How it showed:** Eight homes that gave 9.7 kWh, and were out of the programme for two minutes, were paid for 1.4.
- **Cause:** The first fix of [silent_reenrolled_home_settled_for_time_out](silent_reenrolled_home_settled_for_time_out.md) booked nothing in a stay after its device had once retired.
- **Fix:** The stay keeps the minutes for which its device was out, and books the others.
- **Test:** `TestASilentHomeThatIsUnenrolledByMistakeLosesOnlyItsTimeOut` in internal/decide/owner
