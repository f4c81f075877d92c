package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/device/link"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// keeper is a thermostat or a battery that keeps every plan that it has stored.
type keeper struct {
	thermostat
	grid.Device
	plans []*protocol.Plan
}

// plan returns the newest, which is empty if there is none.
func (k *keeper) plan() *protocol.Plan {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.plans) == 0 {
		return new(protocol.Plan)
	}
	return k.plans[len(k.plans)-1]
}

// cuts reports whether its plan withholds heat, or has it discharge, in a minute.
func (k *keeper) cuts(m protocol.Minute) bool {
	if k.Kind == grid.Battery {
		return k.plan().Discharge.At(m) > 0
	}
	return k.plan().Caps.At(m) == 0
}

func (k *keeper) free() bool { return k.plan().End() == 0 }

// roomyHomeLoad is what the batteries of a home with rooms measure, nearly all of it its baseboards.
const roomyHomeLoad protocol.Watts = 4000

func (u *utility) connectKeeper(dialer *link.Dialer, device grid.Device) *keeper {
	k := &keeper{Device: device}
	if k.report = (protocol.Report{Power: device.Rated / 2, Indoor: 2100, Setpoint: 2100}); device.Kind == grid.Battery {
		k.report = protocol.Report{Stored: device.Capacity, Reserve: device.Reserve, HomeLoad: roomyHomeLoad}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	u.check(u.admin.Credentials(u.ctx, schema.CredentialsRequest{Devices: []string{device.ID}}, func(c schema.Credential) error {
		k.link = dialer.Open(c.Device, c.Password, link.Handler{
			Up: func() { k.send(func() {}) },
			Receive: func(payload []byte) {
				if down, err := protocol.DecodeDownlink(payload); err == nil && down.Plan != nil {
					k.send(func() {
						if down.Plan.Version > k.report.Held {
							k.report.Held, k.plans = down.Plan.Version, append(k.plans, down.Plan)
						}
					})
				}
			},
			Down: func(error) {},
		})
		return nil
	}))
	return k
}

// withRooms gives a home of a town four baseboards and two batteries, in place of its heat pump.
func withRooms(fleet *grid.Fleet, home string) {
	fleet.Devices = slices.DeleteFunc(fleet.Devices, func(d grid.Device) bool { return d.Home == home })
	for i, rated := range []protocol.Watts{1500, 1000, 2000, 1500} {
		fleet.Devices = append(fleet.Devices, grid.Device{ID: fmt.Sprint(home, "-room", i), Home: home, Kind: grid.Resistance, Rated: rated})
	}
	for i := range 2 {
		fleet.Devices = append(fleet.Devices, grid.Device{
			ID: fmt.Sprint(home, "-battery", i), Home: home, Kind: grid.Battery, Rated: 5000, Capacity: 13_000, Reserve: 2000, RoundTripPct: 90,
		})
	}
}

func TestAHomeWithRoomsAndTwoBatteries(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const stays, moves = "f0-t0-h0", "f0-t0-h1"
	u, fleet := simulated(t, 3), town(2, 1)
	withRooms(&fleet, stays)
	withRooms(&fleet, moves)
	must(u.admin.ImportFleet(u.ctx, fleetcsv.WriteFleet(fleet), schema.ImportOptions{}))(t)
	u.makeCold()

	dialer := must(link.NewDialer(link.Config{TLS: must(identity.TrustTLS([]byte(u.Profile.CAPEM), ""))(t), Gateways: []string{u.Servers()[0].MQTT}}))(t)
	t.Cleanup(dialer.Close)
	homes := map[string][]*keeper{}
	for _, device := range fleet.Devices {
		homes[device.Home] = append(homes[device.Home], u.connectKeeper(dialer, device))
	}
	u.eventually("every device reports", func() bool {
		for _, home := range homes {
			for _, k := range home {
				k.repeat()
			}
		}
		return must(u.admin.Status(u.ctx))(t).Reporting == len(fleet.Devices)
	})
	all := func(home string, test func(*keeper) bool) bool {
		return !slices.ContainsFunc(homes[home], func(k *keeper) bool { return !test(k) })
	}

	call := smallCall("first", "f0")
	call.AskKWPerHome = 5
	event := u.call(u.admin, call)
	u.awaitArmed(event.ID)
	start, end := protocol.InstantOf(call.Start).Minute(), protocol.InstantOf(event.End).Minute()
	inTheCut := func(k *keeper) bool {
		for m := start; m < end; m++ {
			if k.cuts(m) {
				return true
			}
		}
		return false
	}
	for _, home := range []string{stays, moves} {
		for _, k := range homes[home] {
			if !inTheCut(k) {
				t.Fatalf("%s has no part in the cut: %+v", k.ID, k.plan())
			}
		}
	}

	// A thermostat that is replaced in mid-event is brought out of its plan, and the other rooms keep theirs.
	replaced := homes[stays][1]
	file := "device_id,home_id,replaces\nnew-room," + stays + "," + replaced.ID
	must(u.admin.ImportFleet(u.ctx, map[string][]byte{schema.TableDevices: []byte(file)}, schema.ImportOptions{}))(t)
	u.eventually("the replaced thermostat is out of the cut", func() bool { return !inTheCut(replaced) })
	if homes[stays] = slices.Delete(homes[stays], 1, 2); !all(stays, inTheCut) {
		t.Error("another device left the cut with it")
	}

	u.check(u.admin.ReleaseHome(u.ctx, stays, schema.Release{Reason: "too cold"}))
	u.eventually("every device of the released home is free", func() bool { return all(stays, (*keeper).free) })
	if !all(moves, inTheCut) {
		t.Error("its neighbour was freed too")
	}

	u.check(u.admin.MoveHome(u.ctx, moves, schema.Move{Transformer: "f1-t0"}))
	shards := must(u.admin.Cluster(u.ctx))(t).Shards
	if slices.ContainsFunc(shards, func(s schema.Shard) bool { return len(s.Feeders) > 1 }) {
		t.Fatalf("the move stays within one of the shards %+v", shards)
	}
	shown, charged := must(u.admin.Home(u.ctx, moves))(t).Devices, must(u.admin.Ledger(u.ctx, "f1-t0", schema.Span{}))(t).Devices
	for _, k := range homes[moves] {
		k.mu.Lock()
		first := k.plans[0].Version
		k.mu.Unlock()
		knows := func(d schema.DeviceState) bool { return d.ID == k.ID && d.Held >= first && len(d.Plans) > 0 }
		if !slices.ContainsFunc(shown, knows) || !slices.ContainsFunc(charged, knows) {
			t.Errorf("the plan of %s did not move with it", k.ID)
		}
	}
	u.check(u.admin.ReleaseHome(u.ctx, moves, schema.Release{Reason: "too cold"}))
	u.eventually("the new shard frees every device", func() bool { return all(moves, (*keeper).free) })

	var story strings.Builder
	for _, line := range must(u.admin.Story(u.ctx, schema.RecordQuery{Home: moves, Event: event.ID}))(t).Lines {
		fmt.Fprintln(&story, line.At.Format(time.TimeOnly), line.Text)
	}
	for _, k := range homes[moves] {
		if !strings.Contains(story.String(), k.ID+": run normally") {
			t.Errorf("the story does not say that %s was freed:\n%s", k.ID, &story)
		}
	}
	if n := strings.Count(story.String(), "released the home"); n != 1 {
		t.Errorf("the story tells of the release %d times:\n%s", n, &story)
	}
}
