// A stand-in for Home Assistant's REST API, written from its documents and source, with one entity and its sensors.
const http = require("node:http");

exports.add = (device, { model, address }) => {
  const domain = model.split(" ")[0];
  const fahrenheit = model.includes("°F");
  const ranged = model.includes("range");
  const shown = (celsius) => (fahrenheit ? Math.round(celsius * 1.8 + 32) : Math.round(celsius * 10) / 10);
  const whole = model.includes("whole °C");
  const taken = (value) => (whole ? Math.round : Number)(fahrenheit ? (value - 32) / 1.8 : value);
  const id = `${domain}.device`;
  let setting = { climate: taken(fahrenheit ? 70 : 21), water_heater: 60, switch: 1 }[domain];

  const states = () => {
    const { celsius, watts, dark } = device.sensed;
    const own = {
      climate: {
        state: ranged ? "heat_cool" : "heat",
        attributes: {
          hvac_modes: ["off", "heat", "cool", "heat_cool"],
          supported_features: 3,
          min_temp: shown(7),
          max_temp: shown(35),
          current_temperature: shown(celsius),
          temperature: ranged ? null : shown(setting),
          target_temp_low: ranged ? shown(setting) : null,
          target_temp_high: ranged ? shown(26) : null,
          hvac_action: watts > 0 ? "heating" : "idle",
        },
      },
      water_heater: { state: "unknown", attributes: { supported_features: 1, min_temp: 43.3, max_temp: 60, current_temperature: shown(celsius), temperature: shown(setting) } },
      switch: { state: setting ? "on" : "off", attributes: {} },
    }[domain];
    return [
      { entity_id: id, state: dark ? "unavailable" : own.state, attributes: { ...own.attributes, friendly_name: device.name } },
      { entity_id: "sensor.water", state: String(celsius * 1.8 + 32), attributes: { unit_of_measurement: "°F" } },
      { entity_id: "sensor.power", state: String(watts / 1000), attributes: { unit_of_measurement: "kW" } },
    ];
  };
  const serve = (service, { entity_id, ...data }) => {
    const fields = { set_temperature: ranged ? "target_temp_high,target_temp_low" : "temperature", turn_on: "", turn_off: "" }[service];
    if (entity_id !== id || Object.keys(data).sort().join() !== fields || (ranged && data.target_temp_high !== shown(26))) {
      device.complaints.push(`${service} cannot take ${JSON.stringify(data)}`);
    }
    const value = data.temperature ?? data.target_temp_low;
    if (!device.sensed.deaf) setting = domain === "switch" ? Number(service === "turn_on") : taken(value);
    return [];
  };
  const server = http.createServer(async (request, response) => {
    const [, api, what, name, service] = request.url.split("/");
    let answer;
    if (request.headers.authorization !== "Bearer token") return response.writeHead(401).end();
    if (what === "config") answer = { unit_system: { temperature: fahrenheit ? "°F" : "°C" } };
    if (what === "states") answer = name ? states().find((state) => state.entity_id === name) : states();
    if (what === "services" && name === domain && request.method === "POST") answer = serve(service, JSON.parse(Buffer.concat(await request.toArray())));
    response.writeHead(answer && api === "api" ? 200 : 404).end(JSON.stringify(answer));
  });

  device.sync = ({ turn, celsius }) => {
    setting = domain === "switch" && celsius <= 45 ? 1 : (turn ?? setting);
    return { setting };
  };
  const [host, port] = address.split(":");
  return new Promise((resolve) => server.listen(port, host, () => resolve({ address: id })));
};
