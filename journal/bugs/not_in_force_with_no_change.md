# Under protection, `not_in_force` was raised where nothing was changed

- **Status:** fixed
- **Found by:** `go run ./acceptance -winter`, in every run
- **How it showed:** On about five tight transformers, mostly after an outage, the alarm said that a confirmed change had not reached up to 15 homes.
- **Cause:** By reading: once a device had strayed from its plans, every turn that lacked room counted as an operator's change. [An old derating](old_peak_gives_room_under_protection.md) did the same.
- **Fix:** At format 6 such turns are still withdrawn, but are not outstanding. The run showed it on three transformers or more before this, and on none after. That is one run of each.
- **Test:** `TestADeviceThatStraysMakesNoChangeOutstanding` in internal/decide/owner checks the state. It does not raise the old alarm
