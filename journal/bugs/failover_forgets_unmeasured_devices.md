# A new owner counted on devices that were set aside as unmeasured
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Just after a failover a call got 100 kW on them.
- **Cause:** How often their watts and totals had been wild was not saved.
- **Fix:** It is saved.
- **Test:** `TestDevicesStayUnmeasuredThroughAChangeOfOwner` in internal/decide/forecast/inherit_test.go
