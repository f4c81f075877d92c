# A failed search is shown as no match

- **Status:** fixed
- **Found by:** using the console of 5446114d
- **How it showed:** While `/v1/accounts` failed, a search for a former account said "No account or home has" it.
- **Cause:** The page took any failure for `not_found`. It was the only read in the console that did.
- **Fix:** Only `not_found` means none.
- **Test:** `TestEveryDayCanBePaidForAndAnAccountAddsUp` in internal/operate/console
