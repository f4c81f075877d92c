# A compressor restarted without its rest
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It restarted at once after a reboot with a damaged file, and after 20 s on strips only.
- **Cause:** Only a boot count above zero caused a rest, and a change of stage touched no timer.
- **Fix:** It rests after any boot with a fault or a lost mains. A change to strips is a stop, and the change back a start. A device that boots as new, with sound storage, still starts at once.
- **Test:** `TestACompressorRestsAfterALostMemoryAndAfterStrips` in device/care_test.go
