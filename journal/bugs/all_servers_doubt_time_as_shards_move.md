# Every server came to doubt the time as shards moved

- **Status:** open
- **Found by:** the final check of 46424c50
- **How it showed:** At the end of `go run ./acceptance -seed 1 -winter`, on a machine with three times as much work as cores, all shards were being moved to one server. Within two seconds all five said that devices disagreed with their clocks. They still did two minutes later, and a drained server handed nothing over, so the run failed on `progress`. Every other check held. It was seen once.
- **Cause:** Not traced. The run's clock is fast, so a short delay may have looked like a wrong clock.
- **Fix:** None was tried.
- **Test:** None yet
