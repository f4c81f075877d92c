# House meters corrected no pay if a cut began in the interval in which it was called

- **Status:** fixed
- **Found by:** a test of 806cb21f on the real programs
- **How it showed:** A cut from 15:42 was called at 15:32. Six silent homes heated through it, drew 18 kWh, and were paid for 7.4 on estimates, although their meters had come. Called at 15:28, they were paid nothing. Version 0.8 does the same.
- **Cause:** A device's energy is booked from the call. An interval that began before that was unknown, and one unknown interval in the cut made the home's meter useless.
- **Fix:** In the interval in which the cut begins, devices are taken to have drawn their baselines until the call. No plan held them then. Leaving that interval out would not serve a cut that lies wholly within it.
- **Cost:** Where a heater was in its cycle before the call adds some noise to that interval, as the rest of the house does.
- **Test:** `TestHouseMetersCorrectACutThatBeginsInTheIntervalOfItsCall` in internal/decide/settle
