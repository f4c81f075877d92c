# Under its systemd unit, a server could not see that its clock was synchronised

- **Status:** fixed
- **Found by:** reading systemd.exec(5) beside 5446114d
- **How it showed:** A cluster that trusts only synchronised clocks did not find the time after all its servers restarted. Calls got 503.
- **Cause:** `ProtectClock=yes` refuses `adjtimex` even when it only reads, and a refusal counts as an unsynchronised clock.
- **Fix:** The units drop every capability in its place, which still keeps the program from setting the clock. It was tried with a system-call filter like the one that systemd applies, and not under systemd.
- **Test:** `TestNoServiceHidesTheStateOfTheClock` in cmd/rebound
