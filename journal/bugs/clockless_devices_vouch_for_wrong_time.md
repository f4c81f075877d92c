# Three devices with no clock let plans be booked on clocks that are ahead
- **Status:** fixed
- **Found by:** `TestUnwitnessedClocks`
- **How it showed:** All servers restart on clocks that are ahead, and only devices with no clock get through. Withdrawals were then booked on that time, also for silent homes whose clocks are right, which would be freed together.
- **Cause:** A fleet in which no device has a clock must go on, and looks the same. A new plan left out the minutes that were taken to be over.
- **Fix:** While any time is unproven, every new plan keeps those steps of its device's last that lie in the gap, unless the home is excluded. Plans are that much longer meanwhile. Where the steps would pass 96, the latest turns in the gap are given up.
- **Test:** `TestPlansOnAnUnprovenTimeKeepTheMinutesThatOnlyTheClocksHaveEnded` in internal/decide/owner
