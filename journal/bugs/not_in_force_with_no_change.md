# Under protection, `not_in_force` is raised where nothing was changed

- **Status:** open
- **Found by:** `go run ./acceptance -winter`, in every run
- **How it showed:** On about five tight transformers, the alarm said that a confirmed change had not reached up to 15 homes. No operator had changed anything there. Most came after an outage, before plans had taken over from pickup schedules, and soon after every server had restarted.
- **Cause:** Not traced. One guess is that a turn counts as no longer fitting while both its pickup and its old caps are charged. Twelve outages with a failover in the owner's test rig did not show it.
- **Test:** Only that run, whose group `interface` fails for it. It is not in CI
