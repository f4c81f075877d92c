// Plays the devices of the hub's tests, on other people's protocol code. The tests own the physics and the time.
//
// Each line of input is a request about one device. The first has `add`, and makes it. The others say what it senses
// and what befalls it, and the answer says how it is set. `complaints` lists whatever the hub sent that was wrong.
const readline = require("node:readline");

const devices = new Map();

async function answer(request) {
  if (request.add) {
    const device = { name: request.name, complaints: [], sensed: request };
    devices.set(request.name, device);
    return require(`./${request.add.driver}.js`).add(device, request.add);
  }
  const device = devices.get(request.name);
  device.sensed = request;
  return { ...(await device.sync(request)), complaints: device.complaints.splice(0) };
}

const lines = readline.createInterface({ input: process.stdin });
lines.on("line", async (line) => console.log("=" + JSON.stringify(await answer(JSON.parse(line)))));
lines.on("close", () => process.exit());
