# After devices were replaced, a repeat of their neighbours' history dropped them from the sum

- **Status:** fixed
- **Found by:** an outside check of dc26bbc
- **How it showed:** The forecast went from 200 to 257 kW.
- **Cause:** The sum was of the devices now enrolled, and a successor had no draws.
- **Fix:** A successor in the same home takes over the draws of the device that it replaced.
- **Test:** `TestAReplacedDeviceStaysInItsTransformersSum` in internal/decide/forecast
