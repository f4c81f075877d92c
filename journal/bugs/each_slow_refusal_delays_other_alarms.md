# Each alarm that the receiver is slow to refuse delays all those behind it

- **Status:** open
- **Found by:** the figures of the [last fix](slow_refusals_delay_other_alarms.md), at 542fd40
- **How it showed:** With refusals of 8 s, five others arrived in 33 s behind one, and in 105 s among ten. Among a hundred, 83 of 200 had not arrived after ten minutes.
- **Cause:** One post is open at a time, so every refusal is waited for.
- **Fix:** None. Posting singly and side by side after a slow failure took those cases to 18, 19 and 20 s. It was undone, since [one slow failure then made the whole queue crawl](one_slow_failure_makes_webhook_crawl.md), and a failover could repeat 100 posts where one is promised.
- **Test:** `TestEachSlowRefusalStillDelaysTheAlarmsBehindIt` in internal/operate/webhook, which is expected to fail
