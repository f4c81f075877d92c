# A sound device can still raise `device_forgot`

- **Status:** open
- **Found by:** `go run ./acceptance -winter -seed 1`, at 72a7b397
- **How it showed:** One of 3,956 devices raised it, though none had lost its memory. That is one case in three runs since [the usual cause](late_reports_taken_for_lost_memory.md) was mended.
- **Cause:** Not traced. The run delays and repeats reports, on a clock 150 times as fast.
- **Test:** Only that run, which seldom shows it
