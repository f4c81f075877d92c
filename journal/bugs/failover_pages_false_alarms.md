# A failover paged an alarm for every meter

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Twenty meters that read every minute all got `meter_stale`.
- **Cause:** The new owner dated each by the saved models.
- **Fix:** Until a meter has had time to reach the new owner, its alarm may last but not begin.
- **Test:** `TestANewOwnerGivesAMeterTimeToReachIt` in internal/decide/owner/ledgerview_test.go
