package server_test

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// cutOff breaks a server's links, and waits until it has noticed.
func (u *utility) cutOff(server *local.Process) {
	var others []string
	for _, p := range u.Servers() {
		if p != server {
			others = append(others, p.Name)
		}
	}
	u.check(u.via(server).InjectFault(u.ctx, schema.Fault{Block: &others}))
	u.eventually("it knows that it is cut off", func() bool { return must(u.via(server).Cluster(u.ctx))(u).Health.State == schema.Down })
}

func TestARetryKeepsItsPlaceThroughAChangeOfLeaderAndARestart(t *testing.T) {
	short.Skip(t)
	for name, fault := range map[string]func(*utility){
		"the leader dies": func(u *utility) {
			leader, _ := u.leaderAndFollower()
			leader.Kill()
		},
		"all restart": func(u *utility) {
			for _, p := range u.Servers() {
				p.Kill()
			}
			for _, p := range u.Servers() {
				u.check(p.Start())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			u := simulated(t, 3)
			u.load()
			u.check(u.admin.SetMedical(u.ctx, lateHome, true))
			sent := time.Now()
			time.Sleep(time.Second)
			u.check(u.admin.SetFreeze(u.ctx, schema.Freeze{Frozen: true}))
			fault(u)
			u.check(u.admin.FirstSent(sent).SetMedical(u.ctx, lateHome, false))
			u.expect(schema.Conflict, u.admin.FirstSent(sent).SetFreeze(u.ctx, schema.Freeze{}))
		})
	}
}

// Servers' times may differ by as much as their wall clocks do within tolerance.
func TestARetryKeepsItsPlaceUnderALeaderWithAnotherTime(t *testing.T) {
	short.Skip(t)
	for _, ahead := range []float64{-1.5, 0, 1.5} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			t.Parallel()
			u := simulated(t, 3)
			u.load()
			leader, _ := u.leaderAndFollower()
			for _, p := range without(u.Servers(), leader) {
				u.check(u.via(p).InjectFault(u.ctx, schema.Fault{ClockStepS: ahead}))
				u.eventually("its time has followed", func() bool {
					theirs, mine := must(u.via(p).Status(u.ctx))(t).Now, must(u.via(leader).Status(u.ctx))(t).Now
					return math.Abs(theirs.Sub(mine).Seconds()-ahead) < 0.4
				})
			}
			u.check(u.admin.SetMedical(u.ctx, lateHome, true))
			time.Sleep(300 * time.Millisecond)
			sent := time.Now()
			time.Sleep(300 * time.Millisecond) // more than a retry takes to arrive
			u.check(u.admin.SetFreeze(u.ctx, schema.Freeze{Frozen: true}))
			leader.Kill()
			u.member(func(m schema.Member) bool { return m.Control }) // and a connection is open
			u.expect(schema.Conflict, u.admin.FirstSent(sent).SetFreeze(u.ctx, schema.Freeze{}))
			u.check(u.admin.FirstSent(sent).SetMedical(u.ctx, lateHome, false))
		})
	}
}

func TestAServerThatIsCutOffSaysWhatItCannotKnow(t *testing.T) {
	short.Skip(t)
	u := simulated(t, 3)
	u.load()
	leader, server := u.leaderAndFollower()
	u.cutOff(server)
	u.check(u.via(leader).SetFreeze(u.ctx, schema.Freeze{Frozen: true}))
	if status := must(u.via(server).Status(u.ctx))(t); !status.Freeze.Unknown || status.Outstanding.Shards != 3 {
		t.Errorf("by itself it gives %+v", status)
	}
	if freeze := must(u.via(server, leader).Status(u.ctx))(t).Freeze; freeze.Unknown || !freeze.Frozen {
		t.Errorf("a client with a choice gets %+v", freeze)
	}
	_, err := u.once(server, u.Profile.Token).ConsoleLink(u.ctx)
	u.expect(schema.Unavailable, err)
}

func TestAStuckServerGoesOnWithNoExport(t *testing.T) {
	short.Skip(t)
	u := simulated(t, 3)
	must(u.admin.ImportFleet(u.ctx, fleetcsv.WriteFleet(town(3, 2000)), schema.ImportOptions{}))(t)
	token := must(u.admin.PutOperator(u.ctx, schema.Operator{Name: "leaver", Role: schema.RoleAdmin}))(t).Token
	leader, stuck := u.leaderAndFollower()
	homes := 0
	err := u.once(stuck, token).Devices(u.ctx, func(schema.DeviceRow) error {
		if homes++; homes == 1 {
			u.check(u.via(stuck).InjectFault(u.ctx, schema.Fault{FsyncMs: new(60_000.0)}))
			u.check(u.via(leader).RemoveOperator(u.ctx, "leaver"))
		}
		return nil
	})
	if stuck.Kill(); err == nil {
		t.Errorf("the export ended cleanly, with %d rows", homes)
	}
}

func TestAReplacedTokenRepeatsOnlyTheRequestThatReplacedIt(t *testing.T) {
	u := simulated(t, 1)
	self := schema.Operator{Name: "admin", Role: schema.RoleAdmin}
	token := must(u.admin.WithRequestID("mine").PutOperator(u.ctx, self))(t).Token
	if again := must(u.admin.WithRequestID("mine").PutOperator(u.ctx, self))(t).Token; again != token {
		t.Error("the repeat gave another token")
	}
	_, err := u.admin.WithRequestID("mine").PutOperator(u.ctx, schema.Operator{Name: "eve", Role: schema.RoleAdmin})
	u.expect(schema.Conflict, err)
	_, err = u.admin.WithRequestID("another").PutOperator(u.ctx, self)
	u.expect(schema.Unauthenticated, err)
	u.expect(schema.Unauthenticated, u.admin.WithRequestID("mine").SetFreeze(u.ctx, schema.Freeze{}))

	u.check(u.once(u.Servers()[0], token).SetFreeze(u.ctx, schema.Freeze{}))
	_, err = u.admin.WithRequestID("mine").PutOperator(u.ctx, self)
	u.expect(schema.Unauthenticated, err)
}

func TestARepeatHandsOutNoLaterPassword(t *testing.T) {
	u := simulated(t, 1)
	u.load()
	const device = lateHome + "-hp"
	export := func(c *client.Client) error {
		return c.Credentials(u.ctx, schema.CredentialsRequest{Devices: []string{device}}, func(schema.Credential) error { return nil })
	}
	first := must(u.admin.WithRequestID("reset").ResetDevice(u.ctx, device))(t)
	u.check(export(u.admin.WithRequestID("export")))
	u.check(u.admin.RevokeDevice(u.ctx, device))
	if again := must(u.admin.WithRequestID("reset").ResetDevice(u.ctx, device))(t); again != first {
		t.Error("the repeat of a reset gave another password")
	}
	u.expect(schema.Conflict, export(u.admin.WithRequestID("export")))
}

func TestAnIDFitsOnlyWhatWasAsked(t *testing.T) {
	u := simulated(t, 1)
	u.load()
	u.check(u.admin.WithRequestID("shift").AcknowledgeAlarms(u.ctx, []string{"one"}))
	u.expect(schema.Conflict, u.admin.WithRequestID("shift").AcknowledgeAlarms(u.ctx, []string{"another"}))

	// The homes' transformer is unknown at first.
	importing := func(id, table, file string) error {
		_, err := u.admin.WithRequestID(id).ImportFleet(u.ctx, fleetcsv.Files{table: []byte(file)}, schema.ImportOptions{})
		return err
	}
	const homes = "home_id,transformer_id,medical\nnew,far,no"
	u.expect(schema.Invalid, importing("homes", schema.TableHomes, homes))
	u.check(importing("transformers", schema.TableTransformers, "transformer_id,feeder,kva\nfar,f0,50"))
	u.expect(schema.Invalid, importing("homes", schema.TableHomes, homes))
}

func TestAConfirmationIsBoundToTheFigureShown(t *testing.T) {
	u := simulated(t, 1)
	u.load()
	u.connect(u.Servers()...)
	call := smallCall("far off")
	call.ShownKW = new(100.0)
	if event := must(u.admin.Call(u.ctx, call))(t); event.Decision != schema.Refused || !strings.Contains(event.Reason, "that was shown") {
		t.Fatalf("it was %s: %s", event.Decision, event.Reason)
	}
	call.RequestID, call.ShownKW = "near", new(6.0)
	id := u.call(u.admin, call).ID
	_, err := u.admin.Change(u.ctx, id, schema.ChangeRequest{ByMin: 10, ShownKW: new(100.0)})
	u.expect(schema.Conflict, err)
	trial := must(u.admin.Change(u.ctx, id, schema.ChangeRequest{ByMin: 10, DryRun: true}))(t)
	must(u.admin.Change(u.ctx, id, schema.ChangeRequest{ByMin: 10, ShownKW: new(trial.BookedKW + trial.MovingKW)}))(t)
	if status, answer := u.raw(u.Profile.Token, fmt.Sprintf("POST /v1/events/%d/changes?expected_version=1", id), `{"request_id":"r","by_min":10,"dry_run":true}`, nil); status != http.StatusConflict {
		t.Errorf("a dry run on a former revision got %d %s", status, answer)
	}
}

func TestAPausedServerDropsTheReadingsThatWaited(t *testing.T) {
	short.Skip(t)
	u := simulated(t, 3)
	u.load()
	_, server := u.leaderAndFollower()
	slow, waited := u.once(server, u.Profile.Token), make(chan error)
	must(slow.Me(u.ctx))(t) // opens the connection
	server.Pause()
	go func() {
		_, err := slow.FeedMeters(u.ctx, []schema.MeterReading{{Transformer: "f0-t0", End: evening, IntervalS: 60, LoadKW: 12}})
		waited <- err
	}()
	time.Sleep(3 * time.Second)
	server.Resume()
	u.expect(schema.Unavailable, <-waited)
}

func TestALateInvitationOrRemovalUndoesNoLaterOne(t *testing.T) {
	u := simulated(t, 1)
	gateway := schema.NewMember{Name: "edge", Address: "127.0.0.1:1", Gateway: true}
	moment := func() time.Time {
		defer time.Sleep(300 * time.Millisecond) // more than a request takes to arrive
		return time.Now()
	}
	sent := moment()
	must(u.admin.WithRequestID("invite").AddMember(u.ctx, gateway))(t)
	u.expect(schema.Conflict, u.admin.FirstSent(sent).RemoveMember(u.ctx, gateway.Name))
	sent = moment()
	u.check(u.admin.RemoveMember(u.ctx, gateway.Name))
	for _, late := range []*client.Client{u.admin.FirstSent(sent), u.admin.WithRequestID("invite")} {
		_, err := late.AddMember(u.ctx, gateway)
		u.expect(schema.Conflict, err)
	}
}

// slowDisks starts a cluster in which each entry takes longer than an answer waits for the shards.
func slowDisks(t *testing.T) *utility {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 1)
	u.load()
	u.connect(u.Servers()...)
	u.check(u.admin.InjectFault(u.ctx, schema.Fault{FsyncMs: new(float64((backend.DeliveryGrace + time.Second/2).Milliseconds()))}))
	return u
}

func TestEveryReadAfterACallsAnswerShowsItsPlans(t *testing.T) {
	u := slowDisks(t)
	status, answer := u.raw(u.Profile.Token, "POST /v1/events", string(must(json.Marshal(smallCall("slow", "f0")))(t)), nil)
	var event schema.Event
	if u.check(json.Unmarshal([]byte(answer), &event)); status != http.StatusOK || event.AdmittedKW <= 0 {
		t.Fatalf("got %d %s", status, answer)
	}
	var reads sync.WaitGroup
	reads.Go(func() {
		if got, err := u.admin.EventStatus(u.ctx, event.ID); err != nil || got.Homes.Planned == 0 || got.MissingShards > 0 {
			t.Errorf("its owners say %+v, %v", got, err)
		}
	})
	reads.Go(func() {
		plans := 0
		err := u.admin.Record(u.ctx, schema.RecordQuery{Event: event.ID}, func(e schema.Entry) error {
			if e.Plan != nil {
				plans++
			}
			return nil
		})
		if err != nil || plans == 0 {
			t.Errorf("the record has %d plans, %v", plans, err)
		}
	})
	reads.Wait()
}

func TestAnEmergencyCutIsAnsweredOnlyOnceItsShardHasIt(t *testing.T) {
	u := slowDisks(t)
	shed := schema.Shed{RequestID: "slow", DurationMin: 10}
	status, answer := u.raw(u.Profile.Token, "POST /v1/transformers/f0-t0/shed", string(must(json.Marshal(shed))(t)), nil)
	if status != http.StatusServiceUnavailable || !strings.Contains(answer, "has yet to reach") {
		t.Errorf("got %d %s", status, answer)
	}
	u.check(u.admin.InjectFault(u.ctx, schema.Fault{FsyncMs: new(0.0)}))
	if event := must(u.admin.Shed(u.ctx, "f0-t0", shed))(t); event.AdmittedKW <= 0 {
		t.Errorf("it was %s: %s", event.Decision, event.Reason)
	}
}

func TestARepeatIsKnownWhateverTheServerWouldFillInNow(t *testing.T) {
	u := start(t, local.Options{Servers: 1, Clock: clock.Clock{Start: protocol.InstantOf(evening), Speed: 1}})
	u.load()
	u.connect(u.Servers()...)
	id := u.call(u.admin, smallCall("first")).ID
	// It names no ask, so it gets the event's. It is refused, so the event stands.
	amendment := schema.ChangeRequest{RequestID: "longer", Amend: &schema.Amendment{DurationMin: 90}, ShownKW: new(500.0)}
	first := must(u.admin.Change(u.ctx, id, amendment))(t).Event
	u.check(u.admin.StartClock(u.ctx, schema.ClockStart{Origin: time.Now().Add(-21 * time.Minute)}))
	u.eventually("the cut begins", func() bool { return must(u.admin.EventStatus(u.ctx, id))(t).Event.Phase == schema.Cutting })
	must(u.admin.Change(u.ctx, id, schema.ChangeRequest{Retarget: &schema.Retarget{AskKW: 2}}))(t)
	if again := must(u.admin.Change(u.ctx, id, amendment))(t).Event; again.ID != first.ID {
		t.Errorf("the amendment made event %d, and its repeat %d", first.ID, again.ID)
	}
	amendment.Amend.AskKW = 2
	_, err := u.admin.Change(u.ctx, id, amendment)
	u.expect(schema.Conflict, err)

	// An address is given the spelling that the cluster knows, and at first it knows none.
	remove := func() error { return u.admin.WithRequestID("leaver").RemoveOperator(u.ctx, "Ana@example.org") }
	u.expect(schema.NotFound, remove())
	must(u.admin.PutOperator(u.ctx, schema.Operator{Name: "ana@example.org", Role: schema.RoleViewer}))(t)
	u.expect(schema.NotFound, remove())
	if !slices.ContainsFunc(must(u.admin.Operators(u.ctx))(t), func(o schema.Operator) bool { return o.Name == "ana@example.org" }) {
		t.Error("the repeat of a removal removed an operator who came after it")
	}
}
