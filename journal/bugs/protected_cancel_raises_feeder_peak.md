# Under protection, a cancel in preheating raised a feeder's peak

- **Status:** fixed
- **Found by:** the runs of [another bug](cancel_ends_protection_for_a_day.md)
- **How it showed:** A cut at full depth was cancelled after four hours of preheating. The feeder later reached 104 to 106% of its no-event peak, with three mixes of 1,040 homes on seed 9101. No transformer passed its limit.
- **Cause:** The warm homes all rest for two hours, and then call together. Protection spreads them only as far as each transformer needs, and the event's ceiling went with its plans.
- **Fix:** Until the cancelled cut would have been repaid, each protected transformer has a share of the feeder's usual peak. Homes take turns only where they would pass it, under the order that they have anyway. With shares for only 5.5 hours from the cut's start, 105.6% became 102.4%, and the rest of the echo came as they ended.
- **Test:** `TestACancelUnderProtectionKeepsTheFeedersPeak` in internal/verify/sim/virtual
