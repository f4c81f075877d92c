# Many record pages at once killed a server

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A viewer asked for 800 pages of an event's record, and the server passed 1 GiB.
- **Cause:** Only finished answers counted against memory, and a scan went on after its caller had left.
- **Fix:** Every read takes a turn before it starts, and a scan stops with its request. A caller who floods a server waits up to 5 s, and then gets 503.
- **Test:** `TestEveryReadWaitsForATurnAndACancelForNone` in internal/operate/api/inhand_test.go
