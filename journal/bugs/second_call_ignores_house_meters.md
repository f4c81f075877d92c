# House meters corrected no pay in a short-notice cut that followed another

- **Status:** fixed
- **Found by:** a test of the fixes to house meters, on the real programs
- **How it showed:** After a light cut at 15:15, a cut from 17:30 was called at 17:18. Six silent homes heated through it and drew 18 kWh. Their hourly meters came in time, yet the final rows said that they drew nothing, and paid 7.4 kWh. With no earlier cut they were paid nothing.
  The second event's evidence also gave 3.3 kWh for the quarter hour of its call, where the homes drew 12.4. That should be blank. Version 0.8 does both.
- **Cause:** [The fix for short notice](short_notice_ignores_house_meters.md) took the time of the call from when a device's entry was opened, which was by the first event. Of each event's own trace, only the first quarter hour was kept.
- **Fix:** A trace that begins later than its entry keeps its first minute, and both the correction and the evidence go by that. The minute is noted only from level 8, since an older server may take over and must conclude the same. Traces that were begun before then lack it, so nothing that is final changes.
- **Cost:** Up to five bytes for each device in such an event. A cut that is called below level 8 keeps the bug. If the earlier cut, or its rebound, runs into the interval of the call, its devices are still taken to have drawn their baselines until the call. The measured homes' mean takes out what they share of that error, and the rest has not been measured.
- **Test:** `TestAShortNoticeCutAfterAnotherIsSettledAsIfItWereTheFirst` and `TestBelowLevel8NothingRestsOnTheMinuteOfASecondCall` in internal/decide/settle
