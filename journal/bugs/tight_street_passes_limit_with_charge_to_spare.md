# A tight protected street passed its limit with charge to spare

- **Status:** fixed
- **Found by:** a script's control
- **How it showed:** With no cut, two streets with batteries passed their 48 kW for 30 minutes, at up to 67 kW, in three runs of four.
- **Cause:** The first plans gave up half an hour. Later looks found turns that kept the limit with a narrow margin, and never sent them. Their gain counted a sure overload at a twentieth, as it does the overstated chance of one, so hours of narrow margin outweighed it. The rule for leaving was suspected first, and is unchanged.
- **Fix:** A step whose mean load is well over the limit counts in full. The script then held four times of four. On ten seeds of `protect-deep-cold` at 0.003, the time over the limit fell from 12.6% of the twins' to 11.9%, and plans rose from 13.1 a device to 14.7.
- **Test:** `TestHoursOfNarrowMarginAreWorthSendingInPlaceOfASureOverload` in internal/decide/planner/protect
