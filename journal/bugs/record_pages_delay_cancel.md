# Record pages held up a cancel

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Beside 250 pages on two cores, a cancel took 6.6 s.
- **Cause:** Each scan competed equally with the log and the owners for the processors.
- **Fix:** A server runs as many scans as it has processors, and at least four. One caller has half of them. A change takes no turn.
- **Test:** `TestEveryReadWaitsForATurnAndACancelForNone` in internal/operate/api/inhand_test.go
