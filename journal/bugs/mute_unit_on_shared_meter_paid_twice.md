# A shared meter that only one unit reports was paid over twice

- **Status:** fixed
- **Found by:** the review of 1dd69348
- **How it showed:** Two indoor units had the outdoor unit's nameplate. One reported the whole meter, and the other nothing. With no history, an early cut was credited 70.6 kWh for 31.2, and final rows were as high.
- **Cause:** A row was corrected only if several units reported the meter.
- **Fix:** When such a meter is found, each unit's baseline is worked out again from its mean draw, and then follows what is learned. Only scaling what had been booked gave as little as 0.46 of like rooms' baselines.
  Baselines then still sank until the rows were final, to 0.73 with one unit reporting and 0.82 with both. A room on a shared meter went on learning under plans, from a share of the meter that was itself supposed from its model. It now learns only when it is left alone, and all are within a tenth. Its first lessons after a long recovery still took one run of 13 to 0.87, so a row follows what is learned only for six hours after the cut.
- **Test:** `TestAMeterThatOnlyOneUnitReportsIsPaidOnceForAnEarlyCut` and `TestASharedMetersBaselineHoldsUntilItsRowsAreFinal` in internal/decide/owner
