# Relays that burn gas were excused as late figures

- **Status:** open in part. The report is only as near as it was before d70c1ed5: 78 kW for a true 66 after four hours, with no device named
- **Found by:** the review of 1dd69348. It came from d70c1ed5
- **How it showed:** Three relays in ten reported their nameplate while gas did the heating. After four hours of meters the report was 38 to 57% high, where it had been 16 to 20%.
- **Cause:** Calibration excused every switch that a meter did not show, without asking whether the meter had shown it earlier.
- **Fix:** For each such switch it looks for a like step in the 35 minutes before, less those the other way. Only the share that is found beyond chance is excused. That share is doubled, since other load blurs steps, so a feeder with both faults may still be excused too much. It costs about 500 bytes for each transformer.
- **Test:** `TestOnlySwitchesThatAMeterShowedEarlierAreExcused` in internal/decide/forecast
