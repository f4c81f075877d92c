// A stand-in for Zigbee2MQTT, which needs a radio. What each model exposes, and how messages become Zigbee attributes
// and back, is left to zigbee-herdsman-converters.
const mqtt = require("mqtt");
const converters = require("zigbee-herdsman-converters");

const definitions = ["sinope", "stelpro"].flatMap((vendor) => require(`zigbee-herdsman-converters/devices/${vendor}`).definitions);
const bridges = new Map();
let sequence = 0;

async function connect(broker, base) {
  const bridge = { client: await mqtt.connectAsync(broker), base, devices: new Map() };
  bridge.client.stream.setNoDelay(true);
  bridge.client.on("message", (topic, payload) => {
    const [, name, verb] = topic.slice(base.length).match(/^\/(.+)\/(get|set)$/) ?? [];
    const device = bridge.devices.get(name);
    device?.take(verb, JSON.parse(payload)).catch((error) => device.complaints.push(`${verb} ${payload}: ${error}`));
  });
  await bridge.client.subscribeAsync(`${base}/#`);
  return bridge;
}

exports.add = async (device, { model, broker, base }) => {
  if (!bridges.has(base)) bridges.set(base, connect(broker, base));
  const bridge = await bridges.get(base);
  const definition = converters.prepareDefinition(definitions.find((d) => d.model === model));
  const ieeeAddr = "0x" + (++sequence).toString(16).padStart(16, "0");
  const clusters = {
    hvacThermostat: { occupiedHeatingSetpoint: 2100, systemMode: 4 },
    genOnOff: { onOff: 1 },
    manuSpecificSinope: { drConfigWaterTempMin: 45 },
    seMetering: { multiplier: 1, divisor: 1000 },
    haElectricalMeasurement: {},
    msTemperatureMeasurement: {},
  };
  const state = {};
  const publish = (change) => bridge.client.publish(`${base}/${device.name}`, JSON.stringify(Object.assign(state, change)));

  const radio = { ieeeAddr, endpoints: [], getEndpoint: () => endpoint };
  const hear = (cluster, type, data) => {
    const message = { cluster, type, data, endpoint, device: radio, meta: { zclTransactionSequenceNumber: ++sequence } };
    const fitting = definition.fromZigbee.filter((c) => c.cluster === cluster && c.type.includes(type));
    const change = Object.assign({}, ...fitting.map((c) => c.convert(definition, message, publish, {}, { state, device: radio })));
    if (Object.keys(change).length > 0) publish(change);
  };
  const change = (cluster, values) => {
    const news = Object.entries(values).filter(([key, value]) => clusters[cluster][key] !== value);
    Object.assign(clusters[cluster], values);
    if (news.length > 0 && !device.sensed.dark) hear(cluster, "attributeReport", Object.fromEntries(news));
  };
  const obey = (cluster, values) => device.sensed.deaf || Object.assign(clusters[cluster], values);
  const endpoint = {
    __proto__: class Endpoint {}.prototype, // the converters check its class by name
    ID: 1,
    deviceIeeeAddress: ieeeAddr,
    supportsInputCluster: (cluster) => cluster in clusters,
    getDevice: () => radio,
    getClusterAttributeValue: (cluster, key) => clusters[cluster][key],
    read: async (cluster, keys) => hear(cluster, "readResponse", Object.fromEntries(keys.map((key) => [key, clusters[cluster][key]]))),
    write: async (cluster, values) => obey(cluster, values),
    command: async (cluster, name) => obey(cluster, { onOff: { on: 1, off: 0 }[name] }),
  };

  radio.endpoints.push(endpoint);

  const exposes = typeof definition.exposes === "function" ? definition.exposes({ isDummyDevice: true }, {}) : definition.exposes;
  const features = exposes.flatMap((e) => e.features ?? [e]);
  device.take = async (verb, message) => {
    for (const [key, value] of Object.entries(device.sensed.dark ? {} : message)) {
      const feature = features.find((f) => f.property === key);
      const converter = definition.toZigbee.find((c) => c.key?.includes(key));
      const meta = { message, mapped: definition, options: {}, state, device: radio };
      if (!(feature.access & { set: 2, get: 4 }[verb])) throw new Error(`${key} does not allow it`);
      if (verb === "get") {
        await converter.convertGet(endpoint, key, meta);
      } else if (value < feature.value_min || value > feature.value_max || value % feature.value_step) {
        throw new Error(`${key} takes no such value`);
      } else {
        publish((await converter.convertSet(endpoint, key, value, meta)).state); // before the device has been asked what it did
      }
    }
  };

  const isTank = features.some((f) => f.property === "state");
  device.sync = async ({ celsius, watts, drawn, turn, cached }) => {
    // The broker hands over what the hub has sent before it answers this, so time does not outrun a busy machine.
    await bridge.client.publishAsync("tick", "", { qos: 1 });
    if (cached) publish({ occupied_heating_setpoint: cached, local_temperature: 22 });
    const measured = Math.round(celsius * 10) * 10;
    change("haElectricalMeasurement", { activePower: watts });
    change("seMetering", { currentSummDelivered: Math.floor(drawn) });
    if (isTank) {
      change("msTemperatureMeasurement", { measuredValue: measured });
      if (celsius <= clusters.manuSpecificSinope.drConfigWaterTempMin) change("genOnOff", { onOff: 1 });
      if (turn !== undefined) change("genOnOff", { onOff: turn });
      return { setting: clusters.genOnOff.onOff };
    }
    change("hvacThermostat", { localTemp: measured, pIHeatingDemand: watts > 0 ? 100 : 0, power: watts, energy: Math.floor(drawn) });
    if (turn !== undefined) change("hvacThermostat", { occupiedHeatingSetpoint: 100 * turn });
    return { setting: clusters.hvacThermostat.occupiedHeatingSetpoint / 100 };
  };

  device.entry = { ieee_address: ieeeAddr, type: "Router", friendly_name: device.name, disabled: false, definition: { model, vendor: definition.vendor, exposes } };
  bridge.devices.set(device.name, device);
  const listed = [{ ieee_address: "0x00", type: "Coordinator", friendly_name: "Coordinator", definition: null }, ...[...bridge.devices.values()].map((d) => d.entry)];
  await bridge.client.publishAsync(`${base}/bridge/devices`, JSON.stringify(listed), { retain: true, qos: 1 });
  return { address: ieeeAddr };
};
