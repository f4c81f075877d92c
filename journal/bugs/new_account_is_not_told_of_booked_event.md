# A home's new account is not told of a booked event

- **Status:** open
- **Found by:** the independent test of 582dc6fa
- **How it showed:** The booking went to the old account. After an import, the cancel went to the new one, which had heard nothing.
- **Cause:** What has been told is kept by home, and a change of account does not clear it.
- **Fix:** None tried.
- **Test:** knownbugs/pay/new_account_is_not_told_of_booked_event.py
