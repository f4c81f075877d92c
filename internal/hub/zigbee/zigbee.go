// Package zigbee drives devices through Zigbee2MQTT, by way of its MQTT broker.
package zigbee

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	mqtt "github.com/eclipse/paho.mqtt.golang"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/hub/driver"
)

const retryAfter = 2 * time.Second

// Settings say where Zigbee2MQTT is.
type Settings struct {
	// URL is mqtt://USER@HOST:PORT/BASE_TOPIC, or mqtts. Only the host is required.
	URL      string `json:"url"`
	Password string `json:"password,omitempty"`
}

// Bridge is a driver.Driver.
type Bridge struct {
	// Fresh is how long a device's last message stands for its state. Devices report changes, so asking more often only loads the radio.
	Fresh time.Duration

	client       mqtt.Client
	broker, base string
	stop         context.CancelFunc
	stopped      chan struct{}

	mu sync.Mutex
	// changed is closed and replaced whenever anything below changes.
	changed chan struct{}
	trouble error // with the broker
	offline bool
	devices []listed // nil until the bridge has listed them
	states  map[string]*state
}

// state is all that a device has said, by its address.
type state struct {
	values map[string]any
	at     time.Time
}

// Connect checks the settings, and connects in the background.
func Connect(settings Settings) (*Bridge, error) {
	u, err := url.Parse(settings.URL)
	ports := map[string]string{"mqtt": "1883", "mqtts": "8883"}
	if err != nil || ports[u.Scheme] == "" || u.Hostname() == "" || strings.ContainsAny(u.Path, "+#") {
		return nil, errors.New("--zigbee2mqtt must be like mqtt://localhost:1883/zigbee2mqtt, ending in Zigbee2MQTT's base topic")
	}
	if _, given := u.User.Password(); given {
		return nil, errors.New("--zigbee2mqtt must not hold a password; use --zigbee2mqtt-password-file")
	}
	ctx, stop := context.WithCancel(context.Background())
	b := &Bridge{
		Fresh: 20 * time.Second, broker: net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), ports[u.Scheme])), base: cmp.Or(strings.Trim(u.Path, "/"), "zigbee2mqtt"),
		stop: stop, stopped: make(chan struct{}), changed: make(chan struct{}), states: map[string]*state{},
	}
	lost := make(chan error, 1)
	b.client = mqtt.NewClient(mqtt.NewClientOptions().AddBroker(u.Scheme + "://" + b.broker).SetClientID("rebound-" + rand.Text()[:12]).
		SetUsername(u.User.Username()).SetPassword(settings.Password).SetProtocolVersion(4).
		SetConnectTimeout(driver.Patience / 2).SetWriteTimeout(driver.Patience).
		SetAutoReconnect(false). // it would queue orders, and send them when they are stale
		SetConnectionLostHandler(func(_ mqtt.Client, err error) { lost <- err }))
	go b.stayConnected(ctx, lost)
	return b, nil
}

func (b *Bridge) stayConnected(ctx context.Context, lost chan error) {
	defer close(b.stopped)
	for {
		attempt := b.client.Connect()
		attempt.Wait()
		err := attempt.Error()
		if err == nil {
			b.update(func() { b.trouble = nil })
			b.client.Subscribe(b.base+"/#", 0, b.receive)
			select {
			case err = <-lost:
			case <-ctx.Done():
				b.client.Disconnect(100)
				return
			}
		}
		b.update(func() {
			b.trouble = fmt.Errorf("the MQTT broker at %s: %w; check --zigbee2mqtt and its password", b.broker, err)
			clear(b.states)
		})
		if !clock.Sleep(ctx, retryAfter) {
			return
		}
	}
}

// Close implements driver.Driver.
func (b *Bridge) Close() {
	b.stop()
	<-b.stopped
}

func (b *Bridge) update(change func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change()
	close(b.changed)
	b.changed = make(chan struct{})
}

func (b *Bridge) receive(_ mqtt.Client, message mqtt.Message) {
	switch topic, payload := strings.TrimPrefix(message.Topic(), b.base+"/"), message.Payload(); {
	case topic == "bridge/devices":
		devices := []listed{}
		if json.Unmarshal(payload, &devices) == nil {
			b.update(func() { b.devices = devices })
		}
	case topic == "bridge/state":
		// Older releases send the bare word.
		b.update(func() { b.offline = strings.Contains(string(payload), "offline") })
	case !message.Retained(): // a retained state may be days old
		b.update(func() { b.takeState(topic, payload) })
	}
}

// takeState merges a message, since with cache_state off each has only what has changed.
func (b *Bridge) takeState(name string, payload []byte) {
	i := slices.IndexFunc(b.devices, func(d listed) bool { return d.Name == name })
	var values map[string]any
	if i < 0 || json.Unmarshal(payload, &values) != nil || len(values) == 0 {
		return
	}
	s := cmp.Or(b.states[b.devices[i].Address], &state{values: map[string]any{}})
	maps.Copy(s.values, values)
	s.at, b.states[b.devices[i].Address] = time.Now(), s
}

// await calls done under the lock, after each change, until that holds. Late is the error if it never does.
func (b *Bridge) await(ctx context.Context, late error, done func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, driver.Patience)
	defer cancel()
	for {
		b.mu.Lock()
		trouble, changed := b.trouble, b.changed
		if trouble == nil && b.offline {
			trouble = fmt.Errorf("the broker at %s says that Zigbee2MQTT is offline", b.broker)
		}
		finished := trouble != nil || done()
		b.mu.Unlock()
		if finished {
			return trouble
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return late
		}
	}
}

func (b *Bridge) listing(ctx context.Context) (devices []listed, err error) {
	late := fmt.Errorf("the broker at %s has nothing at %s/bridge/devices; check that --zigbee2mqtt ends in Zigbee2MQTT's base topic", b.broker, b.base)
	err = b.await(ctx, late, func() bool {
		devices = b.devices
		return devices != nil
	})
	return devices, err
}

// List implements driver.Driver.
func (b *Bridge) List(ctx context.Context) ([]driver.Found, error) {
	devices, err := b.listing(ctx)
	var found []driver.Found
	for _, d := range devices {
		if f := d.found(); f.Kind != "" {
			found = append(found, f)
		}
	}
	return found, err
}

// publish sends at most once, and keeps nothing for later.
func (b *Bridge) publish(ctx context.Context, topic string, values map[string]any) error {
	payload, err := json.Marshal(values)
	if err != nil {
		return err
	}
	sent := b.client.Publish(b.base+"/"+topic, 0, false, payload)
	select {
	case <-sent.Done():
		return sent.Error()
	case <-ctx.Done():
		return ctx.Err()
	}
}
