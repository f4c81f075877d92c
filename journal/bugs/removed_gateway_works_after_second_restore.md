# A gateway from a restore on a fast clock could not be removed

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It ran on after `cluster remove`.
- **Cause:** A removal reached only numbers up to this cluster's last.
- **Fix:** A removed name also loses the numbers of later generations, and keeps none when a generation begins or it is invited again.
- **Test:** `TestARemovedNameKeepsNoCertificateFromAnyHistory` in internal/state/control
