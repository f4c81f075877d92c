# A change of owner forgot the load of homes that had just left

- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** Half of the homes were removed by an import, and their shard moved a minute later. The ledgers granted 12 kW too much, and all four transformers carried 56 to 66 kW on a limit of 53.
- **Cause:** A departing heater's draw was added to the other load only in memory. The next owner had the new fleet and the old save, and skipped the devices that had gone.
- **Fix:** A save has each device's normal draw, and restoring it adds those that have left to the other load. A save of 83ba994 lacks the figure, so half of the rating stands in.
- **Test:** `TestHeatersThatLeftSinceTheSaveStayInTheOtherLoad` in internal/decide/forecast
