# After a restore, a raise is admitted for more than is given

- **Status:** open
- **Found by:** a test of the fixes to targets
- **How it showed:** After a restore, one of two feeders waited for a silent device. A raise to 62 kW was admitted, and showed a shortfall within a minute, with 55 expected. Homes gave 47 to 65.
- **Cause:** By reading. The waiting feeder's homes had begun to recover, and gave about -9 kW. The raise counts that feeder as giving nothing, where it takes some of the cut back.
- **Tried:** Nothing yet.
- **Test:** None yet. It was seen twice, with real processes.
