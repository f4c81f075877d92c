# A restore that used a removed name let the removed server back in

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It signed devices in to the restored cluster.
- **Cause:** Revocations in founders' names were forgotten, since their certificates all carried zero.
- **Fix:** They stand, and such a founder gets the lowest number that is good.
- **Test:** `TestARemovedNameKeepsNoCertificateFromAnyHistory` in internal/state/control
