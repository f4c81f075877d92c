# A call was booked beside plans in force, on a time that nothing had borne out
- **Status:** fixed
- **Found by:** a test of work that was not released
- **How it showed:** A new owner with 8 minutes unproven, and no report yet, booked 20 homes.
- **Cause:** Only replanning and withdrawals waited for a device. On clocks that are ahead, minutes that the ledger takes to be over are not.
- **Fix:** A shard whose plans may be in force takes no call until one of its devices has spoken, or others have borne the time out or [allowed it](dark_feeder_holds_up_calls_after_restart.md). The cost is that a call waits up to 20 s for such a shard, and then goes without it.
- **Test:** `TestNoCallIsBookedBesidePlansOnAnUnprovenTimeUntilADeviceSpeaks` in internal/decide/owner
