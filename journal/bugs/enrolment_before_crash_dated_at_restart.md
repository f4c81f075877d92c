# A silent home that was enrolled again just before an outage was unpaid for the outage

- **Status:** fixed
- **Found by:** an outside check of b83003b
- **How it showed:** Eight homes that gave 9.7 kWh were paid for 2.0, after all servers were down for 45 minutes.
- **Cause:** The [fix](silent_home_unenrolled_by_mistake_loses_pay.md) dated an enrolment by the minute in which the book first saw it.
- **Fix:** The shard records when it was made.
- **Test:** `TestAnEnrolmentJustBeforeAnOutageKeepsItsDate` in internal/decide/owner
