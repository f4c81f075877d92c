# A cut under protection is still overpaid after an outage

- **Status:** open
- **Found by:** [setting cuts against twins with protection alone](../what-protection-would-have-withheld.md#what-is-left)
- **How it shows:** After an hour's outage, such a cut is reported and paid up to 0.1 kW a home too much: 84 kWh for 49 given, on one seed. Under a feeder's limit, or an order that begins in the cut, the baseline and the promise still go by the limit, so pay is high and the event can show a shortfall.
- **Cause:** Protection alone would have left the load well under its limit. [That is worked out](protected_cut_is_overpaid.md) only for transformers' limits that stand before the cut. What is left after an outage was not traced.
- **Fix:** None for these.
- **Test:** None has been written. The figures are from version 0.8 or before, and were not measured again.
