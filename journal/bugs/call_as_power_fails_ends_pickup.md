# A call as the power failed ended the pickup

- **Status:** fixed
- **Found by:** the independent test of the core at 89d4a574
- **How it showed:** An event was called in the first minute of a three-hour outage. When power returned, 20 of 20 heaters adopted its plan and dropped their schedules: 76 kW on a limit of 68, for 39 of 44 minutes.
- **Cause:** An event's plan has no schedule, and could be adopted until its first cap, hours ahead.
- **Fix:** One rule, `shard.SparePickup`, which every booked plan passes: unless the home is excluded, a plan that removes a schedule lapses within 15 minutes, or keeps the schedule and ends only its standby. Replicas refuse a plan that would end a reported pickup otherwise. The cost: a protected device that misses an event's plan for 15 minutes declines it, and needs a new one. Holding the plan back in the owner was rejected, since a gateway or broker may already have it.
- **Test:** `TestACallAsThePowerFailsEndsNoPickup`, which also cancels the event just before power returns, in internal/decide/owner.
