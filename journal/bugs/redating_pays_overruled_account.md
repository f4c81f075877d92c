# Correcting an account's date pays an account that never held the home

- **Status:** open: partly fixed
- **Found by:** the review of 21ecb349
- **How it showed:** A row with no date replaced an account that was booked for later, or mistyped in the same minute. The new account's date was then corrected to a later one, and the events between paid the replaced account.
- **Cause:** Since [an earlier fix](import_on_time_behind_erases_account.md), such a row kept the changes that it overruled, even on a good time.
- **Fix:** A change erases those that it overrules if neither date is in doubt, or if both share one doubt. Otherwise it does so once a timer proves its date.
- **What remains:** Until then, or if the timer is lost, a later date still brings a booked account back, since it may have held the home. Beyond 256 doubted imports, a change has no timer and erases as on a good time.
- **Test:** `TestACorrectedDatePaysNoAccountThatNeverHeldTheHome` in internal/state/control, and knownbugs/pay/redating_pays_overruled_account.py, which is expected to fail
