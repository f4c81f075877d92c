# At six million devices, a call soon after a fleet-wide cancel is refused for want of processors

- **Status:** open
- **Found by:** [the third run of six million devices](../where-six-million-devices-wait.md#the-third-run)
- **How it shows:** Under protection, a call of the whole fleet is cancelled 7.5 minutes before its start, and called again 3.5 minutes later. In the next 75 s no feeder makes an offer. Then the run kills a site, and the call is refused: "the servers were still planning, and will add what they can to the event". A refused event gets nothing added, so those words mislead too. An emergency cut of one transformer in the same minute is admitted in 7 s. The cancel's own work had not ended after 5.5 minutes.
- **Cause:** The cancel's waves fill all 64 cores. Each few answers make a section urgent again, so a busy one has several rounds a second. A round reads all of the section's 3,000 homes, and most simulate nothing: 48,000 rounds and 38,000 bookings in 74 s. Owners' own turns take 63% of the processors, and 20% is `easesOut`, which looks at every device's plans for each round. I did not trace what the offers waited for. It was not a processor, since previews got some. `Tick` puts withdrawals before calls, and I guess that a section is never idle with none due.
- **Fix:** None. Gather a section's answers for a few seconds between waves while the node is short of processors, keep `easesOut` for each transformer, and give a waiting call every other turn.
- **Test:** None yet. Run `six-million` with a timeline that protects at 16:38, calls at 16:41 for 16:51, cancels at 16:43:30, and calls at 16:47 for 16:57.
