# A sound meter's history was set aside when it came with half of its devices

- **Status:** fixed
- **Found by:** an outside check of 6bd6f85
- **How it showed:** It was said to read 2.3 times the true load.
- **Cause:** Its scale was judged as if the devices given were all of them. The rest move with those.
- **Fix:** The highest scale that passes grows with the share of devices that is missing.
- **Test:** `TestAMetersScaleIsJudgedByTheShareOfDevicesThatIsGiven` in internal/decide/forecast
