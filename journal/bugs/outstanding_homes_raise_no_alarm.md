# Homes that take turns after a cancel in preheating raise no alarm

- **Status:** open
- **Found by:** the final check of 42b72631
- **How it showed:** 48 or more of 60 homes in touch were outstanding for 45 minutes. The manual promises `not_in_force` after five.
- **Cause:** They are never counted as overdue, since [their turns](cancel_before_start_holds_homes_longer.md) are planned.
- **Fix:** None was tried.
- **Test:** knownbugs/plans/outstanding_homes_raise_no_alarm.py, which is expected to fail
