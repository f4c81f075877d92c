# Each alarm that the receiver was slow to refuse delayed all those behind it

- **Status:** fixed
- **Found by:** the figures of the [last fix](slow_refusals_delay_other_alarms.md), at 542fd40
- **How it showed:** With refusals of 8 s, five others arrived in 33 s behind one, and in 105 s among ten. Among a hundred, 83 of 200 had not arrived after ten minutes. An alarm that had come again could also pass its earlier self.
- **Cause:** One post was open at a time, so every refusal was waited for.
- **Fix:** After a slow failure, alarms go singly and side by side, and in order until one stays untaken just after another was taken. The same three cases take 18, 19 and 20 s, in simulated time. A new alarm passes those that are known to be refused within 2 s. Only the first notice of each alarm may go out of turn.
- **Cost:** A receiver may have 100 posts open, and a failover can repeat any of them. One whose broken machines are slow to fail gets alarms out of order sooner: after 2 s of failures, not 15. One that serves posts in turn still spends a refusal on each (64 s among ten), and gets repeats if a refusal outlasts the 10 s.
- **Test:** `TestAlarmsPassThoseThatAreRefusedSlowly`, `TestAReceiverThatServesPostsInTurnGetsNoRepeats` and `TestNoNoticePassesAnEarlierOneOfItsOwnAlarm` in internal/operate/webhook
