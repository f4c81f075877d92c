# An owner that could not commit blamed devices for taking no plan

- **Status:** fixed
- **Found by:** the outside check, with `-winter -seed 104`, in one run of two
- **How it showed:** While a server could hear and not send, ten devices that had answered every plan in time raised `device_takes_no_plan`.
- **Cause:** A plan counted as unanswered until its answer was committed. An owner that is stalled for five minutes raises that alarm in a test. Which server raised these was not traced.
- **Fix:** The alarm leaves out a device whose report has named the plan.
- **Cost:** None.
- **Test:** `TestADeviceIsNotBlamedForAnAnswerThatItsOwnerCannotCommit` in internal/decide/owner
