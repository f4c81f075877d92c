# A cut that runs while the time is set hours back is measured wrongly

- **Status:** open
- **Found by:** a sweep of wrong times, made to check [the weighing of saves](../pay-across-leaps.md)
- **How it showed:** The time was set 90 or 180 minutes back before or during a cut, and left so for 100 or 220 minutes. Devices kept the right time and went on reporting. Homes that gave 7.9 kWh were paid from 0.4 to 14.5.
- **Cause:** An administrator's word overrules the devices, so their energy is booked to the wrong minutes, and no save has the right ones.
- **Tried:** Weighing the saves, which mends only the minutes from before the time went wrong. Booking nothing for a device that is 20 minutes ahead of a time that was put back paid 0 to 10.8 kWh for 7.9 to 8.5, since an owner on that time has no save to go on from, and its fresh entries then win the weighing. Adopting the later save at once did no better, and unpaid a cut that truly ran on the earlier time.
- **Test:** `TestACutThatRunsWhileTheTimeIsSetBackIsStillMeasuredWrongly` in internal/decide/owner expects the loss
