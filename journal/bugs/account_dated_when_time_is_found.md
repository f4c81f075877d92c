# An account that was imported on wrong clocks is dated only roughly

- **Status:** open
- **Found by:** reading the first fix
- **How it showed:** In a test, an event that starts after the import and before the time is found pays the former account. By reading, clocks that are behind date the change too early.
- **Cause:** The change is dated again only if it lies ahead, and then to the present. See [the first fix](account_change_keeps_wrong_date.md).
- **Fix:** None has been tried. It needs the servers' timers, as a cancel's `Lag` has. An import with `account_from` corrects the date.
- **Test:** `TestAnEventBeforeTheTimeIsFoundStillPaysTheFormerAccount` in internal/state/control, which is expected to fail
