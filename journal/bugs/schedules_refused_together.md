# After a power cut, a transformer's new schedules were refused again and again

- **Status:** fixed
- **Found by:** `TestProtectedNights`
- **How it showed:** The ledger refused the same booking at every look, so no schedule there was renewed or removed.
- **Cause:** The planner took a plan with the same caps to need no room. Beside a pickup it can, and one such plan sank the whole booking.
- **Fix:** After a power cut each is tried on a draft.
- **Test:** `TestProtectedNights` in internal/decide/owner, seed 33
