# A replaced thermostat was paid twice
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Its home got 1.33 kWh, and its neighbours 0.59.
- **Cause:** The old device was estimated as held until its plan ended.
- **Fix:** Its stay ends when it leaves the home.
- **Test:** `TestAReplacedDeviceIsNotPaidBesideItsSuccessor` in internal/decide/owner/settlement_test.go
