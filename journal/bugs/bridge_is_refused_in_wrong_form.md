# A Mosquitto bridge could never log in

- **Status:** fixed
- **Found by:** trying a bridge with its default `try_private` on 5446114d
- **How it showed:** It asked for protocol level 0x84, and logged "unknown reason" at every try.
- **Cause:** An unknown level was refused in the form of MQTT 5. The bridge falls back to 3.1.1 only on return code 1.
- **Fix:** Every unknown level gets that code. A client whose packet limit is below its CONNACK is now refused too.
  The same reading found two more departures from the standard: a will at QoS 2 is accepted, and so is a lasting session with no client id in 3.1.1. Both stay, and gateway.md says so. Wills and sessions are ignored anyway, so a refusal would only cut off devices that work today.
- **Test:** `TestAnUnknownLevelIsRefusedInTheFormThatEveryClientReads` in internal/edge/mqtt, and `TestAClientThatCouldNotTakeItsConnackIsRefused` in internal/edge/gateway
