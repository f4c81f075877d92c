# A cut for the night ended the evening's protection

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Eight protected transformers reached up to 67 kW on 53.
- **Cause:** Protection could not touch a device that had an event's plan, and that plan lost the turns before its preheating.
- **Fix:** Protection plans the minutes before the event needs the device, inside the event's plan.
- **Test:** `TestTheHoursBeforeALaterEventAreProtected` in internal/decide/owner
