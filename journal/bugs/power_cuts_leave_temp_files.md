# Power cuts filled a device's flash with temporary files
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Over 30 files stayed after 60 kills.
- **Cause:** Each save used a new name, and nothing removed old ones.
- **Fix:** `Load` removes them.
- **Test:** `TestLoadRemovesWhatPowerCutsLeft` in device/care_test.go
