# Three of 10,000 seeds of `TestOrders` admitted more than the homes could give
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Seeds 6333, 9136 and 9715 failed, though the check allowed 10% more than the homes draw.
- **Cause:** A call was promised minutes that no plan could reach; an extension counted the old plan of an excluded home; a rename lost the models. And a promise could count thermostats that happened to be off.
- **Fix:** Besides those fixes, nothing new is promised on the old plans of silent or excluded devices, and a promise is at most the mean draw of the devices that can be counted on. The allowance is gone.
- **Test:** `TestOrders` in internal/verify/sim/cluster; `TestNothingIsPromisedOnTheOldPlansOfSilentHomes` in internal/decide/planner/offer_test.go
