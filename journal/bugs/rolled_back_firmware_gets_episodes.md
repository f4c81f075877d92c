# Firmware that was rolled back is sent episodes

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** All 20 devices that declared nothing got them.
- **Cause:** Declaring nothing was taken for not having been heard.
- **Fix:** The two are told apart.
- **Test:** `TestFirmwareThatIsRolledBackGetsNoEpisodes` in internal/decide/owner
