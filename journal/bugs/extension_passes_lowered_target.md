# An extension booked half as much again as the target

- **Status:** fixed
- **Found by:** a test of the fixes to targets
- **How it showed:** Two feeders had 30 kW each of a target of 60, and later 60 and none. An extension showed 60 kW, and took 98 from the offer to another call.
- **Cause:** Each feeder asked for its own peak since the target began, and those fell in different minutes.
- **Fix:** In added minutes, each feeder promises no more than its part of the target's first deepest minute. That also holds when homes return and it answers again.
- **Cost:** A feeder that had nothing in that minute gives nothing to an extension. If a shortening has removed that minute, an extension may get less than the target. A raise makes up for either.
- **Test:** `TestAnExtensionTakesThePartsOfOneMinuteOfItsTarget` in internal/decide/owner
