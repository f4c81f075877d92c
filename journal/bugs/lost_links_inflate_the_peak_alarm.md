# With every link lost for hours, the alarm for a new peak can be far too high

- **Status:** open
- **Found by:** [the check after bookings](../no-peak-at-the-end.md)
- **How it shows:** With every link lost for five hours on night 21007, `new_peak` came to say 138%, and homes drew 101.6%.
- **Cause:** Not traced.
- **Fix:** None.
- **Test:** None has been written. The figures are from version 0.8 or before, and were not measured again.
