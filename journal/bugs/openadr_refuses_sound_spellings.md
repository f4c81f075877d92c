# OpenADR refused three sound ways to write an event

- **Status:** fixed
- **Found by:** reading the standard beside 5446114d
- **How it showed:** A payload descriptor that was only on the program, the unit `kW`, and a time with a lower-case `t` each got 400.
- **Cause:** Only the event's own descriptors were read, units were compared exactly, and Go's parser of RFC 3339 takes only capitals.
- **Fix:** An event is given a copy of its program's descriptor if it needs one, units are compared in any case, and times are put in capitals as they arrive.
- **Test:** `TestEverySoundWayToWriteAnEventIsTaken` in internal/operate/openadr
