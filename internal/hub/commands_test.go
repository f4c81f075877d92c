package hub_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/hub"
	"northmere.example/rebound/internal/verify/conform"
)

func TestAWrongSettingIsNamed(t *testing.T) {
	t.Parallel()
	p, dir := startPeers(t), shortDir(t)
	bench := must(conform.Listen(t.Context(), dir, "127.0.0.1:0", []string{"127.0.0.1"}))
	t.Cleanup(bench.Close)
	var config hub.Config
	thermostat, tank := p.install(t, models[0], &config), p.install(t, models[3], &config)
	p.install(t, model{driver: "zigbee2mqtt", name: "RM3250ZB"}, &config)
	p.install(t, models[6], &config)
	p.install(t, models[len(models)-1], &config)
	empty := filepath.Join(dir, "empty")
	if err := os.WriteFile(empty, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	words := strings.NewReplacer("CA", filepath.Join(dir, identity.AuthorityFile), "EMPTY", empty, "BENCH", bench.Addr(), "BROKER", p.broker, "NOBODY", freeAddress(t),
		"INVERTER", config.SunSpec, "ASSISTANT", config.HomeAssistant.URL, "ZIGBEE", config.Zigbee.URL, "ROOM", thermostat.Name, "TANK", tank.pairing.Address, "PASSWORD", bench.Password)
	for _, step := range []struct {
		line, input, says string
		status            int
	}{
		{"list", "", "run init", 1},
		{"status", "", "give --dir", 1},
		{"init --gateways BENCH", "", "--ca must", 1},
		{"init --gateways BENCH --ca EMPTY", "", "--ca must", 1},
		{"init --gateways nowhere --ca CA", "", "--gateways", 1},
		{"init --gateways BENCH --ca CA", "", "No device was found", 0},
		{"init --zigbee2mqtt localhost", "", "--zigbee2mqtt must be like", 1},
		{"init --zigbee2mqtt mqtt://NOBODY", "", "check --zigbee2mqtt", 1},
		{"init --zigbee2mqtt BROKER/elsewhere", "", "base topic", 1},
		{"init --zigbee2mqtt ZIGBEE", "", "cannot be paired: only a switch that turns itself on", 0},
		{"pair attic --id conform --kw 3 --password-file -", "PASSWORD", `no device is called "attic"`, 1},
		{"pair ROOM --kind baseboard --id conform --kw 3000 --password-file -", "PASSWORD", "--kw, from 0.05 to 100", 1},
		{"pair ROOM --kind baseboard --id conform --kw 3 --hot-c 60 --password-file -", "PASSWORD", "--hot-c does not apply", 1},
		{"pair ROOM --id conform --kw 3 --password-file -", "PASSWORD", "needs --kind", 1},
		{"pair TANK --id conform --kw 3 --password-file -", "PASSWORD", "needs --capacity-kwh", 1},
		{"pair ROOM --kind baseboard --id conform --kw 3 --password-file -", "device_id,password\nother,1\n", "no password for conform", 1},
		{"pair ROOM --kind baseboard --id conform --kw 3 --password-file -", "wrong", "check --id and --password-file", 1},
		{"pair ROOM --kind baseboard --id conform --kw 3 --password-file -", "\ufeffdevice_id;password\r\n\"conform\";PASSWORD\r\n", "is paired as conform", 0},
		{"pair ROOM --kind baseboard --id second --kw 3 --password-file -", "PASSWORD", "paired already, as conform", 1},
		{"init --zigbee2mqtt=", "", "--zigbee2mqtt is needed", 1},
		{"status", "", "start it with run", 1},
		{"unpair second", "", "no device is paired", 1},
		{"unpair conform", "", "is unpaired", 0},
		{"init --sunspec INVERTER/first", "", "--sunspec must be like", 1},
		{"init --sunspec NOBODY", "", "check --sunspec", 1},
		{"init --sunspec INVERTER/7", "", "unit 7 has no SunSpec map", 1},
		{"init --sunspec INVERTER/1/9", "", "no grid meter at unit 1 or 9", 0},
		{"init --home-assistant ASSISTANT", "", "needs --home-assistant-token-file", 1},
		{"init --home-assistant ASSISTANT --home-assistant-token-file -", "wrong", "refused the token", 1},
		{"init --home-assistant ASSISTANT/lovelace --home-assistant-token-file -", "token", "with no path", 1},
		{"init --home-assistant ASSISTANT --home-assistant-token-file -", "token\n", "with --temperature-sensor", 0},
		{"pair switch.device --id conform --kw 3 --capacity-kwh 9 --temperature-sensor sensor.water --password-file -", "PASSWORD", "needs --restarts-at-c", 1},
		{"pair switch.device --id conform --kw 3 --capacity-kwh 9 --temperature-sensor sensor.power --restarts-at-c 45 --password-file -", "PASSWORD", "--temperature-sensor gives no reading", 1},
		{"pair box --charger --id conform --kw 7 --password-file -", "PASSWORD", "run init with --ocpp", 1},
		{"init --ocpp :9000", "", "--ocpp must be", 1},
		{"init --ocpp NOBODY --ocpp-key CA", "", "--ocpp-certificate and --ocpp-key", 1},
		{"init --ocpp NOBODY", "", "with --charger", 0},
		{"pair box --charger --id conform --kw 22 --password-file -", "PASSWORD", "--volts and --phases come to 92 A", 1},
		{"pair box --charger --id conform --kw 7 --password-file -", "PASSWORD", "identity  box", 0},
		{"ready-by conform 7pm", "", "not a time like", 1},
		{"ready-by conform 06:30", "", "is due at 06:30", 0},
		{"unpair conform", "", "is unpaired", 0},
		{"pair ROOM --kind heat_pump --id conform --kw 3 --password-file -", "PASSWORD", "is paired", 0},
	} {
		args := strings.Fields(step.line)
		for i := range args {
			args[i] = words.Replace(args[i])
		}
		out, status := rebound(t, words.Replace(step.input), append([]string{"hub", "--dir", filepath.Join(dir, "hub")}, args...)...)
		if status != step.status || !strings.Contains(out, step.says) {
			t.Errorf("%s gave %d and:\n%s", step.line, status, out)
		}
	}
	if paired := must(hub.Dir(filepath.Join(dir, "hub")).Load()).Devices[0]; paired.MinRun.Seconds() != 300 {
		t.Errorf("a heat pump has a minimum run of %v, and not its enrolment's default", paired.MinRun.Duration())
	}
}
