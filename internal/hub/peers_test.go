package hub_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/protocol"
)

// peers is a Mosquitto broker, and a process that plays devices.
type peers struct {
	broker string

	mu      sync.Mutex
	told    io.Writer
	answers *bufio.Scanner
}

// sensed is what a played device is told.
type sensed struct {
	Name string         `json:"name"`
	Add  map[string]any `json:"add,omitempty"`

	Now      protocol.Instant `json:"now"`
	Password string           `json:"password,omitempty"`
	Celsius  float64          `json:"celsius"`
	Watts    float64          `json:"watts"`
	Drawn    float64          `json:"drawn"`
	// Turn is a setting that its resident gives it.
	Turn *float64 `json:"turn,omitempty"`
	// Cached is a stale setpoint that Zigbee2MQTT announces, as after its restart.
	Cached float64 `json:"cached,omitempty"`
	// One that is Dark has no power, and one that is Deaf accepts orders and does nothing.
	Dark bool `json:"dark,omitempty"`
	Deaf bool `json:"deaf,omitempty"`
	// Away says that a charger has no car.
	Away bool `json:"away"`
}

// played is what a played device answers.
type played struct {
	Address    string
	Setting    float64
	Complaints []string
}

// freeAddress picks a loopback host of its own, since on 127.0.0.1 any connection may take the port meanwhile.
func freeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.49.%d.%d:0", rand.N(256), 1+rand.N(254)))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

func start(t *testing.T, command *exec.Cmd) {
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
}

func startPeers(t *testing.T) *peers {
	mosquitto, noBroker := exec.LookPath("mosquitto")
	if noBroker != nil {
		mosquitto, noBroker = exec.LookPath("/usr/sbin/mosquitto")
	}
	if _, noModules := os.Stat("testdata/peers/node_modules"); (noBroker != nil || noModules != nil) && os.Getenv("REBOUND_TEST_PEERS") == "" {
		t.Skip("needs mosquitto, and 'npm ci --ignore-scripts --prefix internal/hub/testdata/peers'")
	}
	address, settings := freeAddress(t), filepath.Join(t.TempDir(), "mosquitto.conf")
	host, port, _ := net.SplitHostPort(address)
	if err := os.WriteFile(settings, fmt.Appendf(nil, "listener %s %s\nallow_anonymous true\nset_tcp_nodelay true\n", port, host), 0o600); err != nil {
		t.Fatal(err)
	}
	start(t, exec.Command(mosquitto, "-c", settings))
	apitest.Eventually(t, "the broker listens", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	node := exec.Command("node", "testdata/peers/main.js")
	node.Stderr = os.Stderr
	told, _ := node.StdinPipe()
	answers, _ := node.StdoutPipe()
	start(t, node)
	return &peers{broker: "mqtt://" + address, told: told, answers: bufio.NewScanner(answers)}
}

func (p *peers) ask(t *testing.T, request sensed) (answer played) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = json.NewEncoder(p.told).Encode(request)
	for p.answers.Scan() {
		if text, ok := strings.CutPrefix(p.answers.Text(), "="); ok && json.Unmarshal([]byte(text), &answer) == nil {
			for _, complaint := range answer.Complaints {
				t.Errorf("%s: %s", request.Name, complaint)
			}
			return answer
		}
	}
	t.Error("the peers have ended")
	return answer
}
