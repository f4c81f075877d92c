# Weather for zones with no transformer filled every server

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Feeds of 100,000 new zones each took about 50 MiB, and the 19th killed servers.
- **Cause:** Any number of unused zones were kept, until their last point was old.
- **Fix:** At most 10,000 are kept, with four million points. The least lately sent give way. Any one zone has at most a million points.
- **Test:** `TestZonesThatNoTransformerIsInAreBounded` in internal/state/control/requests_test.go
