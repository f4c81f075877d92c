# A medical home stayed held for as long as the servers were unsure of the time
- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** In a test, a home that was flagged in mid-cut under an owner with a doubted clock kept its caps.
- **Cause:** The lift that frees a medical home whatever room there is waited for the clock, like a booking, though it names no minutes.
- **Fix:** A medical home that is in touch is lifted after a minute. Its neighbours cannot make room until the time is sure.
- **Test:** `TestAMedicalHomeIsFreedThoughTheTimeIsUnsure` in internal/decide/owner
