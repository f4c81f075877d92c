# A fleet's first lockout is not foreseen

- **Status:** open
- **Found by:** [the study of promises on drawn nights](../an-honest-promise.md)
- **How it shows:** On night 1045, heat pumps that locked out for the first time went from 2.4 to 3.6 kW in the cut, with 2.5 forecast. The recovery then stays under a peak that proves too low, and homes can end it 0.5 °C short. What a holdout measures of such an error does not reach the next promise.
- **Cause:** The temperature at which a heat pump changes to its strips is learned only from having seen it do so.
- **Fix:** None.
- **Test:** None has been written. The figures are from version 0.8 or before, and were not measured again.
