# A failover just after devices first report leaves a call much less

- **Status:** open
- **Found by:** [timing failovers beside a call](../failovers-beside-a-call.md)
- **How it shows:** With one site of three lost 25 or 60 s into a new cluster's run, a call got 0.42 and 0.44 kW a home. It got 0.72 with no fault, and 0.74 if the site was lost after 80 s. In the test, a new owner offers 0.8 kW of 20 homes, where the last offered 17. The offer is back once they have reported again.
  At 600,000 homes, with the site lost after 40 s, [this version admitted 4 to 19% less than 0.8](../where-the-time-goes-in-0-9.md#after), which lost only 2%. So it may be a regression. That was not traced.
- **Cause:** Nothing is promised on a device with no reading. A shard's models are saved at its first report, at the next whole minute once its owner is 15 s old, and then every quarter of an hour. So a new owner has no reading of the devices that first reported since.
- **Fix:** None was tried. Saving whenever the devices heard have doubled would bound the loss at half, but would save a large shard some 16 times while its devices connect. A new owner could instead hold a call until it has heard from them, which would slow the answer by up to a minute.
- **Test:** `TestANewOwnerStillOffersLittleOfDevicesThatFirstReportedSinceTheLastSave` in internal/decide/owner, which is expected to fail
