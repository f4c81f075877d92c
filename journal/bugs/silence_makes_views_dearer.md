# A silent region made every view dearer, the longer it was silent

- **Status:** fixed
- **Found by:** a whole night of 600,000 homes at b74b1ce9
- **How it showed:** After an hour with 200,000 devices silent, views took 73% of a worker's processors, and `status` lacked its figures in 35 polls of 35.
- **Cause:** Each view estimated every silent device's whole gap again.
- **Fix:** Once a partition has 50,000 device-minutes of silence, the past minutes are estimated once a minute, and a view adds only the present one. For 5,000 devices on a busy machine, a view took 11 ms after one minute and 13 after 59, where it took 78.
- **What is left:** The first view of each minute still goes through every gap, since the estimates follow the models. Later views in that minute share its work, also once the recovery has ended. The night has not been run again at full size.
- **Cost:** In such a partition, a device that comes back is estimated until the next minute begins.
- **Test:** `TestViewsOfManySilentDevicesEstimateTheirGapsOnceAMinute` and `BenchmarkAViewOfSilentDevices` in internal/decide/settle
