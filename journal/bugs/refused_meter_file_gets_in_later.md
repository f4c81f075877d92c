# What was left of a refused meter's file displaced sound loads when the devices were revised
- **Status:** fixed
- **Found by:** an outside check of 9c40dc7, which brought it in
- **How it showed:** A meter's file at three times the scale was refused. The right one followed, without the first 36 hours. When the devices' history was revised by 3%, those 36 hours came into use, and 0 kW was offered for 20.
- **Cause:** The hours that were left passed only because they were few, and any change of draw let them in.
- **Fix:** Refused loads come in only if the same hours failed against the draws before the import, and pass after it. The cost is that a right remnant too small to be judged stays out until it is imported again.
- **Test:** `TestWhatIsLeftOfARefusedFileStaysOutWhenItsDevicesAreRevised` in internal/decide/forecast
