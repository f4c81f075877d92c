# Under protection, a cancel in preheating raises a feeder's peak

- **Status:** open
- **Found by:** the runs of [another bug](cancel_ends_protection_for_a_day.md)
- **How it showed:** A cut at full depth was cancelled after four hours of preheating. The feeder later reached 104 to 106% of its no-event peak, with three mixes of 1,040 homes on seed 9101. No transformer passed its limit.
- **Cause:** The warm homes all rest for two hours, and then call together. Protection spreads them only as far as each transformer needs, and the event's ceiling went with its plans.
- **What might mend it:** Keep that ceiling as a limit on the section for some hours. It would hold homes for an event that was cancelled, which a cancel promises not to do.
- **Test:** `TestACancelUnderProtectionKeepsTheFeedersPeak` in internal/verify/sim/virtual
