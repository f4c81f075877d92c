package server_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"northmere.example/rebound/internal/verify/short"
)

func TestEachAlertFiresForOneClusterBesideAHealthyOne(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("it needs promtool")
	}
	type metrics = map[string]string
	healthy := metrics{
		"ready": "1", "servers": "3", "servers_up": "3", `gateway_up gateway="g"`: "1", `gateway_links_down gateway="g"`: "0", "webhook_failing": "0", `worker_up worker="w"`: "1",
		"groups_without_leader": "0", "clock_agrees": "1", "disk_free_bytes": "9", "disk_warning_bytes": "5", "backup_age_seconds": "60",
		"certificate_expiry_timestamp_seconds": "99999999", "api_certificate_expiry_timestamp_seconds": "99999999", "devices": "1000", "devices_reporting": "1000",
	}
	faults := map[string][]metrics{
		"NoMajority":               {{"ready": "0"}, {"ready": "1 1 stale"}},
		"ServerDown":               {{"servers_up": "2"}},
		"GatewayDown":              {{`gateway_up gateway="g"`: "0"}},
		"WorkerDown":               {{`worker_up worker="w"`: "0"}},
		"GatewayLinkDown":          {{`gateway_links_down gateway="g"`: "1"}},
		"CloudFailing":             {{`alarms code="cloud_throttles"`: "1"}, {`alarms code="bridge_cannot_save"`: "1"}},
		"BridgeAccountFailing":     {{`bridge_account_sound account="a"`: "0"}},
		"WebhookFailing":           {{"webhook_failing": "1"}},
		"ShardWithoutOwner":        {{"groups_without_leader": "1"}},
		"ClockDisagrees":           {{"clock_agrees": "0"}},
		"DiskFilling":              {{"disk_free_bytes": "4"}},
		"BackupOld":                {{"backup_age_seconds": "140000"}},
		"CertificateExpiring":      {{"certificate_expiry_timestamp_seconds": "86400"}},
		"OwnCertificateExpiring":   {{"api_certificate_expiry_timestamp_seconds": "86400"}},
		"LoadAtRisk":               {{"at_risk_watts": "1"}},
		"DevicesSilent":            {{"devices": "10", "devices_reporting": "7"}},
		"SheddingAcknowledgements": {{`dropped_total reason="urgent_shed"`: "0+1"}},
		"EventShort":               {{"shortfall_watts": "1"}},
		"ChangeOutstanding":        {{`outstanding_homes state="reachable"`: "1"}},
		"TransformerOverloaded":    {{`alarms code="overload"`: "1"}},
		"NoticesFailing":           {{`alarms code="notices_failing"`: "1"}},
		"BackupFailing":            {{`alarms code="backup_failing"`: "1"}},
	}
	type object = map[string]any
	seriesOf := func(job string, fault metrics) []object {
		all, series := maps.Clone(healthy), []object{{"series": fmt.Sprintf(`up{job=%q,instance=%[1]q}`, job), "values": "1x20"}}
		maps.Copy(all, fault)
		for metric, values := range all {
			if !strings.Contains(values, " ") {
				values += "x20"
			}
			name, label, _ := strings.Cut(metric, " ")
			series = append(series, object{"series": fmt.Sprintf(`rebound_%s{job=%q,instance=%[2]q,%s}`, name, job, label), "values": values})
		}
		return series
	}
	rules := must(filepath.Abs("../../deploy/alerts.yml"))(t)
	var tests []object
	for _, alert := range regexp.MustCompile(`alert: Rebound(\w+)`).FindAllStringSubmatch(string(must(os.ReadFile(rules))(t)), -1) {
		if faults[alert[1]] == nil {
			t.Errorf("nothing here fires %s", alert[1])
		}
		for _, fault := range faults[alert[1]] {
			tests = append(tests, object{
				"interval": "1m", "input_series": append(seriesOf("east", fault), seriesOf("west", nil)...),
				"promql_expr_test": []object{{
					"expr": `count by (alertname, job) (ALERTS{alertstate="firing"})`, "eval_time": "15m",
					"exp_samples": []object{{"labels": fmt.Sprintf(`{alertname="Rebound%s",job="east"}`, alert[1]), "value": 1}},
				}},
			})
		}
	}
	path := filepath.Join(t.TempDir(), "tests.yml")
	if err := os.WriteFile(path, must(json.Marshal(object{"rule_files": []string{rules}, "tests": tests}))(t), 0o600); err != nil {
		t.Fatal(err)
	}
	if said, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", path).CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, said)
	}
}
