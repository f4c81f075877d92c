# A device's hours at over twice its rating were dropped, and counted as used
- **Status:** fixed
- **Found by:** an outside check of 542fd40
- **How it showed:** Of 6,720 readings 1,940 were dropped without a word. The sound meter was set aside as `unrelated`, and correcting the ratings and the devices' file did not bring it back.
- **Cause:** Nothing counted the dropped hours, and the refused meter file was thrown away.
- **Fix:** They are listed under their transformer as `over_rating`. The meter's history is still set aside meanwhile, since what is left of the draws cannot be subtracted from it, but [it comes back](meter_corrected_first_keeps_wrong_history.md) with the corrected devices.
- **Test:** `TestReadingsFarOverARatingAreNamedAndTheMeterComesBack` in internal/decide/forecast
