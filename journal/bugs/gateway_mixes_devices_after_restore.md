# After a restore, a gateway took one device for another
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A device from the lost history spoke for a new one in the same slot, and got its downlinks.
- **Cause:** A grant was only shard, slot and serial, and a restore gives those out again.
- **Fix:** A grant also carries a hash of the device's id and the generation of its last revocation. It costs 8 bytes and a hash for each report.
- **Test:** `TestAGrantDoesNotPassToAnotherDeviceInTheSameSlot` in internal/cluster/host/devices_test.go
