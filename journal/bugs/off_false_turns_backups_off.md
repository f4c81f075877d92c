# `backup policy --off=false` turned backups and their encryption off

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The schedule went, and the next backup was plain.
- **Cause:** The command asked whether the flag was given, and not for its value.
- **Fix:** It goes by the value, and `--off=false` alone changes nothing in any command.
- **Test:** `TestOffThatIsFalseTurnsNothingOff` in internal/operate/cli
