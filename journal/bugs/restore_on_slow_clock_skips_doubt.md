# A restore on a clock that was behind left no device in doubt

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A cut was booked beside silent devices.
- **Cause:** The 48 hours ran from that machine's time, and only dated backups were checked against it.
- **Fix:** They run from the first time that the new cluster trusts, and undated backups are checked too.
- **Test:** `TestDoubtRunsFromTheFirstTimeThatIsTrusted` in internal/state/control
