# Old zone rules started a cut an hour late

- **Status:** fixed
- **Found by:** an outside check of 982751f3
- **How it showed:** In Vancouver and Edmonton, which stopped changing their clocks in 2026, a call for 17:30 in January started at 18:30.
- **Cause:** Go's embedded rules were of 2025, and a host's own came first. The command line and the browser each used theirs.
- **Fix:** The build carries its own rules. The status gives the server's offsets for three years, and the command line and the console go by those. Refusing to differ was not chosen: it would stop a control room whose browser is old. The two Go modules that embed the rules were last updated in 2020.
- **Test:** `TestTheRulesAreThoseOfLate2026OnEveryHost` and `TestAClientFollowsItsServersOffsetsWhateverItsOwnRulesSay` in internal/base/localtime, and `TestTimesGoByTheServersOffsetsAndNotTheBrowsers` in internal/operate/console
