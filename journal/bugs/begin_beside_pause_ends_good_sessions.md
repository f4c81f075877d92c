# A server that stalls as a rotation begins ends sound devices' sessions

- **Status:** open
- **Found by:** the review of 21ecb349
- **How it showed:** One of three servers was paused for 10 s just after `rotate devices begin`. A gateway ended 3 or 4 of 150 sessions, in two runs of three.
- **Cause:** By reading: `Gateway.recheck` ends a session whose check got no answer.
- **Fix:** None was tried.
- **Test:** knownbugs/access/begin_beside_pause_ends_good_sessions.py
