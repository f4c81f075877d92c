# A moved target was shown beside the call's ask
- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** "Asked 0.248, Admitted now 0.165" read as a shortfall, with the reason of the first call. A raise that was scaled down showed neither its ask nor its reason, and its offer was rounded up.
- **Cause:** Pages and lists took the ask, the decision and the reason from the call.
- **Fix:** They take all three from the target that stands, and give the call's ask beside it. A scaled-down offer is rounded down.
- **Test:** `TestScreensSayWhatAChangeDoes` in internal/operate/console/shown_test.go
