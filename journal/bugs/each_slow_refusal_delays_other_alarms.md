# Each alarm that the receiver is slow to refuse delays all those behind it

- **Status:** fixed
- **Found by:** the figures of the [last fix](slow_refusals_delay_other_alarms.md), at 542fd40
- **How it showed:** With refusals of 8 s, five others arrived in 33 s behind one, and in 105 s among ten. Among a hundred, 83 of 200 had not arrived after ten minutes.
- **Cause:** One post is open at a time, so every refusal is waited for.
- **Fix:** Once the head has failed slowly, a post of a later alarm holds up the next for 0.2 s at most, and stays open meanwhile. The three cases take 33, 35 and, for 50 among a hundred, 53 s. The first half minute goes on telling refusals from an outage, which keeps the order through one. Before that, posting singly and side by side after a slow failure took those cases to 18, 19 and 20 s. It was undone, since [one slow failure then made the whole queue crawl](one_slow_failure_makes_webhook_crawl.md), and a failover could repeat 100 posts where one is promised.
- **Test:** `TestSlowRefusalsDoNotAddUp` and `TestAPostThatIsOvertakenAndThenTakenIsNotRepeated` in internal/operate/webhook
