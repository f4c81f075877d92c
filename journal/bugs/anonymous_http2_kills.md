# Callers with no token could kill a server over HTTP/2

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** About 900 connections of 32 requests, whose answers were never taken, used 1 GiB.
- **Cause:** A request was counted until its handler returned. Its stream and headers stayed until the answer was flushed.
- **Fix:** The API speaks HTTP/1.1 only, where a connection holds one request, so the limit on connections bounds them all. Clients fall back by themselves. A browser has at most six requests under way to one server.
- **Test:** `TestTheDoorTakesNothingThatItCannotCount` in internal/operate/callers/callers_test.go
