package main

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"encoding/xml"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

const (
	venPoll      = 10 * time.Second
	readingEvery = 5 * time.Minute
)

// ven is a maker that speaks OpenADR 2.0b as docs/bridge.md says: it polls the bridge, and opts in once a thermostat has stored a change.
type ven struct {
	run *run
	url string
	web *http.Client

	mutex       sync.Mutex
	random      *rand.Rand
	down        bool
	thermostats map[string]*resource
	// answers and readings wait to be sent, as XML.
	answers, readings []string
}

// resource is a thermostat, and what its maker has for it.
type resource struct {
	wanted, stored map[string]venEvent // by id
	landsAt        time.Time           // if the two differ
	dismissed      map[string]bool     // true until the maker has heard
	measuredFrom   time.Time
	running        protocol.Millis
}

type venEvent struct {
	number int
	hold   protocol.Hold // zero if it is cancelled
}

// vtnMessage has the parts of the bridge's messages that matter here.
type vtnMessage struct {
	XMLName xml.Name
	Events  []struct {
		ID       string    `xml:"eventDescriptor>eventID"`
		Number   int       `xml:"eventDescriptor>modificationNumber"`
		Status   string    `xml:"eventDescriptor>eventStatus"`
		Start    time.Time `xml:"eiActivePeriod>properties>dtstart>date-time"`
		Duration string    `xml:"eiActivePeriod>properties>duration>duration"`
		OffsetC  float64   `xml:"eiEventSignals>eiEventSignal>intervals>interval>signalPayload>payloadFloat>value"`
		Resource string    `xml:"eiTarget>resourceID"`
	} `xml:"oadrEvent>eiEvent"`
}

func newVEN(r *run) *ven {
	return &ven{run: r, random: r.random("ven"), thermostats: map[string]*resource{}}
}

func (*ven) kind() audit.Kind { return audit.OpenADR }

func (v *ven) install(id string) {
	v.thermostats[id] = &resource{wanted: map[string]venEvent{}, stored: map[string]venEvent{}, dismissed: map[string]bool{}}
}

func (v *ven) setDown(down bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.down = down
}

func (v *ven) open(ctx context.Context, port int) ([]string, []byte, error) {
	own, _, ownErr := selfSigned()
	served, secret, err := selfSigned()
	if err := errors.Join(ownErr, err); err != nil {
		return nil, nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(served.Leaf)
	address := fmt.Sprintf("%s:%d", loopback, port)
	v.url = "https://" + address + "/OpenADR2/Simple/2.0b/"
	v.web = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{own}}}}
	go v.poll(ctx)
	return []string{"--listen", address, "--fingerprint", fmt.Sprintf("%x", sha256.Sum256(own.Leaf.Raw))}, secret, nil
}

// selfSigned returns a certificate for loopback, and the same with its key in PEM.
func selfSigned() (tls.Certificate, []byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), cryptorand.Reader)
	if err != nil {
		return tls.Certificate{}, nil, err
	}
	template := &x509.Certificate{NotAfter: time.Now().Add(30 * day), IPAddresses: []net.IP{net.ParseIP(loopback)}}
	signed, signErr := x509.CreateCertificate(cryptorand.Reader, template, template, key.Public(), key)
	private, keyErr := x509.MarshalPKCS8PrivateKey(key)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...)
	pair, err := tls.X509KeyPair(text, text)
	return pair, text, errors.Join(signErr, keyErr, err)
}

// poll goes on through any failure, and sends again whatever was not answered.
func (v *ven) poll(ctx context.Context) {
	for registered, asked := false, false; sleep(ctx, time.Duration(float64(venPoll)/v.run.speed)); {
		v.mutex.Lock()
		down := v.down
		v.mutex.Unlock()
		if down {
			continue
		}
		if !registered {
			registered, asked = v.register(ctx) == nil, false
			continue
		}
		if !asked {
			_, err := v.send(ctx, "EiEvent", "oadrRequestEvent", "")
			asked = err == nil
		}
		v.flush(ctx, &v.readings, "EiReport", "oadrUpdateReport", "<oadrReport><intervals>%s</intervals></oadrReport>")
		v.flush(ctx, &v.answers, "EiEvent", "oadrCreatedEvent", "<eiCreatedEvent><eventResponses>%s</eventResponses></eiCreatedEvent>")
		switch heard, _ := v.send(ctx, "OadrPoll", "oadrPoll", ""); heard {
		case "oadrRequestReregistration":
			registered = false
		case "oadrCreateReport":
			_, _ = v.send(ctx, "EiReport", "oadrCreatedReport", "") // it would be asked again
		}
	}
}

func (v *ven) register(ctx context.Context) error {
	if _, err := v.send(ctx, "EiRegisterParty", "oadrCreatePartyRegistration", "<requestID>1</requestID><oadrProfileName>2.0b</oadrProfileName>"); err != nil {
		return err
	}
	var points strings.Builder
	for id := range v.thermostats {
		for _, point := range []string{"indoor_c", "setpoint_c", "main_s"} {
			fmt.Fprintf(&points, "<oadrReportDescription><rID>%s:%s</rID><readingType>Direct Read</readingType></oadrReportDescription>", id, point)
		}
	}
	_, err := v.send(ctx, "EiReport", "oadrRegisterReport",
		"<oadrReport>"+points.String()+"<reportSpecifierID>all</reportSpecifierID><reportName>METADATA_TELEMETRY_USAGE</reportName></oadrReport>")
	return err
}

func (v *ven) flush(ctx context.Context, queue *[]string, service, kind, format string) {
	v.mutex.Lock()
	waiting := *queue
	v.mutex.Unlock()
	if len(waiting) == 0 {
		return
	}
	if _, err := v.send(ctx, service, kind, fmt.Sprintf(format, strings.Join(waiting, ""))); err == nil {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		*queue = (*queue)[len(waiting):]
	}
}

// send returns the kind of message that came in answer, and takes any events in it.
func (v *ven) send(ctx context.Context, service, kind, body string) (string, error) {
	text := fmt.Sprintf("<oadrPayload><oadrSignedObject><%s>%s</%[1]s></oadrSignedObject></oadrPayload>", kind, body)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, v.url+service, strings.NewReader(text))
	if err != nil {
		return "", err
	}
	request.Header.Set("Content-Type", "application/xml")
	response, err := v.web.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	var answer struct {
		Signed struct {
			Message vtnMessage `xml:",any"`
		} `xml:"oadrSignedObject"`
	}
	if err := xml.NewDecoder(response.Body).Decode(&answer); err != nil {
		return "", err
	}
	message := answer.Signed.Message
	if message.XMLName.Local == "oadrDistributeEvent" {
		v.distribute(message)
	}
	return message.XMLName.Local, nil
}

// distribute takes the whole list of events. One that is left out is cancelled.
func (v *ven) distribute(message vtnMessage) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, t := range v.thermostats {
		clear(t.wanted)
	}
	for _, e := range message.Events {
		t := v.thermostats[e.Resource]
		length, err := time.ParseDuration(strings.ToLower(strings.TrimPrefix(e.Duration, "PT")))
		if t == nil || err != nil {
			v.run.incident(audit.Holds, "the bridge sent an OpenADR event that makes no sense: %+v", e)
			continue
		}
		event := venEvent{number: e.Number}
		if e.Status != "cancelled" {
			event.hold = protocol.Hold{From: protocol.InstantOf(e.Start).Minute(), Until: protocol.InstantOf(e.Start.Add(length)).Minute(), Offset: protocol.CentiC(math.Round(100 * e.OffsetC))}
		}
		t.wanted[e.ID] = event
		if stored, has := t.stored[e.ID]; has && stored.number == e.Number {
			v.answer(t, e.ID)
		}
	}
}

func (v *ven) answer(t *resource, id string) {
	opt := "optIn"
	if untold, dismissed := t.dismissed[id]; untold {
		return
	} else if dismissed {
		opt = "optOut"
	}
	v.answers = append(v.answers, fmt.Sprintf("<eventResponse><responseCode>200</responseCode><qualifiedEventID><eventID>%s</eventID>"+
		"<modificationNumber>%d</modificationNumber></qualifiedEventID><optType>%s</optType></eventResponse>", id, t.stored[id].number, opt))
}

func (v *ven) live(now time.Time, id string, m world.Moment) (holds []protocol.Hold) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	t := v.thermostats[id]
	for id := range t.stored {
		if _, before := t.dismissed[id]; m.Overridden && !before {
			t.dismissed[id] = true
		}
		if m.Up && t.dismissed[id] {
			t.dismissed[id] = false
			v.answer(t, id)
		}
	}
	if m.Up {
		v.land(t, now)
	}
	v.measure(t, now, id, m)
	for id, e := range t.stored {
		if _, dismissed := t.dismissed[id]; !dismissed && e.hold.Until > protocol.InstantOf(now).Minute() {
			holds = append(holds, e.hold)
		}
	}
	slices.SortFunc(holds, func(a, b protocol.Hold) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Until, b.Until))
	})
	return holds
}

// land passes changes on, a little after they come or after the thermostat's link returns.
func (v *ven) land(t *resource, now time.Time) {
	switch {
	case maps.Equal(t.wanted, t.stored):
		t.landsAt = time.Time{}
	case t.landsAt.IsZero():
		t.landsAt = now.Add(between(v.random, 0, cloudDelay))
	case now.After(t.landsAt):
		former := t.stored
		t.stored, t.landsAt = maps.Clone(t.wanted), time.Time{}
		for id, e := range t.stored {
			if was, had := former[id]; !had || was != e {
				v.answer(t, id)
			}
		}
	}
}

// measure queues each whole five minutes at whose end the thermostat is in touch.
func (v *ven) measure(t *resource, now time.Time, id string, m world.Moment) {
	if m.Main {
		t.running += m.Lasts
	}
	from := now.Truncate(readingEvery)
	if from.Equal(t.measuredFrom) {
		return
	}
	if m.Up && !t.measuredFrom.IsZero() {
		point := func(name string, value float64) string {
			return fmt.Sprintf("<oadrReportPayload><rID>%s:%s</rID><payloadFloat><value>%.2f</value></payloadFloat></oadrReportPayload>", id, name, value)
		}
		v.readings = append(v.readings, "<interval><dtstart><date-time>"+from.Add(-readingEvery).Format(time.RFC3339)+"</date-time></dtstart><duration><duration>PT5M</duration></duration>"+
			point("indoor_c", m.Indoor.C())+point("setpoint_c", m.Setpoint.C())+point("main_s", min(t.running.Seconds(), readingEvery.Seconds()))+"</interval>")
	}
	t.measuredFrom, t.running = from, 0
}
