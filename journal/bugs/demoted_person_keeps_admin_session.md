# A person who was made a viewer kept an admin's session

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** That session added another admin.
- **Cause:** Adding a name again replaced its token, and ended no session.
- **Fix:** From format 6 it ends them.
- **Test:** `TestAddingANameAgainEndsItsSessions` in internal/state/control
