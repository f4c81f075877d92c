# After one slow failure, the webhook posted a whole batch singly

- **Status:** fixed
- **Found by:** an outside check of 51dff3c
- **How it showed:** A receiver that takes 2 s a post answered 503 once, and 100 alarms took 200 s where they had taken 28.
- **Cause:** An attempt at [each_slow_refusal_delays_other_alarms](each_slow_refusal_delays_other_alarms.md) posted every alarm of a failed batch by itself.
- **Fix:** That attempt is undone.
- **Test:** `TestOneSlowFailureLeavesTheRestInBatches` in internal/operate/webhook
