# A call in a pickup has no first plans

- **Status:** fixed
- **Found by:** an independent trial of bf657c37
- **How it showed:** 23 kW were promised with 115 minutes' notice. Links failed 40 minutes later, when no home had a plan.
- **Cause:** A near call was sized as a distant one if its devices were in pickups.
- **Fix:** With up to two hours' notice, a device in a pickup does not count.
- **Cost:** Such a call is [refused again](pickup_refuses_tomorrows_call.md) until plans have taken over.
- **Test:** `TestAPromiseInAPickupNeedsNeitherTheOrderNorAtShortNoticeTheLinks` in internal/decide/owner
