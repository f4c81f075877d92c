# In deep cold a call was admitted at a small part of what its homes gave

- **Status:** fixed. Less is still admitted than at 83ba994, whose first plans took homes to their floors
- **Found by:** a comparison of scenario figures with 83ba994
- **How it showed:** `real-homes-cold` admitted 0.02 to 0.18 kW a home on five seeds, while homes firmly gave 0.37 to 0.44. The release admitted 0.27 to 0.38.
- **Cause:** Since 433dc31, a home that its first plan would chill is left out. In deep cold normal draws fill the ledger, so first plans have hardly a turn in the cut, and a quarter to two fifths of the held homes were chilled. The rest then could not make up for the free thermostats, which the simulation has drawing about a tenth too much in its first steps. The next round held the homes after all, since an event aims at its ask.
- **Fix:** Where over a fifth are chilled, they are held for the end of the cut only, and free homes count at their mean (allocate/postpone.go). The same seeds admit 0.17 to 0.26, and give 0.35 to 0.42. On 13 seeds, 21 transformers of 3,510 had added overload, against 17. With every link lost, minutes over the limit rose by up to 7% of the twins' on six seeds, and one seed in six then fails `over_limit`, where none did.
  Postponing until just clear of the floor, on every transformer, admitted 0.05 more, but failed `over_limit` on four blind nights of four. Postponing in every round gave `northmere` 0.04 more, but added overloads to `half-delivered`.
- **Test:** `TestInDeepColdMostOfWhatHomesGiveIsAdmitted` in internal/verify/sim/virtual
