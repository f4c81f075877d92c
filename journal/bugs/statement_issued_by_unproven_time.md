# A statement could be issued for a period that was not over

- **Status:** fixed
- **Found by:** a search for other lasting acts that go by the clocks
- **How it showed:** It was found by reading. Events later called in such a period could never be paid.
- **Cause:** The end of the period was compared with the clocks alone.
- **Fix:** The period must have ended by the time that has surely passed, or the request gets 503.
- **Test:** `TestNoHomeIsFreedNorPeriodPaidByATimeThatIsNotKnown` in internal/server
