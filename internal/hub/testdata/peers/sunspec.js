// A battery's inverter and the grid's meter, served by modbus-serial. Left alone, the battery charges at full power.
const { ServerTCP } = require("modbus-serial");

const rated = 5000;
const text = (value, size) => Array.from({ length: size }, (_, i) => (value.charCodeAt(2 * i) << 8) | value.charCodeAt(2 * i + 1));
const float = (value) => {
  const bytes = Buffer.alloc(4);
  bytes.writeFloatBE(value);
  return [bytes.readUInt16BE(0), bytes.readUInt16BE(2)];
};

// A unit's registers, from 40000: the mark, then each model behind its id and length.
function unit(sizes) {
  const registers = text("SunS", 2);
  const starts = {};
  for (const [id, size] of sizes) {
    starts[id] = registers.push(id, size);
    registers.push(...Array(size).fill(0));
  }
  registers.push(0xffff, 0);
  return {
    registers,
    starts,
    get: (id, offset) => (registers[starts[id] + offset] << 16) >> 16,
    set: (id, offset, ...values) => registers.splice(starts[id] + offset, values.length, ...values.map((value) => Math.round(value) & 0xffff)),
  };
}

exports.add = (device, { model, address }) => {
  const hybrid = model === "hybrid";
  const inverter = unit(hybrid ? [[1, 65], [113, 60], [160, 88], [124, 24]] : [[1, 66], [103, 50], [124, 24], [203, 105]]);
  const meter = hybrid ? unit([[1, 65], [213, 124]]) : inverter;
  inverter.set(1, 0, ...text("Test", 16), ...text(model, 16));
  inverter.set(1, 48, ...text(device.name, 16));
  if (hybrid) ["MPPT 1", "MPPT 2", "StCha 3", "StDisCha 4"].forEach((label, i) => inverter.set(160, 9 + 20 * i, ...text(label, 8)));
  const revert = () => [inverter.set(124, 3, 0), inverter.set(124, 10, 10000, 10000)];
  inverter.set(124, 0, rated / 10);
  inverter.set(124, 5, 500);
  inverter.set(124, 12, hybrid ? 0xffff : 300); // a window for changes, left by another program
  inverter.set(124, 16, 1, 0, 0, -2, -2, 0, 0, -2);
  revert();

  let writtenAt;
  const refuse = (modbusErrorCode) => {
    throw { modbusErrorCode };
  };
  const unitOf = (id) => (device.sensed.dark ? refuse(4) : ({ 1: inverter, 200: meter }[id] ?? refuse(11)));
  const vector = {
    getHoldingRegister: (register, id) => unitOf(id).registers[register - 40000] ?? refuse(2),
    setRegister: (register, value, id) => {
      const offset = register - 40000 - unitOf(id).starts[124];
      if (![3, 10, 11, 12, 13].includes(offset)) device.complaints.push(`register ${register} is not a control`);
      if (!device.sensed.deaf) inverter.set(124, offset, value);
      writtenAt = device.sensed.now;
    },
  };
  const [host, port] = address.split(":");
  const server = new ServerTCP(vector, { host, port: Number(port), unitID: 255 });

  device.sync = ({ now, dark, watts, drawn }) => {
    const homeLoad = 2000;
    const solar = hybrid ? 700 : 0;
    if (hybrid) {
      [solar, 0, Math.max(watts, 0), Math.max(-watts, 0)].forEach((power, i) => inverter.set(160, 19 + 20 * i, power));
      inverter.set(113, 20, ...float(solar - watts));
      meter.set(213, 26, ...float(homeLoad + watts));
    } else {
      inverter.set(103, 12, -watts / 10, 1);
      meter.set(203, 16, homeLoad + watts);
    }
    inverter.set(124, 6, 3000 + drawn / 5);
    const [mode, out, into, timer] = [3, 10, 11, 13].map((offset) => inverter.get(124, offset));
    if (mode && !timer) device.complaints.push("it is limited with no revert timer");
    if (mode && inverter.get(124, 12) > 0) device.complaints.push("its limit may start minutes late");
    if (mode === 3 && into < -out) device.complaints.push(`the rates ${out} and ${into} leave no range`);
    if (dark || now - writtenAt >= 1000 * timer) revert();
    return { setting: inverter.get(124, 3) & 1 ? (into * rated) / 10000 : rated };
  };
  return new Promise((resolve) => server.on("initialized", () => resolve({ address: `${address}/1/200` })));
};
