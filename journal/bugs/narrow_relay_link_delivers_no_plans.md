# A narrow link to a gateway delivered no plans
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** At 4 kB/s none of 1,000 plans arrived in a minute.
- **Cause:** A whole frame had five seconds, and held all that was waiting.
- **Fix:** Silence counts from the last byte, downlinks go in frames of 32 KiB, and writes in pieces of 4 KiB, which costs more system calls.
- **Test:** `TestASlowFrameIsNotSilence` in internal/edge/relay/relay_test.go
