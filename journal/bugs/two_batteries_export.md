# Two batteries behind one hub exported by turns

- **Status:** fixed
- **Found by:** a test of clients and connectors at b74b1ce9
- **How it showed:** A home that drew 2 kW exported 2 kW for half of the time, with two batteries that might not export.
- **Cause:** Each covered the whole load that the grid meter showed, and then each saw none.
- **Fix:** A hub's batteries share a record of what each draws and has been ordered. Each covers only what the others leave, and takes on more only while they are steady. Without that last rule, one whose estimate of the load was stale took over what the others gave up, in about one drawn home of a hundred. One that stops short of an order is counted at what it gives.
- **Cost:** A second battery takes on load ten seconds or more after the first.
- **Test:** `TestBatteriesShareTheirHomesLoad` in internal/hub/steward. With `-households 6000`, none exports over 200 W for 45 seconds after its load falls. Two of the first 3,000 still did after 30
