# A repeated export gave out rotated passwords

- **Status:** fixed
- **Found by:** the review of 1dd69348
- **How it showed:** An export was repeated under its request id after a rotation of the devices' secret. It gave the new passwords, and left no row in the record. A repeated reset of a device gave its new password too.
- **Cause:** A repeat was checked only against each device's own revocations.
- **Fix:** Both get 409 if the secret in use has changed since. The record's steps tell whether it has, so a finish, or a rotation that was taken back, refuses nothing. The secret is taken in the same read as the check.
- **Test:** `TestNoRepeatGivesAPasswordOfAnotherSecret` in internal/server
