# After a derating below their normal draw, homes come back in step
- **Status:** open (no fix was tried)
- **Found by:** varying the derating tests of the owner's rig
- **How it showed:** With no freeze, a transformer with 20 identical homes is derated from 90 to 45 kW. Done 30, 70 or 110 minutes after the call, that gives quarter-hour peaks of 63, 68 and 68 kW, against 57 kW with no event. An earlier run gave 79 kW. In the run that was followed hour by hour, the peak came as the last plans ended.
- **Cause:** Not traced. Probably as in [late_overload_after_overrides_in_a_freeze](late_overload_after_overrides_in_a_freeze.md): homes are freed one after another, but nothing spreads their later cycles.
- **Fix:** None yet.
- **Test:** `TestHomesStillComeBackInStepAfterADeepDerating` in internal/decide/owner, which is expected to fail
