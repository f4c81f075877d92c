package vtn_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/bridge/account"
	"northmere.example/rebound/internal/bridge/driver"
	"northmere.example/rebound/internal/bridge/vtn"
	"northmere.example/rebound/protocol"
)

const begins protocol.Minute = 30_000_000

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func certificate() tls.Certificate {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: must(x509.ParseCertificate(der))}
}

// maker is a client with two thermostats, which has registered and sent their readings.
type maker struct {
	*testing.T
	*vtn.Server
	config vtn.Config
	http   *http.Client
	now    atomic.Int64
	// acknowledged is what the dispatcher has of the first thermostat.
	acknowledged protocol.Acknowledged
}

func newMaker(t *testing.T) *maker {
	m, own := &maker{T: t}, certificate()
	m.now.Store(int64(begins.Start()))
	m.config = vtn.Config{
		Listen: "127.0.0.1:0", Certificate: certificate(), Client: sha256.Sum256(own.Leaf.Raw), Resources: []string{"a", "b"},
		StatePath: filepath.Join(t.TempDir(), "events.json"), Now: func() protocol.Instant { return protocol.Instant(m.now.Load()) }, Log: slog.New(slog.DiscardHandler),
	}
	m.Server, m.http = must(vtn.Open(m.config)), m.clientWith(own)
	t.Cleanup(func() { m.Close() })
	m.send("oadrCreatePartyRegistration", "<requestID>&lt;1</requestID><oadrProfileName>2.0b</oadrProfileName>", "oadrCreatedPartyRegistration")
	m.read("21.5")
	m.vouch()
	return m
}

func (m *maker) clientWith(own tls.Certificate) *http.Client {
	roots := x509.NewCertPool()
	roots.AddCert(m.config.Certificate.Leaf)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{own}}}}
}

func (m *maker) vouch() {
	m.Vouch(0, m.acknowledged)
	m.Vouch(1, protocol.Acknowledged{})
}

func (m *maker) reopen() {
	m.Close()
	m.Server = must(vtn.Open(m.config))
}

func (m *maker) restart() {
	m.reopen()
	m.vouch()
}

func (m *maker) pass(d protocol.Millis) { m.now.Add(int64(d)) }

type heard struct {
	XMLName xml.Name
	Points  []string `xml:"oadrReportRequest>reportSpecifier>specifierPayload>rID"`
	Events  []struct {
		ID       string `xml:"eventDescriptor>eventID"`
		Number   int    `xml:"eventDescriptor>modificationNumber"`
		Status   string `xml:"eventDescriptor>eventStatus"`
		Duration string `xml:"eiActivePeriod>properties>duration>duration"`
	} `xml:"oadrEvent>eiEvent"`
}

func (m *maker) post(client *http.Client, text string) (*http.Response, error) {
	return client.Post("https://"+m.Addr()+"/OpenADR2/Simple/2.0b/OadrPoll", "application/xml", strings.NewReader(text))
}

// send expects a kind of message in answer, or else an HTTP status. With REBOUND_TEST_OPENADR naming oadr_20b.xsd, xmllint checks the answer too.
func (m *maker) send(kind, body, want string) heard {
	m.Helper()
	response, err := m.post(m.http, fmt.Sprintf("<oadrPayload><oadrSignedObject><%s>%s</%[1]s></oadrSignedObject></oadrPayload>", kind, body))
	if err != nil {
		m.Fatal(err)
	}
	defer response.Body.Close()
	var answer struct {
		Signed struct {
			Message heard `xml:",any"`
		} `xml:"oadrSignedObject"`
	}
	text := must(io.ReadAll(response.Body))
	if err := xml.Unmarshal(text, &answer); response.Status != want && (err != nil || answer.Signed.Message.XMLName.Local != want) {
		m.Fatalf("%s was answered with %s, and not %s:\n%s", kind, response.Status, want, text)
	}
	if schema := os.Getenv("REBOUND_TEST_OPENADR"); schema != "" && response.StatusCode == http.StatusOK {
		lint := exec.Command("xmllint", "--nonet", "--noout", "--schema", schema, "-")
		lint.Stdin = bytes.NewReader(text)
		if out, err := lint.CombinedOutput(); err != nil {
			m.Errorf("%s", out)
		}
	}
	return answer.Signed.Message
}

// read sends the last five minutes of both thermostats, with the first one's room as given.
func (m *maker) read(indoor string) { m.readAt(indoor, "21") }

func (m *maker) readAt(indoor, setpoint string) {
	text := "<oadrReport><intervals><interval><dtstart><date-time>" + m.config.Now().Add(-5*protocol.OneMinute).Time().Format(time.RFC3339) +
		"</date-time></dtstart><duration><duration>PT5M</duration></duration>"
	for point, value := range map[string]string{"a:indoor_c": indoor, "a:setpoint_c": setpoint, "a:main_s": "90", "b:indoor_c": "19", "b:setpoint_c": "20", "b:main_s": "0", "c:main_s": "0"} {
		text += fmt.Sprintf("<oadrReportPayload><rID>%s</rID><payloadFloat><value>%s</value></payloadFloat></oadrReportPayload>", point, value)
	}
	m.send("oadrUpdateReport", text+"</interval></intervals></oadrReport>", "oadrUpdatedReport")
}

func (m *maker) optIn(id string, number int) {
	m.send("oadrCreatedEvent", fmt.Sprintf("<eiCreatedEvent><eventResponses><eventResponse><responseCode>200</responseCode><qualifiedEventID><eventID>%s</eventID>"+
		"<modificationNumber>%d</modificationNumber></qualifiedEventID><optType>optIn</optType></eventResponse></eventResponses></eiCreatedEvent>", id, number), "oadrResponse")
}

func (m *maker) look() []account.Shown { return must(m.Look(m.Context(), []int{0, 1})) }

func (m *maker) write(version protocol.Version, until protocol.Minute) {
	must(0, m.Write(m.Context(), 0, device.Entry{Version: version, Hold: protocol.Hold{From: begins + 10, Until: begins + until, Offset: 150}}))
}

// expect takes the version that the first thermostat should show, zero for none, or -1 for no view.
func (m *maker) expect(when string, version int) {
	m.Helper()
	view, got := m.look()[0].View, -1
	if view != nil {
		if got = 0; len(view.Entries) > 0 {
			got = int(view.Entries[len(view.Entries)-1].Version) * len(view.Entries)
		}
	}
	if got != version {
		m.Errorf("%s it shows %+v", when, view)
	}
}

func TestAHoldShowsOnlyOnceTheClientHasOptedInToItsLastModification(t *testing.T) {
	m := newMaker(t)
	m.expect("at first", 0)
	m.write(1, 100)
	m.expect("before a poll", -1)
	id := m.send("oadrPoll", "", "oadrDistributeEvent").Events[0].ID
	m.restart()
	m.read("21")
	m.expect("after a crash, with no answer", -1)
	m.send("oadrPoll", "", "oadrDistributeEvent")
	m.optIn(id, 0)
	m.expect("with an answer", 1)
	m.send("oadrPoll", "", "oadrResponse")

	m.write(2, 60)
	if e := m.send("oadrPoll", "", "oadrDistributeEvent").Events; len(e) != 1 || e[0].ID != id || e[0].Number != 1 || e[0].Duration != "PT50M" {
		t.Fatalf("a moved end is %+v", e)
	}
	m.optIn(id, 0)
	m.expect("with a late answer to the old end", -1)
	m.optIn(id, 1)
	m.expect("with an answer to the new one", 2)

	must(0, m.Remove(t.Context(), 0, m.look()[0].View.Entries[0]))
	if e := m.send("oadrRequestEvent", "", "oadrDistributeEvent").Events; len(e) != 1 || e[0].Status != "cancelled" {
		t.Fatalf("a removal is %+v", e)
	}
	m.optIn(id, 2)
	m.expect("once it is cancelled", 0)
}

func TestAChangeThatIsNotPolledInTimeIsNeverSent(t *testing.T) {
	m := newMaker(t)
	m.write(1, 100)
	id := m.send("oadrPoll", "", "oadrDistributeEvent").Events[0].ID
	m.optIn(id, 0)
	m.write(2, 20)
	m.pass(2 * protocol.OneMinute)
	if _, err := m.Survey(t.Context()); faultOf(err) != protocol.FaultCloudDown {
		t.Errorf("a silent client gave %v", err)
	}
	m.send("oadrPoll", "", "oadrResponse")
	m.expect("when the client is back", -1)
	m.vouch()
	m.expect("on the dispatcher's word", 1)
	m.send("oadrCreateOpt", "<optID>1</optID><optType>optOut</optType><qualifiedEventID><eventID>"+id+"</eventID><modificationNumber>0</modificationNumber></qualifiedEventID>", "oadrCreatedOpt")
	m.expect("after an override", 0)
}

func faultOf(err error) protocol.Fault {
	if f, explained := errors.AsType[*driver.Failure](err); explained {
		return f.Fault
	}
	return 0
}

func TestAServerThatHasLostItsEventsCancelsNone(t *testing.T) {
	m := newMaker(t)
	must(0, os.Remove(m.config.StatePath))
	m.restart()
	m.send("oadrPoll", "", "oadrRequestReregistration")
	m.restart()
	m.send("oadrCreatePartyRegistration", "<oadrProfileName>2.0b</oadrProfileName>", "oadrCreatedPartyRegistration")
	m.send("oadrRequestEvent", "", "503 Service Unavailable")
	if _, err := m.Survey(t.Context()); faultOf(err) != protocol.FaultCloudLogin {
		t.Errorf("meanwhile a survey gave %v", err)
	}
	m.pass(25 * protocol.Hour)
	m.send("oadrPoll", "", "oadrResponse")
	m.vouch()
	m.send("oadrRequestEvent", "", "oadrDistributeEvent")
}

// hold takes the first thermostat through a new version, up to its acknowledgement. With no end, its hold is removed.
func (m *maker) hold(version protocol.Version, until protocol.Minute) {
	if m.acknowledged = (protocol.Acknowledged{Version: version}); until == 0 {
		must(0, m.Remove(m.Context(), 0, m.look()[0].View.Entries[0]))
	} else {
		m.write(version, until)
		m.acknowledged.Hold = protocol.Hold{From: begins + 10, Until: begins + until, Offset: 150}
	}
	e := m.send("oadrPoll", "", "oadrDistributeEvent").Events[0]
	m.optIn(e.ID, e.Number)
}

func TestAServerFromAStaleCopyDistributesNothingUntilWhatItMissedIsOver(t *testing.T) {
	ends := []protocol.Minute{100, 60, 0} // a hold, its end moved, and its removal
	for copied := range ends {
		for reached := copied + 1; reached <= len(ends); reached++ {
			m := newMaker(t)
			var stale []byte
			for i, until := range ends[:reached] {
				if i == copied {
					stale = must(os.ReadFile(m.config.StatePath))
				}
				m.hold(protocol.Version(i+1), until)
			}
			must(0, os.WriteFile(m.config.StatePath, stale, 0o600))
			m.reopen()
			m.send("oadrRequestEvent", "", "503 Service Unavailable")
			if m.vouch(); copied > 0 || reached < len(ends) { // or else neither has a hold
				m.send("oadrRequestEvent", "", "503 Service Unavailable")
				if _, err := m.Survey(t.Context()); faultOf(err) != protocol.FaultCloudLogin {
					t.Errorf("a copy from step %d of %d gave %v", copied, reached, err)
				}
			}
			m.pass(105 * protocol.OneMinute)
			m.send("oadrPoll", "", "oadrResponse")
			m.vouch()
			m.send("oadrRequestEvent", "", "oadrDistributeEvent")
		}
	}
}

func TestATwinThatTheClientTurnsToAsksTheDispatcherAgain(t *testing.T) {
	m := newMaker(t)
	m.pass(5 * protocol.OneMinute)
	m.send("oadrRequestEvent", "", "503 Service Unavailable")
	if shown := must(m.Survey(t.Context())); !shown[0].Doubted || !shown[1].Doubted {
		t.Errorf("it asks nothing: %+v", shown)
	}
	m.acknowledged = protocol.Acknowledged{Version: 1, Hold: protocol.Hold{From: begins + 10, Until: begins + 100, Offset: 150}}
	m.vouch()
	m.send("oadrRequestEvent", "", "503 Service Unavailable")
}

func TestNoLateWordOrOverrideMakesAServerSeemStale(t *testing.T) {
	m := newMaker(t)
	m.hold(1, 100)
	late := m.acknowledged
	m.hold(2, 60)
	m.restart()
	m.Vouch(0, late)
	id := m.send("oadrRequestEvent", "", "oadrDistributeEvent").Events[0].ID
	m.send("oadrCreateOpt", "<optID>1</optID><optType>optOut</optType><qualifiedEventID><eventID>"+id+"</eventID></qualifiedEventID>", "oadrCreatedOpt")
	m.restart()
	m.send("oadrRequestEvent", "", "oadrDistributeEvent")
}

func TestADeviceThatTheDispatcherDoesNotKnowHoldsTheRestUpForAMinute(t *testing.T) {
	m := newMaker(t)
	m.reopen()
	m.Vouch(0, protocol.Acknowledged{})
	m.pass(40 * protocol.Second)
	m.send("oadrRequestEvent", "", "503 Service Unavailable")
	m.pass(20 * protocol.Second)
	m.send("oadrRequestEvent", "", "oadrDistributeEvent")
}

func TestAWeeksLowestSetpointStandsForTheSchedule(t *testing.T) {
	m := newMaker(t)
	m.pass(5 * protocol.OneMinute)
	m.readAt("20", "13")
	for _, want := range []protocol.CentiC{1300, 1300, 1300, 1300, 1300, 1300, 1300, 2100} {
		m.send("oadrCreatedReport", "", "oadrResponse") // any change stores it
		m.pass(24 * protocol.Hour)
		m.restart()
		if m.read("21"); m.look()[0].View.Lowest != want {
			t.Fatalf("it shows %+v, and not %d", m.look()[0].View, want)
		}
	}
}

func TestReadingsAreAskedForAndABadOneCostsOnlyItsThermostat(t *testing.T) {
	m := newMaker(t)
	describe := func(rID string) string {
		return "<oadrReportDescription><rID>" + rID + "</rID><readingType>Direct Read</readingType></oadrReportDescription>"
	}
	m.send("oadrRegisterReport", "<oadrReport>"+describe("a:indoor_c")+describe("a:humidity")+describe("c:main_s")+
		"<reportSpecifierID>s</reportSpecifierID><reportName>METADATA_TELEMETRY_USAGE</reportName></oadrReport>", "oadrRegisteredReport")
	if points := m.send("oadrPoll", "", "oadrCreateReport").Points; len(points) != 1 || points[0] != "a:indoor_c" {
		t.Errorf("it asks for %v", points)
	}
	m.send("oadrCreatedReport", "", "oadrResponse")
	m.pass(5 * protocol.OneMinute)
	m.read("NaN")
	if shown := m.look(); shown[0].Fault != protocol.FaultCloudGarbled || len(shown[1].Readings) != 2 {
		t.Errorf("%+v", shown)
	}
	m.read("20.25")
	if r := m.look()[0].Readings; len(r) != 2 || r[1].Indoor != 2025 || r[1].Setpoint != 2100 || r[1].Main-r[0].Main != 90*protocol.Second {
		t.Errorf("%+v", r)
	}
	m.pass(2 * protocol.OneMinute)
	m.send("oadrPoll", "<unclosed>", "400 Bad Request")
	if _, err := m.Survey(t.Context()); faultOf(err) != protocol.FaultCloudGarbled {
		t.Errorf("a client that sends only nonsense gave %v", err)
	}
}

func TestOnlyTheAccountsOwnClientIsServed(t *testing.T) {
	m := newMaker(t)
	if response, err := m.post(m.clientWith(certificate()), "<oadrPayload/>"); err == nil {
		response.Body.Close()
		t.Error("a client with another certificate was answered")
	}
}
