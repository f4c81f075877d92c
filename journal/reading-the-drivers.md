# Reading the hub's drivers against their sources

The [hub's](a-hub-in-the-home.md) drivers were tested against peers whose behaviour their own author wrote, so a misreading would be in both.
A second reader, who wrote none of them, compared each with other people's sources. The question was what would make a real device do the wrong thing,
or make the hub report less than is drawn. It was one short reading, with no hardware.

The lesson: no name, unit, offset or sign that could be checked was wrong. The faults were in what real devices do beyond their schemas. The most useful sources were the work-arounds
in a program that drives many of them, evcc.

## Zigbee2MQTT

**Opened:** zigbee-herdsman-converters at 72e1cdc07 (`sinope.ts` and `stelpro.ts` for the TH1123ZB, RM3500ZB, HT402 and ST218; the common converters for the setpoint and for demand),
its pull requests 1185 and 1655; Zigbee2MQTT at 1a55ed733 (`publish.ts`, `publishEntityState`); excerpts of the review of Stelpro's handler for SmartThings, pull request 3565.

**Right:** the `set` and `get` topics; property names, access bits and units; rounding to half degrees; the optimistic echo and the cached state; Sinopé's occupancy and demand; the Calypso's low-temperature setting.

| Wrong | Mend |
|---|---|
| Stelpro sends 0x7FFD for a room too cold to measure. The hub read 327.65 °C, and would have gone on holding a freezing room | Such marks are no temperature, so the resident's setting comes back |
| The common converter takes demand for a share of 255, and Stelpro's definitions do not opt out. An ST218 at full power would show 39, and be counted at 39%. The STZB402 was counted by its running state: nothing under a tenth, and all above | Stelpro's demand is a share of 39 |

**Not checked:** that Stelpro's raw demand ends at 100. That is Zigbee's range, and Sinopé's units showed the same 39. If it ends at 255, the hub counts too much.
Other makers may share the fault. Also unchecked: how often the HT402 reports its power, which cannot be asked for; which setpoint governs in Stelpro's Eco mode; and `bridge/state` and availability, for which the hub's own questions stand in.

## OCPP 1.6J

**Opened:** MicroOcpp's `SmartChargingService.cpp`; evcc's `charger/ocpp` (`connector.go`, `connector_core.go`, `cp_setup.go`); section 3.13.2 of the standard as quoted in libocpp's pull request 1051; evcc's issue 15493.
A later reading compared framing and sign-in with sections 3 to 7 of the OCPP-J 1.6 specification. **The main standard was not opened.** The strict peer checks its schemas.

**Right:** the profile's purpose, the choice of amperes or watts, the default measurand, kilowatts, and sums over phases.

| Wrong | Mend |
|---|---|
| The profile was for connector 0 at level 0, the lowest rank there is. Any default left by an earlier central system beat it, though the charger said Accepted. evcc puts its own at the top level | Connector 1, at the declared top level. Level 0 if that is refused, as by ABB's Terra AC |
| Power was zero unless the status was Charging. ABL's eMH2 charges through Faulted | A recent sample outranks the status |
| A sample stood for ever. A charger that keeps a long interval showed its first 0 W until its next | A sample lasts 70 s, and then the offer counts |
| The first sample of a measurand won, even a repeated `Transaction.Begin`, or one from another meter | Live samples at the outlet come first |
| A register that shows 0 between transactions, as Huawei's does, had its lifetime total counted again | Zero is no reading |
| One current for three phases counted once, and the two legs of a split phase twice | The largest current, times the supply. An unphased current that is really a sum counts too much |
| A charger that offered only another version got an HTTP error. Section 3.2 has the handshake finish with no subprotocol, and the connection then close | It does. An unknown identity still gets 401 where 404 is advised, so that identities cannot be guessed |
| A key that was given in capital hexadecimal digits was refused from a charger that sends its bytes, as section 6.2.2 has it do | The key is decoded before it is compared |
| Preparing took up to nine calls, and began again after ten seconds. A charger that takes over a second to answer never came into reach | Answers are kept from one reading to the next |

**Not checked, or left:** chargers that apply a default only to the next transaction, or take only relative profiles. The hub would report those as disobeying. Samples' timestamps are not read, so a queue sent after an outage passes for the present while it drains.
A charger that takes no `TriggerMessage` shows no car after the hub restarts, until it next speaks. The run by hand through MicroOcpp was before these changes.

## SunSpec

**Opened:** SunSpec's JSON models 1, 101, 111, 124, 160, 201, 211 and 802; evcc's templates for Fronius's GEN24 and for model 124, and its issue 33037; Fronius's manual as two other projects quote it.

**Right:** every offset and scale factor, by summing the models' sizes; the bits of `StorCtl_Mod`; the signs of both rates, which match evcc's forced charge and discharge; the marks for not implemented; the battery's two inputs in model 160.

| Wrong | Mend |
|---|---|
| `InOutWRte_WinTms` was left as found. A window set by another program delays each change | It is set to 0 before a limit |
| The manual promised that a dead hub's limit ends in a minute. Fronius restarts the timer at every Modbus message, so another program's polling may keep the limit | The hub cannot mend that. The manual now says it |

**Not checked, or left:** the sign of model 802's `W`, which the model does not give. `OutWRte` is a share of the most discharge, which model 124 lacks, and the hub uses `WChaMax`.
The hub leaves the timer at 60 s, which would end another program's holds. A hybrid inverter with neither model 160 nor 802 has its panels counted as its battery.

## Home Assistant

The driver uses the REST API, and not the WebSocket one.

**Opened:** `water_heater/__init__.py`, and from `climate/__init__.py` the attributes and the `set_temperature` service, in several versions. Later also a version of the REST views from about 2021, `display_temp`, and the generic thermostat as far as `set_temperature`. And `switch/__init__.py`, for its services, its states and its 30 s between polls.

**Right:** the feature bits; conversion to and from the installation's unit; sending both ends of a range; a water heater whose state is unknown.

| Wrong | Mend |
|---|---|
| A switch or thermostat whose state is `unknown` counted as drawing nothing | It is out of reach |
| A heat pump in `auto` or `heat_cool` with one setpoint and no `hvac_action` counted as drawing nothing | It counts at its rating. That is too much, and a power sensor replaces it |
| An entity with `assumed_state` echoes any order | It is listed as unfit |
| The step is in the entity's own unit | [The hub learns what it takes](bugs/celsius_thermostat_in_fahrenheit_home.md) |

**Not checked:** integrations that poll a cloud, and show an order minutes late.
