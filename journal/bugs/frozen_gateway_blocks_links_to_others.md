# A frozen gateway blocks links to the others

- **Status:** fixed
- **Found by:** a script that freezes real servers
- **How it showed:** Of 6,000 links in one process, too few were up in a minute, though two gateways of three were sound.
- **Cause:** Handshakes with the frozen one filled all 128 places for dialling.
- **Fix:** Each gateway has its own share, and a link leaves a queue after three seconds.
- **Test:** `TestAFrozenGatewayHoldsUpOnlyTheLinksThatAreDiallingIt` in device/link
