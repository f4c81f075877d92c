# Sound devices that report only every few minutes are misjudged

- **Status:** open
- **Found by:** [the outside check](../checking-from-outside.md#on-the-final-code), with `-winter`. A gateway takes one packet a second, so at that speed devices report every 3¾ minutes, where the protocol asks for 10 seconds
- **How it shows:** In each of two runs of seed 104, one sound device was named `coarse_counter`. Its feeder's rows were still provisional 24 hours after the cut, though every device had been reporting, so no statement could be issued. In those runs 208 and 160 of 4,019 devices, which all kept their caps, ended set aside as `ignores_plans`. Such a device earns nothing, and is not counted on.
- **Cause:** `Counter.read` sets a coarse total adrift after each gap of over 150 s, and only a rise within a shorter gap ends that. The device's energy is then never booked, and its feeder waits for as long as for a silent one. The second part was not traced. Probably one reading stands for so long that a single lost report makes the eight minutes over a cap.
- **Fix:** None was tried. A total that was adrift and has since risen has shown what the earlier silence used, so it could be booked that far.
- **Test:** `TestACoarseTotalThatIsReportedEveryFourMinutesStillStaysAdrift` in internal/decide/intake, which is expected to fail. The second part has none
