# A server that stalled as a rotation began ended sound devices' sessions

- **Status:** fixed
- **Found by:** the review of 21ecb349
- **How it showed:** One of three servers was paused for 10 s just after `rotate devices begin`. A gateway ended 3 or 4 of 150 sessions, in two runs of three.
- **Cause:** `Gateway.recheck` ended a session the first time that a server could not judge it.
- **Fix:** Such sessions are put aside, so that they hold up no other, and are tried again each second. They end only if ten tries bring no verdict.
- **Test:** `TestAServerThatCannotJudgeForAMomentEndsOnlyRetiredSessions` in internal/edge/gateway
