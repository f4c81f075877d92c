# A shared meter that only one unit reports was paid over twice

- **Status:** open in part. The overpay is mended, but baselines can now end up to 27% low
- **Found by:** the review of 1dd69348
- **How it showed:** Two indoor units had the outdoor unit's nameplate. One reported the whole meter, and the other nothing. With no history, an early cut was credited 70.6 kWh for 31.2, and final rows were as high.
- **Cause:** A row was corrected only if several units reported the meter.
- **Fix:** When such a meter is found, each unit's baseline is worked out again from its mean draw, and then follows what is learned. Two hours after a cut, baselines are 0.96 to 1.05 of like rooms', where they were up to 1.59. Only scaling what had been booked gave as little as 0.46.
  What remains is that the silent unit's room is then learned to need too little, for a reason that is not known. Final baselines are 0.73 to 1.09 of like rooms'.
- **Test:** `TestAMeterThatOnlyOneUnitReportsIsPaidOnceForAnEarlyCut` in internal/decide/owner, which also shows what remains
- **Where both units report:** Their baseline is right at first, and sinks as the rows are corrected in the hours after the cut. On five streets it ended at 0.82 to 0.97 of their neighbours', and at 0.84 to 0.97 at 5446114d, where a test of one street had passed by chance. `TestASharedMetersBaselineStillSinksBeforeItsRowsAreFinal` shows it, and is expected to fail.
