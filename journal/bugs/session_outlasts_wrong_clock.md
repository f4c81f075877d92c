# A session that began on clocks which were ahead lasted that much longer

- **Status:** fixed
- **Found by:** a search for other lasting acts that go by the clocks
- **How it showed:** It was found by reading.
- **Cause:** Only its end was kept, which the clocks gave.
- **Fix:** At format 6 its length is kept too, and a sweep lets no more than that remain. Expiry itself is only compared, so it does no lasting harm.
- **Test:** `TestASessionThatBeganOnClocksAheadLastsItsLengthOnceTheTimeIsFound` in internal/state/control
