# A power cut dated 1970 stalled its shard
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Thirty such notes stopped it for 21 s.
- **Cause:** The house was run through 57 years under the shard's lock.
- **Fix:** A note over 30 days old is recorded and not believed, a long power cut is kept within the device's silence, and no twin is run through more than six days.
- **Test:** `TestOnlyACredibleSpanIsTakenForAPowerCut` in internal/decide/forecast/belief_test.go
