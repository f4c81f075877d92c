# A house that has only cooled is taken to be colder than it is

- **Status:** open
- **Found by:** [putting back a check](../checks-put-back.md) that had been narrowed to heaters that ran
- **How it showed:** Of 200 test houses with no free heat, three whose heat pumps had not run flat out were given up to -3.6 °C of it. The check allowed 3. Its effect on a report was not measured.
- **Cause:** Not traced. A diary that shows only cooling probably cannot tell a lighter house from a colder one.
- **Fix:** None was tried.
- **Test:** `TestAHouseThatHasOnlyCooledIsStillTakenToBeColder` in internal/decide/forecast, which is expected to fail
