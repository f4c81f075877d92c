# Sound devices that report only every few minutes were misjudged

- **Status:** fixed
- **Found by:** [the outside check](../checking-from-outside.md#on-the-final-code), with `-winter`. At that speed devices report every 3¾ minutes, where the protocol asks for 10 seconds
- **How it showed:** In two runs, 208 and 160 of 4,019 devices that kept their caps were set aside as `ignores_plans`, and earned nothing. One more was named `coarse_counter`, and its feeder's rows were still provisional after 24 hours, so no statement could be issued.
- **Cause:** Each switch between two reports counted as a leap of the watts, however far apart those were. The watts were then disbelieved, and only a total within 150 s could replace them, so they stood at their last value under every cap. And each gap of over 150 s set a coarse total adrift again, so its energy was never booked.
- **Fix:** Watts leap only between reports that are close together, and a total replaces them over any gap. A gap like the one before it is the device's pace, and no silence.
- **Cost:** A device that reports seldom is never named `wild_power` for its leaps. It is paid by its total in any case.
- **Test:** `TestSwitchesBetweenSeldomReportsAreNotWildWatts`, `TestWattsThatAreNotBelievedFollowATotalThatIsReportedSeldom` and `TestACoarseTotalThatIsReportedSeldomDoesNotStayAdrift` in internal/decide/intake
- **Also:** The first fix changed how an ordinary device is read after a silence too. That took `TestInDeepColdMostOfWhatHomesGiveIsAdmitted` past its record, by one transformer on one deal, so those two rules now apply only at a slow pace. Two of that test's four deals overload 2 transformers of 60 without the fix as well, though its record says none.
