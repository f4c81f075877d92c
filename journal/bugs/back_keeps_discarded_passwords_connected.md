# Taking a rotation back left the discarded passwords' sessions open

- **Status:** fixed
- **Found by:** the review of 1dd69348
- **How it showed:** After `rotate devices back --force` a new password was refused, but its session lived on.
- **Cause:** Servers told gateways only of a change to the oldest secret, which `back` keeps.
- **Fix:** They tell of every step. The cost is that gateways check each session's password at `begin` too.
- **Test:** `TestTakingARotationBackEndsTheSessionsOfItsPasswords` in internal/server
