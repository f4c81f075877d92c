# Correcting an account's date pays an account that never held the home

- **Status:** fixed
- **Found by:** the review of 21ecb349
- **How it showed:** A row with no date replaced an account that was booked for later, or mistyped in the same minute. The new account's date was then corrected to a later one, and the events between paid the replaced account.
- **Cause:** Since [an earlier fix](import_on_time_behind_erases_account.md), such a row kept the changes that it overruled, even on a good time.
- **First fix:** A change erases those that it overrules if neither date is in doubt, or if both share one doubt. Otherwise it does so once a timer proves its date.
- **What remained:** Until then, or if the timer was lost, a later date still brought a booked account back, since it may have held the home.
- **Fix:** From format 7, a correction keeps the doubted change, and prolongs whoever had the home until it. That is what a good time gives. If the timers later move the change past the booking, the booked account becomes the one that is prolonged.
  Refusing such a correction was the other option. It would refuse for up to a week, though the timers nearly always settle the question. If they are lost, the wrong date stays as it always did, and importing both accounts with their dates mends it.
  On real servers it at first still paid the booked account. The trial skipped a night by moving its simulated clock, which the uptime had not counted, so the timers dated the import twelve hours late. An uptime now holds only for one start of a simulation.
- **Test:** `TestACorrectedDatePaysNoAccountThatNeverHeldTheHome` and `TestACorrectedDateKeepsAnAccountThatProvesToHaveHeldTheHome` in internal/state/control
