package server_test

import (
	"context"
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

const lateHome = "f0-t0-h0"

// leaderAndFollower returns the control group's leader, and another server.
func (u *utility) leaderAndFollower() (leader, follower *local.Process) {
	return u.member(func(m schema.Member) bool { return m.Control }), u.member(func(m schema.Member) bool { return !m.Control })
}

func TestARequestHeldUpAtAServerUndoesNoLaterOne(t *testing.T) {
	short.Skip(t)
	for name, hold := range map[string]func(u *utility, server *local.Process) (release func()){
		"paused": func(_ *utility, server *local.Process) func() {
			server.Pause()
			return server.Resume
		},
		"cut off": func(u *utility, server *local.Process) func() {
			var others []string
			for _, p := range u.Servers() {
				if p != server {
					others = append(others, p.Name)
				}
			}
			u.check(u.via(server).InjectFault(u.ctx, schema.Fault{Block: &others}))
			return func() { u.check(u.via(server).InjectFault(u.ctx, schema.Fault{Block: &[]string{}})) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			u := simulated(t, 3)
			u.load()
			leader, server := u.leaderAndFollower()
			slow, elsewhere := u.once(server, u.Profile.Token), u.via(leader)
			must(slow.Me(u.ctx))(t) // opens the connection
			release := hold(u, server)
			var late error
			var sending sync.WaitGroup
			sending.Go(func() { late = slow.SetFreeze(u.ctx, schema.Freeze{}) })
			time.Sleep(1200 * time.Millisecond) // its sender gives up
			u.check(elsewhere.SetFreeze(u.ctx, schema.Freeze{Frozen: true}))
			release()
			sending.Wait()
			u.awaitHealthy(3)
			if frozen := must(elsewhere.Status(u.ctx))(t).Freeze.Frozen; !frozen || late == nil {
				t.Errorf("the late request got %v, and new plans are frozen: %t", late, frozen)
			}
		})
	}
}

func TestAServerThatLagsRefusesNoRequestThatFollowsAnother(t *testing.T) {
	short.Skip(t)
	u := simulated(t, 3)
	u.load()
	leader, lagging := u.leaderAndFollower()
	u.check(u.via(lagging).InjectFault(u.ctx, schema.Fault{FsyncMs: new(300.0)}))
	servers := []*client.Client{u.once(leader, u.Profile.Token), u.once(lagging, u.Profile.Token)}
	for i := range 8 {
		// This waits for no shard and no slow server, so the next request comes before the slow disk has this one.
		u.check(servers[i%2].SetSettings(u.ctx, schema.Settings{TimeZone: "UTC"}))
	}
}

func TestASlowUploadUndoesNoLaterImport(t *testing.T) {
	u := simulated(t, 3)
	fleet := town(3, 2)
	stale := fleetcsv.WriteFleet(fleet)[schema.TableHomes]
	fleet.Homes[0].Medical = true
	leader, other := u.leaderAndFollower()
	importing := func() { must(u.via(leader).ImportFleet(u.ctx, fleetcsv.WriteFleet(fleet), schema.ImportOptions{}))(t) }
	importing()

	body, upload := io.Pipe()
	parts := multipart.NewWriter(upload)
	request := must(http.NewRequestWithContext(u.ctx, http.MethodPost, other.URL()+"/v1/imports/fleet?confirm=true", body))(t)
	request.Header = http.Header{"Authorization": {"Bearer " + u.Profile.Token}, "Content-Type": {parts.FormDataContentType()}, "Expect": {"100-continue"}}
	transport := &http.Transport{TLSClientConfig: must(identity.TrustTLS([]byte(u.Profile.CAPEM), ""))(t), ExpectContinueTimeout: patience}
	defer transport.CloseIdleConnections()
	answered := make(chan int, 1)
	go func() {
		defer close(answered)
		if response, err := transport.RoundTrip(request); err == nil {
			response.Body.Close()
			answered <- response.StatusCode
		}
	}()
	file := must(parts.CreateFormFile(schema.TableHomes, "homes.csv"))(t) // returns once the server reads the body
	importing()                                                           // repeats every row
	must(file.Write(stale))(t)
	u.check(errors.Join(parts.Close(), upload.Close()))
	if status := <-answered; status != http.StatusConflict && status != http.StatusServiceUnavailable || !must(u.admin.Home(u.ctx, lateHome))(t).Medical {
		t.Errorf("the earlier upload was answered with %d", status)
	}
}

func TestARetryHasTheFirstAnswerAndUndoesNothing(t *testing.T) {
	u := simulated(t, 1)
	u.load()
	bob := schema.Operator{Name: "bob", Role: schema.RoleViewer}
	token := must(u.admin.WithRequestID("bob").PutOperator(u.ctx, bob))(t).Token
	if again := must(u.admin.WithRequestID("bob").PutOperator(u.ctx, bob))(t).Token; again != token {
		t.Error("a retry gave another token")
	}
	must(u.once(u.Servers()[0], token).Me(u.ctx))(t)

	reset := func() schema.Credential {
		return must(u.admin.WithRequestID("reset").ResetDevice(u.ctx, lateHome+"-hp"))(t)
	}
	if first, again := reset(), reset(); first != again {
		t.Error("a retry reset the device again")
	}

	fleet := town(3, 2)
	importing := func(id string) schema.ImportResult {
		return must(u.admin.WithRequestID(id).ImportFleet(u.ctx, fleetcsv.WriteFleet(fleet), schema.ImportOptions{}))(t)
	}
	importing("sunday")
	fleet.Homes[0].Medical = true
	if first, again := importing("monday"), importing("monday"); first.Homes.Changed != 1 || again.Homes != first.Homes {
		t.Errorf("an import gave %+v, and its retry %+v", first, again)
	}
	fleet.Homes[0].Medical = false
	if importing("sunday"); !must(u.admin.Home(u.ctx, lateHome))(t).Medical {
		t.Error("a late copy of an import undid the next one")
	}
	_, err := u.admin.WithRequestID("monday").ImportFleet(u.ctx, fleetcsv.WriteFleet(fleet), schema.ImportOptions{})
	u.expect(schema.Conflict, err)
}

func TestEveryVersionThatIsReadCanBeExpectedOnce(t *testing.T) {
	u := simulated(t, 1)
	u.load()
	u.connect(u.Servers()...)
	event := u.call(u.admin, smallCall("first"))
	must(u.admin.PutOperator(u.ctx, schema.Operator{Name: "bob", Role: schema.RoleViewer}))(t)
	home := must(u.admin.Home(u.ctx, lateHome))(t)
	for _, thing := range []struct {
		name    string
		version schema.Version
		change  func(context.Context, *client.Client) error
	}{
		{"event", schema.Version(event.Revision), func(ctx context.Context, c *client.Client) error {
			_, err := c.Change(ctx, event.ID, schema.ChangeRequest{ByMin: -10})
			return err
		}},
		{"home", home.Version, func(ctx context.Context, c *client.Client) error { return c.SetMedical(ctx, lateHome, true) }},
		{"credential", home.Devices[0].CredentialVersion, func(ctx context.Context, c *client.Client) error { return c.RevokeDevice(ctx, lateHome+"-hp") }},
		{"transformer", must(u.admin.Ledger(u.ctx, "f0-t0", schema.Span{}))(t).Transformer.Version, func(ctx context.Context, c *client.Client) error {
			return c.Derate(ctx, "f0-t0", schema.Derate{PctOfBefore: 90})
		}},
		{"freeze", must(u.admin.Status(u.ctx))(t).Freeze.Version, func(ctx context.Context, c *client.Client) error {
			return c.SetFreeze(ctx, schema.Freeze{Frozen: true})
		}},
		{"settings", must(u.admin.Settings(u.ctx))(t).Version, func(ctx context.Context, c *client.Client) error {
			return c.SetSettings(ctx, schema.Settings{TimeZone: "UTC"})
		}},
		{"operator", must(u.admin.Operators(u.ctx))(t)[1].Version, func(ctx context.Context, c *client.Client) error { return c.RemoveOperator(ctx, "bob") }},
	} {
		u.check(thing.change(u.ctx, u.admin.Expecting(thing.version)))
		err := thing.change(u.ctx, u.admin.Expecting(thing.version))
		if schema.CodeOf(err) != schema.Conflict || !strings.Contains(err.Error(), thing.name) || !strings.Contains(err.Error(), "last changed by admin") {
			t.Errorf("a second change to version %d of the %s got %v", thing.version, thing.name, err)
		}
	}
}

func TestAHomesChangesOutlastARestart(t *testing.T) {
	u := simulated(t, 1)
	u.load()
	fleet := town(3, 2)
	fleet.Homes[0].FloorBelow = 100
	must(u.admin.ImportFleet(u.ctx, fleetcsv.WriteFleet(fleet), schema.ImportOptions{}))(t)
	u.check(u.admin.MoveHome(u.ctx, lateHome, schema.Move{Transformer: "f1-t0"}))
	u.Servers()[0].Kill()
	u.check(u.Servers()[0].Start())
	var told []string
	for _, line := range must(u.admin.Story(u.ctx, schema.RecordQuery{Home: lateHome}))(t).Lines {
		told = append(told, line.Text)
	}
	want := "admin imported data: enrolled is yes; transformer is f0-t0; the comfort floor is 2.5 °C below the setpoint. " +
		"admin imported data: for the heat pump, heater is f0-t0-h0-hp; kind is heat_pump; the rating is 3 kW. " +
		"admin imported data: the comfort floor was 2.5 and is now 1 °C below the setpoint. " +
		"admin moved the home to another transformer: transformer was f0-t0 and is now f1-t0."
	if got := strings.Join(told, " "); got != want {
		t.Errorf("the story is %q", got)
	}
}
