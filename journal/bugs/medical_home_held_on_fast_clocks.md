# A medical home stayed held while doubted clocks were far ahead

- **Status:** fixed
- **Found by:** restarting three servers in a cut, on clocks that were three days ahead
- **How it showed:** A home that was then marked medical had no heat for 82 minutes, until an administrator gave the time. With clocks that were behind, it was freed in two.
- **Cause:** The owner looked for plans to lift at the doubted time, by which they had all ended.
- **Fix:** It looks at the earliest that the time can be, at which the lift itself is judged. When the time comes into doubt, it looks at every transformer again.
- **Test:** `TestAMedicalHomeIsFreedThoughDoubtedClocksHaveEndedItsPlan` in internal/decide/owner
