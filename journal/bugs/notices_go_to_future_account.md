# Notices went to the next occupant

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With an `account_from` ten days ahead, today's notices named the future account, and the present one was shown with no home.
- **Cause:** Both used the newest number.
- **Fix:** A notice names the account that is paid for its event, and an account's page goes by today.
- **Test:** `TestEachDayPaysTheAccountThatImportsGaveIt` in internal/state/control
