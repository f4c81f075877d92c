# A passing read error erased a device's memory
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** After "too many open files" a sound file was overwritten as lost. With its folder missing, the device started as new.
- **Cause:** `Load` took any error for damage, and the follower saved at once.
- **Fix:** Such a memory is marked `Unread`. Nothing is saved over it, and each step reads it again. A missing folder is an error.
- **Test:** `TestAMemoryThatCannotBeReadIsKeptAndReadAgain` in device/care_test.go
