# A home that was enrolled again while out of touch was settled for its time out

- **Status:** fixed
- **Found by:** an outside check of 51dff3c
- **How it showed:** Eight homes had a baseline of 9.4 kWh where 3.4 was right, in rows that were shown as confirmed.
- **Cause:** Enrolling it cleared the moment of its retirement. And a new stay began at the device's last report, however old.
- **Fix:** An open stay keeps the minutes for which its device was out. A new one begins no earlier than the enrolment if the device is silent.
- **Test:** `TestASilentHomeCountsOnlyUntilItIsUnenrolled` in internal/decide/owner
