# Heaters were set aside for following plans that a restore had lost

- **Status:** fixed
- **Found by:** tracing [releases_after_restore_overload](releases_after_restore_overload.md)
- **How it showed:** Of twenty heaters that do not send their plans back, nine were doubted as `ignores_plans`. With no plans in the backup, some were doubted as `not_heating`, and releases were granted their room.
- **Cause:** A heater was judged by the last plan that the backup had, or as free if there was none.
- **Fix:** One that has shown a later version is judged by no plan, and does not count as free while it says that a plan holds it.
- **Test:** `TestNoHeaterIsSetAsideForFollowingAPlanThatARestoreLost` in internal/decide/owner
