# A device that answered within five minutes was said to take no plan

- **Status:** fixed
- **Found by:** `go run ./acceptance -winter`, once it [judged that alarm](../checks-put-back.md)
- **How it showed:** 5 of 846 devices that raised `device_takes_no_plan` had answered every plan within five minutes.
- **Cause:** A device that the log lists as away gets no time to answer, and the alarm went by the same rule. That this is what befell those five is from reading, and the run was not repeated.
- **Fix:** The alarm waits five minutes from the first plan that is still unanswered.
- **Test:** `TestADeviceThatWasListedAsAwayHasFiveMinutesToAnswerToo` in internal/decide/owner
