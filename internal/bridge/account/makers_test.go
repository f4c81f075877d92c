package account_test

import (
	"encoding/xml"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/bridge/account"
	"northmere.example/rebound/internal/bridge/driver"
	"northmere.example/rebound/internal/bridge/ecobee"
	"northmere.example/rebound/internal/bridge/vtn"
	"northmere.example/rebound/internal/verify/sim/cloud"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

// maker is a cloud that a real driver speaks to, with no network.
type maker interface {
	open(*bridge) driver.Driver
	// live lets a step pass, and gives each home the holds that its thermostat stores.
	live()
	// file is the one that is copied and lost with a bridge's stores, or empty.
	file() string
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (r *rig) ids() (ids []string) {
	for i := range r.homes {
		ids = append(ids, strconv.Itoa(i))
	}
	return ids
}

type ecobeeMaker struct {
	*rig
	cloud  *cloud.Ecobee
	config ecobee.Config
	// dismissals has those of each home that the cloud has been told of.
	dismissals []int
}

func withEcobee(r *rig) {
	e := &ecobeeMaker{rig: r, cloud: cloud.NewEcobee(r.dice.Uint64(), time.UTC), dismissals: make([]int, len(r.homes))}
	e.config = ecobee.Config{URL: "http://maker.invalid", Set: "/", Thermostats: r.ids(), SecretPath: filepath.Join(r.TempDir(), "secret"), Zone: time.UTC, Transport: e}
	must(0, os.WriteFile(e.config.SecretPath, e.cloud.Secret(), 0o600))
	for _, id := range e.config.Thermostats {
		e.cloud.Install(id, cloud.Thermostat{})
	}
	r.maker = e
	e.live()
}

func (e *ecobeeMaker) open(*bridge) driver.Driver { return ecobee.Open(e.config) }
func (e *ecobeeMaker) file() string               { return "" }

func (e *ecobeeMaker) RoundTrip(request *http.Request) (*http.Response, error) {
	e.cloud.Change(func(c *cloud.Conditions) {
		*c = cloud.Conditions{Delay: e.delay, LossPct: e.losses, FailurePct: e.failures, PerMinute: e.allowance, Down: e.now < e.downUntil}
	})
	answer := httptest.NewRecorder()
	if request.Method == http.MethodPost && request.URL.Path != "/token" && e.chance(e.failures) { // a proxy sends it twice
		again := request.Clone(request.Context())
		again.Body = must(request.GetBody())
		e.cloud.ServeHTTP(httptest.NewRecorder(), again)
	}
	e.cloud.ServeHTTP(answer, request)
	return answer.Result(), nil
}

func (e *ecobeeMaker) live() {
	for i, h := range e.homes {
		moment := world.Moment{Room: device.Room{Indoor: 2000, Setpoint: h.setpoint}, Lasts: e.step, Up: !h.offline, Overridden: e.dismissals[i] < h.dismissals}
		h.entries, e.dismissals[i] = e.cloud.Live(e.now, e.config.Thermostats[i], moment), h.dismissals
	}
}

// client is an OpenADR client, as docs/bridge.md asks for one. It passes a change on within the delay or never, and tries again when it is next sent.
type client struct {
	*rig
	path       string
	registered bool
	resources  []resource
	// queue has the messages that it has yet to have answered.
	queue            []string
	polledAt, readAt protocol.Instant
}

type resource struct {
	// stored and wanted are by an event's id. Trying is what was last passed on, at triedAt.
	stored, wanted, trying map[string]modification
	triedAt, landedFrom    protocol.Instant
	// dismissed has the events that its resident has ended, and untold those that the cloud has yet to hear of.
	dismissed  map[string]bool
	untold     []string
	dismissals int
}

type modification struct {
	number uint32
	hold   protocol.Hold // zero if it is cancelled
}

func withOpenADR(r *rig) {
	c := &client{rig: r, path: filepath.Join(r.TempDir(), "events.json"), resources: make([]resource, len(r.homes))}
	for i := range c.resources {
		c.resources[i].dismissed = map[string]bool{}
	}
	r.maker, r.limits = c, account.Limits{PerMinute: 300, AtOnce: 1, Batch: vtn.Batch, SurveyEvery: vtn.SurveyEvery}
}

func (c *client) file() string { return c.path }

func (c *client) open(b *bridge) driver.Driver {
	a, booted := b.Account, b.booted
	return must(vtn.New(vtn.Config{Resources: c.ids(), StatePath: c.path, Copied: b.copied, Log: slog.New(slog.DiscardHandler), Now: func() protocol.Instant {
		if a.Began() == 0 && c.now.Sub(booted) < minutes(2) {
			return 0
		}
		return c.now
	}}))
}

func tag(name string, inner ...any) string {
	return "<" + name + ">" + fmt.Sprint(inner...) + "</" + name + ">"
}
func stamp(at protocol.Instant) string { return at.Time().Format(time.RFC3339) }

type heard struct {
	XMLName xml.Name
	Events  []struct {
		ID       string    `xml:"eventDescriptor>eventID"`
		Number   uint32    `xml:"eventDescriptor>modificationNumber"`
		Status   string    `xml:"eventDescriptor>eventStatus"`
		Start    time.Time `xml:"eiActivePeriod>properties>dtstart>date-time"`
		Duration string    `xml:"eiActivePeriod>properties>duration>duration"`
		Offset   float64   `xml:"eiEventSignals>eiEventSignal>intervals>interval>signalPayload>payloadFloat>value"`
		Resource int       `xml:"eiTarget>resourceID"`
	} `xml:"oadrEvent>eiEvent"`
}

var errLost = errors.New("no answer came")

// post may lose the answer to a message that was taken, and its link may then stay down.
func (c *client) post(message string) (h heard, err error) {
	b := c.bridges[0]
	if b.Account == nil || c.now < c.downUntil {
		return h, errLost
	}
	answer := httptest.NewRecorder()
	b.driver.(http.Handler).ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(tag("oadrPayload", tag("oadrSignedObject", message)))))
	text := answer.Body.String()
	distributes := strings.Contains(text, "oadrDistributeEvent")
	if lost := c.chance(c.losses); lost || answer.Code != http.StatusOK {
		if lost && distributes && c.chance(15) {
			c.downUntil = c.within(minutes(60))
		}
		return h, errLost
	}
	if strings.Contains(text, "<oadr:oadrResponse ") { // most are, and say nothing
		return h, nil
	}
	var payload struct {
		Signed struct {
			Message heard `xml:",any"`
		} `xml:"oadrSignedObject"`
	}
	err = xml.Unmarshal([]byte(text), &payload)
	if distributes {
		c.take(payload.Signed.Message)
	}
	return payload.Signed.Message, err
}

func (c *client) live() {
	for i, h := range c.homes {
		c.liveIn(h, &c.resources[i])
	}
	if c.now >= c.readAt.Add(minutes(5)) {
		c.readAt = c.now
		c.read()
	}
	if c.now < c.polledAt.Add(10*protocol.Second) {
		return
	}
	if c.polledAt = c.now; !c.registered {
		_, err := c.post(tag("oadrCreatePartyRegistration", tag("oadrProfileName", "2.0b")))
		if c.registered = err == nil; c.registered {
			c.queue = append(c.queue, tag("oadrRequestEvent"))
		}
		return
	}
	waiting := c.queue
	c.queue = nil
	for _, message := range waiting {
		if _, err := c.post(message); err != nil {
			c.queue = append(c.queue, message)
		}
	}
	if h, _ := c.post(tag("oadrPoll")); h.XMLName.Local == "oadrRequestReregistration" { // a poll that fails is made again
		c.registered = false
	}
}

func (c *client) read() {
	var points strings.Builder
	for i, h := range c.homes {
		for name, value := range map[string]float64{"indoor_c": 20, "setpoint_c": h.setpoint.C(), "main_s": 0} {
			if !h.offline {
				points.WriteString(tag("oadrReportPayload", tag("rID", i, ":", name), tag("payloadFloat", tag("value", value))))
			}
		}
	}
	interval := tag("interval", tag("dtstart", tag("date-time", stamp(c.now.Add(-minutes(5))))), tag("duration", tag("duration", "PT5M")), points.String())
	c.queue = slices.DeleteFunc(c.queue, func(message string) bool { return strings.HasPrefix(message, "<oadrUpdateReport") })
	c.queue = append(c.queue, tag("oadrUpdateReport", tag("oadrReport", tag("intervals", interval))))
}

func qualified(id string, m modification) string {
	return tag("qualifiedEventID", tag("eventID", id), tag("modificationNumber", m.number))
}

func (c *client) liveIn(h *home, t *resource) {
	h.entries = nil
	for _, id := range slices.Sorted(maps.Keys(t.stored)) {
		m := t.stored[id]
		switch {
		case t.dismissed[id] || m.hold.Until <= c.now.Add(-c.step).Minute():
		case t.dismissals < h.dismissals:
			t.dismissed[id] = true
			t.untold = append(t.untold, tag("oadrCreateOpt", tag("optType", "optOut"), tag("createdDateTime", stamp(c.now.Add(-c.step))), qualified(id, m)))
		default:
			h.entries = append(h.entries, device.Entry{Hold: m.hold})
		}
	}
	if t.dismissals = h.dismissals; !h.offline {
		c.queue, t.untold = append(c.queue, t.untold...), nil
	}
}

func (c *client) answer(t *resource, id string) {
	opt := "optIn"
	if t.dismissed[id] {
		opt = "optOut"
	}
	if len(t.untold) == 0 {
		response := tag("eventResponse", tag("responseCode", 200), qualified(id, t.stored[id]), tag("optType", opt))
		c.queue = append(c.queue, tag("oadrCreatedEvent", tag("eiCreatedEvent", tag("eventResponses", response))))
	}
}

// take takes the whole list of events. One that is left out is cancelled, and an old modification is passed over.
func (c *client) take(message heard) {
	all := make([]map[string]modification, len(c.resources))
	for _, e := range message.Events {
		m := modification{number: e.Number}
		if length := must(time.ParseDuration(strings.ToLower(e.Duration[2:]))); e.Status != "cancelled" {
			m.hold = protocol.Hold{From: protocol.InstantOf(e.Start).Minute(), Until: protocol.InstantOf(e.Start.Add(length)).Minute(), Offset: protocol.CentiC(math.Round(100 * e.Offset))}
		}
		if old, known := c.resources[e.Resource].wanted[e.ID]; known && old.number >= m.number {
			m = old
		}
		if all[e.Resource] == nil {
			all[e.Resource] = map[string]modification{}
		}
		all[e.Resource][e.ID] = m
	}
	same := func(a, b modification) bool { return a.hold == b.hold }
	for i, wanted := range all {
		t, h, sentAt := &c.resources[i], c.homes[i], c.now
		if !maps.Equal(t.wanted, wanted) {
			c.tell(h, "the client is sent %v", wanted)
		}
		t.wanted = wanted
		switch {
		case maps.EqualFunc(wanted, t.stored, same) && maps.EqualFunc(wanted, t.trying, same):
			t.stored = wanted
			for _, id := range slices.Sorted(maps.Keys(wanted)) {
				c.answer(t, id)
			}
		case !maps.EqualFunc(wanted, t.trying, same) || c.now.Sub(t.triedAt) >= minutes(5):
			t.trying, t.triedAt = wanted, c.now
			c.later.Add(c.within(c.delay), func() {
				if h.offline || sentAt < t.landedFrom {
					return
				}
				t.stored, t.landedFrom = wanted, sentAt
				for _, id := range slices.Sorted(maps.Keys(wanted)) {
					c.answer(t, id)
				}
			})
		}
	}
}
