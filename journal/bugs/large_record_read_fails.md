# One new heater could make a feeder's report unreadable

- **Status:** fixed
- **Found by:** the final check of 42b72631
- **How it showed:** A live run of 60,000 homes ended with "server 3 gave an answer that this one cannot read: invalid character 'j'". It was taken for a failed read of the record, and for a matter of size. In fact one feeder's reduction report was not a number.
- **Cause:** A heater that reports between its import and the next minute has no fitted house, and a new zone had no weather. Its swing was divided by zero, and the book kept an infinite debt. If the device then fell silent, every estimate for it was NaN, and so was each sum. One device of 69,059 did. 046e874a has the same division. A transformer that changed feeder also had its steady draw a fifth too low until the next minute.
- **Fix:** A zone has weather from its beginning. A house that is not yet fitted counts as unknown, as does an infinite debt in saved data.
- **Test:** `TestAHeaterThatReportsBeforeItsFirstTickHasFiniteFigures`, `TestATransformerThatChangesFeederKeepsItsWeatherUntilTheNextTick`, `TestASavedDebtThatWasInfiniteCountsAsUnknown`
