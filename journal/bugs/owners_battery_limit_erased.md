# A hub erases an owner's limit on a battery

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A battery that was limited to 2 kW charged at 4 after its release.
- **Cause:** Freeing it wrote fixed values.
- **Fix:** The owner's limits are stored first, kept to, and given back.
- **Test:** `TestAnOwnersLimitIsKeptAndGivenBack` in internal/hub/sunspec
