# The season's wear ignored house meters

- **Status:** fixed
- **Found by:** a trial of 5446114d on two public feeders
- **How it showed:** After ten days of house meters for 1,344 transformers, `transformer wear` said that no meter was read on any.
- **Cause:** Only a history's import filed the wear of past hours.
- **Fix:** The sums of house meters are filed in the same way, for the hours of each request.
- **Test:** `TestHouseMetersCountOnceInTheSeasonsWear` in internal/decide/owner
