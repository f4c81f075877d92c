# Homes that moved to a renamed feeder were promised twice
- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** A second call got 55 kW on top of 220, of homes that give 233.
- **Cause:** A home took its share along only if the event listed the new feeder's present name.
- **Fix:** Within a shard it goes by the transformer's scope. To another shard it always takes a copy, which is entered if the new transformer is in scope. In that case the old section keeps the share too, so those kW are withheld from later calls twice.
- **Test:** `TestAHomeTakesItsPromiseToARenamedFeeder` in internal/decide/owner/aim_test.go
