// A charger with a car plugged in, on ocpp-rpc in strict mode: every call and answer must fit the standard's schemas.
// Its clock is wrong until it is told the time, and it forgets its profile when it loses power.
const { RPCClient } = require("ocpp-rpc");

const volts = 240;
const rated = 7200;

exports.add = (device, { model, url }) => {
  const plain = model === "watts";
  const settings = {
    ChargingScheduleAllowedChargingRateUnit: plain ? "Power" : "Current,Power",
    ChargingScheduleMaxPeriods: plain ? "1" : "24",
    NumberOfConnectors: "1",
    SupportedFeatureProfiles: "Core,SmartCharging,RemoteTrigger",
  };
  let client, profile, status, booted;
  let ahead = -3600_000;
  let triggered = [];

  const now = () => device.sensed.now + ahead;
  const call = (action, request) => client.call(action, request).catch((error) => client.state === RPCClient.OPEN && device.complaints.push(`${action}: ${error}`));
  const setClock = (answer) => answer && (ahead = Date.parse(answer.currentTime) - device.sensed.now);
  const send = {
    Heartbeat: async () => setClock(await call("Heartbeat", {})),
    StatusNotification: () => call("StatusNotification", { connectorId: 1, errorCode: "NoError", status }),
    MeterValues: () => {
      const { watts, drawn } = device.sensed;
      const sampledValue = [{ value: (drawn / 1000).toFixed(3), unit: "kWh" }, { value: String(watts), measurand: "Power.Active.Import", phase: "L1" }];
      return plain || call("MeterValues", { connectorId: 1, meterValue: [{ timestamp: new Date(now()).toISOString(), sampledValue }] });
    },
  };
  const handlers = {
    GetConfiguration: ({ key }) => ({ configurationKey: key.map((key) => ({ key, readonly: true, value: settings[key] })) }),
    ChangeConfiguration: () => ({ status: plain ? "NotSupported" : "Accepted" }),
    TriggerMessage: ({ requestedMessage }) => triggered.push(requestedMessage) && { status: "Accepted" },
    SetChargingProfile: ({ csChargingProfiles: given }) => {
      const periods = given.chargingSchedule.chargingSchedulePeriod;
      const ordered = periods.every((period, i) => (i === 0 ? period.startPeriod === 0 : period.startPeriod > periods[i - 1].startPeriod));
      if (!ordered || periods.length > settings.ChargingScheduleMaxPeriods || (plain && given.chargingSchedule.chargingRateUnit !== "W")) {
        device.complaints.push(`it cannot take ${JSON.stringify(given)}`);
      }
      if (!device.sensed.deaf) profile = given;
      return { status: "Accepted" };
    },
    ClearChargingProfile: ({ id }) => (profile?.chargingProfileId === id && !(profile = undefined) ? { status: "Accepted" } : { status: "Unknown" }),
  };

  const connect = async () => {
    const password = plain ? Buffer.from(device.sensed.password, "hex") : device.sensed.password;
    client = new RPCClient({ endpoint: url, identity: device.name, password, protocols: ["ocpp1.6"], strictMode: true, reconnect: false });
    client.on("strictValidationFailure", ({ method, error }) => device.complaints.push(`${method}: ${error.message}`));
    for (const [action, handler] of Object.entries(handlers)) client.handle(action, ({ params }) => handler(params));
    if (!(await client.connect().then(() => true, () => false)) || booted) return;
    setClock(await call("BootNotification", { chargePointVendor: "test", chargePointModel: model }));
    await call("Authorize", { idTag: "card" });
    await call("StartTransaction", { connectorId: 1, idTag: "card", meterStart: 0, timestamp: new Date(now()).toISOString() });
    [booted, status] = [true, undefined];
  };

  const offer = () => {
    const schedule = profile?.chargingSchedule;
    const second = schedule && (now() - Date.parse(schedule.startSchedule)) / 1000;
    if (!schedule || second < 0 || second >= schedule.duration) return rated;
    const watts = schedule.chargingSchedulePeriod.findLast((period) => period.startPeriod <= second).limit * (schedule.chargingRateUnit === "A" ? volts : 1);
    return watts < 6 * volts ? 0 : Math.min(watts, rated);
  };

  device.sync = async ({ away, dark, password, watts }) => {
    const open = () => client?.state === RPCClient.OPEN;
    if (dark) {
      await client?.close();
      [client, profile, booted] = [];
      return { setting: rated };
    }
    if (!open() && password) await connect();
    const before = status;
    status = away ? "Available" : watts > 0 ? "Charging" : "SuspendedEVSE";
    for (const message of new Set([...triggered.splice(0), ...(status === before ? [] : ["StatusNotification"]), "MeterValues"])) {
      if (open()) await send[message]();
    }
    return { setting: offer() };
  };
  return { address: device.name };
};
