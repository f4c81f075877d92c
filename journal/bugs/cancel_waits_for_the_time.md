# While the time is not known, a cancel frees no home

- **Status:** open: no safe fix is known
- **Found by:** the review of 046e874a
- **How it shows:** All servers restart on clocks that nothing bears out. A cancel is confirmed, but reachable homes keep their cut until the time is found or set. They show as outstanding. A release or a medical exclusion still frees a home.
- **Cause:** New turns name absolute minutes. On a wrong guess at the time, homes would restart in each other's turns, which breaks the first promise.
- **Tried:** No fix was built. [Limits that stay](../limits-that-stay.md) has the argument.
- **Test:** `TestOneReportLetsNoWithdrawalBeBookedOnAnUnwitnessedTime` in internal/decide/owner expects that no plan is sent, so any fix will fail it
