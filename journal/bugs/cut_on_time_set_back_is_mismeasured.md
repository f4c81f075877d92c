# A cut that runs while the time is set hours back is measured wrongly

- **Status:** open
- **Found by:** a sweep of wrong times, made to check [the weighing of saves](../pay-across-leaps.md)
- **How it showed:** The time was set 90 or 180 minutes back before or during a cut, and left so for 100 or 220 minutes. Devices kept the right time and went on reporting. Homes that gave 7.9 kWh were paid from 0.4 to 14.5.
- **Cause:** An administrator's word overrules the devices, so their energy is booked to the wrong minutes, and no save has the right ones.
- **Tried:** Weighing the saves, which mends only the minutes from before the time went wrong. Booking nothing while most devices contradict the word has not been tried.
- **Test:** `TestACutThatRunsWhileTheTimeIsSetBackIsStillMeasuredWrongly` in internal/decide/owner expects the loss
