# A small fleet's cut is reported 9 to 12% above its twins

- **Status:** not a bug
- **Found by:** overloading a cluster of 5446114d
- **How it showed:** A test rig keeps a twin of each house that gets no plan. On its fleets of 640 and 800 homes, the report was well above the twins' load less the homes'.
- **Cause:** The luck of the rig's one seed. Its 640 thermostats of 3 kW are on for 40% of the time, so their load is 773 kW in the long run, with a standard deviation of 37 at any moment. A cycle lasts three hours, so the luck lasts through a cut. Six seeds were run on real servers, and these are minutes 20 to 28 of the cut:

  | Seed | 1 | 2 | 3 | 4 | 5 | 6 |
  |---|---|---|---|---|---|---|
  | Reported baseline, kW | 765 | 770 | 770 | 767 | 779 | 783 |
  | Twins, kW | 704 | 744 | 762 | 735 | 787 | 799 |
  | Reported reduction against the twins' | +9.2% | +3.8% | +1.1% | +4.8% | -1.1% | -2.2% |

  The baselines' mean is 772 kW, and the reported actual load was within 1 kW of the true. The rig's usual seed is 1, and its fleet of 800 begins with the same 640 homes. That seed is outside the report's band of 44 kW, and the other five are inside it.
- **Fix:** None. A baseline is the mean over thermostats' phases, and the error falls with the root of the fleet's size.
- **Test:** None
