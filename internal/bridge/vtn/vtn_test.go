package vtn_test

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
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
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/bridge/account"
	"northmere.example/rebound/internal/bridge/driver"
	"northmere.example/rebound/internal/bridge/vtn"
	"northmere.example/rebound/internal/verify/knownbug"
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
	return certificateFor(must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)))
}

func certificateFor(key crypto.Signer) tls.Certificate {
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

func (m *maker) optIn(id string, number int) { m.respond(id, number, 200, "optIn") }

func (m *maker) respond(id string, number, code int, opt string) {
	m.send("oadrCreatedEvent", fmt.Sprintf("<eiCreatedEvent><eventResponses><eventResponse><responseCode>%d</responseCode><qualifiedEventID><eventID>%s</eventID>"+
		"<modificationNumber>%d</modificationNumber></qualifiedEventID><optType>%s</optType></eventResponse></eventResponses></eiCreatedEvent>", code, id, number, opt), "oadrResponse")
}

func (m *maker) look() []account.Shown { return must(m.Look(m.Context(), []int{0, 1})) }

func (m *maker) write(version protocol.Version, until protocol.Minute) {
	must(0, m.Write(m.Context(), 0, device.Entry{Version: version, Hold: protocol.Hold{From: begins + 10, Until: begins + until, Offset: 150}}))
}

// expect takes the version that the first thermostat should show, zero for none, or -1 for an unsure view.
func (m *maker) expect(when string, version int) {
	m.Helper()
	view, got := m.look()[0].View, -1
	if !view.Unsure {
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

	must(0, m.Remove(t.Context(), 0, m.look()[0].View.Entries[0], 0))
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

// expectEvents takes the status and length of each event that the client should get if it asks for them all.
func (m *maker) expectEvents(when string, want ...string) heard {
	m.Helper()
	return m.expectFor("oadrRequestEvent", when, want...)
}

func (m *maker) expectFor(kind, when string, want ...string) heard {
	m.Helper()
	h := m.send(kind, "", "oadrDistributeEvent")
	var got []string
	for _, e := range h.Events {
		got = append(got, e.Status+" "+e.Duration)
	}
	if !slices.Equal(got, want) {
		m.Errorf("%s the events are %q, and not %q", when, got, want)
	}
	return h
}

func TestAServerThatHasLostItsEventsCancelsNone(t *testing.T) {
	for name, lose := range map[string]func(string) error{"lost": os.Remove, "damaged": func(path string) error { return os.WriteFile(path, []byte("x"), 0o600) }} {
		m := newMaker(t)
		m.hold(1, 100)
		must(0, lose(m.config.StatePath))
		m.reopen()
		m.send("oadrPoll", "", "oadrRequestReregistration")
		m.reopen()
		m.send("oadrCreatePartyRegistration", "<oadrProfileName>2.0b</oadrProfileName>", "oadrCreatedPartyRegistration")
		m.Vouch(1, protocol.Acknowledged{})
		for range 5 { // the other's shard is down
			m.pass(50 * protocol.Second)
			m.send("oadrRequestEvent", "", "503 Service Unavailable")
		}
		if m.read("21"); m.look()[0].Unfit != protocol.FaultCloudLogin {
			t.Errorf("%s: meanwhile it shows %+v", name, m.look()[0])
		}
		m.vouch()
		m.expect(name, 1)
		m.expectEvents(name, "far PT90M")
	}
}

// hold takes the first thermostat through a new version, up to its acknowledgement. With no end, its hold is removed.
func (m *maker) hold(version protocol.Version, until protocol.Minute) {
	if m.acknowledged = (protocol.Acknowledged{Version: version}); until == 0 {
		must(0, m.Remove(m.Context(), 0, m.look()[0].View.Entries[0], 0))
	} else {
		m.write(version, until)
		m.acknowledged.Hold = protocol.Hold{From: begins + 10, Until: begins + until, Offset: 150}
	}
	e := m.send("oadrPoll", "", "oadrDistributeEvent").Events[0]
	m.optIn(e.ID, e.Number)
}

func TestAServerFromAStaleCopyDistributesOnlyWhatIsBooked(t *testing.T) {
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
			m.vouch()
			want := [][]string{{"far PT90M"}, {"far PT50M"}, nil}[reached-1]
			for _, e := range m.expectEvents(fmt.Sprintf("from step %d of %d", copied, reached), want...).Events {
				if copied > 0 && e.Number < reached {
					t.Errorf("the client has had modification %d", e.Number)
				}
			}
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
	m.expectEvents("once it is told", "far PT90M")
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
		m.wait(1)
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
	if shown := m.look(); shown[0].Unfit != protocol.FaultCloudGarbled || shown[1].Unfit != 0 || len(shown[1].Readings) != 2 {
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

// wait lets minutes pass, in which the client is in touch but does not poll.
func (m *maker) wait(minutes int) {
	for range 2 * minutes {
		m.pass(30 * protocol.Second)
		m.send("oadrResponse", "", "oadrResponse")
	}
}

func (m *maker) remove(landBy protocol.Minute) {
	must(0, m.Remove(m.Context(), 0, m.look()[0].View.Entries[0], landBy))
}

func TestALostCancellationIsRepeatedOnlyWhileItIsBookedOrWantedHoweverLate(t *testing.T) {
	for landBy, late := range map[protocol.Minute]string{begins + 10: "active PT90M", 0: "cancelled PT90M"} {
		m := newMaker(t)
		m.hold(1, 100)
		m.remove(landBy)
		first := m.send("oadrPoll", "", "oadrDistributeEvent").Events[0]
		m.wait(2)
		if again := m.expectEvents("in time", "cancelled PT90M").Events[0]; again.Number == first.Number {
			t.Error("a modification that ends an event is sent twice")
		}
		m.wait(40)
		e := m.expectEvents("in the hold", late).Events[0]
		m.expect("with no answer", -1)
		m.optIn(e.ID, e.Number)
		m.expect("with one", map[bool]int{true: 1}[landBy != 0])
	}
}

func TestAHoldIsTakenAwayWithNoAnswerNoReadingAndNoDispatcher(t *testing.T) {
	m := newMaker(t)
	m.write(1, 100)
	m.send("oadrPoll", "", "oadrDistributeEvent")
	m.pass(40 * protocol.OneMinute)
	m.send("oadrPoll", "", "oadrResponse")
	m.readAt("NaN", "12.5")
	if m.wait(2); !m.look()[0].View.Unsure || m.look()[0].View.Setpoint != 1250 {
		t.Fatalf("it shows %+v", m.look()[0].View)
	}
	m.remove(0)
	if e := m.send("oadrPoll", "", "oadrDistributeEvent").Events; len(e) != 1 || e[0].Status != "cancelled" {
		t.Errorf("it sends %+v", e)
	}
}

func TestAnUrgentRemovalFromACopyCancelsNoOtherHold(t *testing.T) {
	m := newMaker(t)
	m.hold(1, 100)
	m.config.Copied = true
	m.reopen()
	m.read("21")
	m.Vouch(0, m.acknowledged)
	m.wait(5)
	m.remove(0)
	m.send("oadrPoll", "", "oadrResponse")
	m.Vouch(1, protocol.Acknowledged{Version: 1, Hold: protocol.Hold{From: begins + 20, Until: begins + 50, Offset: 150}})
	m.expectEvents("once every booking is known", "cancelled PT90M", "far PT30M")
}

// standBy goes on from a copy, with no servers, until a removal has waited for them long enough.
func (m *maker) standBy() {
	m.config.Copied = true
	m.reopen()
	m.wait(5)
}

func TestWithNoServersACopyKeepsTheLowestFloor(t *testing.T) {
	const waits, sends = "oadrResponse", "oadrDistributeEvent"
	for name, c := range map[string]struct {
		knows, alwaysLow bool
		indoor, want     string
	}{
		"a known hold":                         {true, false, "14", waits},
		"a known hold, near the floor":         {true, false, "13.4", sends},
		"an unknown hold":                      {false, false, "12", waits},
		"an unknown hold, under its own swing": {false, false, "11.6", sends},
		"a room that is always set low":        {false, true, "11.6", waits},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMaker(t)
			if c.knows {
				m.hold(1, 100)
			}
			if c.alwaysLow {
				m.pass(protocol.Hour)
				m.readAt("12.5", "12.5")
				m.pass(48 * protocol.Hour)
				m.read("21")
			}
			m.standBy() // it never reads the usual setpoint
			if m.readAt(c.indoor, "12.5"); c.knows {
				m.remove(0)
			}
			m.send("oadrPoll", "", c.want)
		})
	}
}

func TestACopyThatFreesAColdRoomSendsOnlyHoldsThatTheServersHaveToldOf(t *testing.T) {
	other := protocol.Hold{From: begins + 20, Until: begins + 50, Offset: 150}
	booked := protocol.Acknowledged{Version: 1, Hold: other}
	for name, c := range map[string]struct {
		early       bool
		word        protocol.Acknowledged
		first, last []string
	}{
		"it was taken back":     {false, protocol.Acknowledged{Version: 2}, []string{"cancelled PT90M"}, nil},
		"it proves to stand":    {false, booked, []string{"cancelled PT90M"}, []string{"far PT30M"}},
		"its shard has told so": {true, booked, []string{"cancelled PT90M", "far PT30M"}, []string{"far PT30M"}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMaker(t)
			must(0, m.Write(m.Context(), 1, device.Entry{Version: 1, Hold: other}))
			m.write(1, 100)
			for _, e := range m.send("oadrPoll", "", "oadrDistributeEvent").Events {
				m.optIn(e.ID, e.Number)
			}
			if m.standBy(); c.early {
				m.Vouch(1, c.word)
			}
			m.readAt("13.4", "12.5")
			m.remove(0)
			m.expectFor("oadrPoll", "with no word of the cold room", c.first...)
			m.Vouch(0, protocol.Acknowledged{Version: 2})
			m.Vouch(1, c.word)
			m.expectFor("oadrPoll", "once every booking is known", c.last...)
		})
	}
}

func TestWithNoServersACopyStillKeepsALowHoldInAWarmRoom(t *testing.T) {
	m := newMaker(t)
	m.hold(1, 100)
	m.standBy()
	m.readAt("20", "12.5")
	m.remove(0)
	m.wait(25)
	m.readAt("20", "12.5")
	m.remove(0)
	sent := m.send("oadrPoll", "", "oadrResponse")
	knownbug.Expect(t, "standby_keeps_hold_below_lowest_floor", len(sent.Events) == 0, "the poll is answered with %s", sent.XMLName.Local)
}

func TestAStandbySendsATakeBackThatCanStillLandInPlaceOfTheHold(t *testing.T) {
	for freeBy, later := range map[protocol.Minute]string{25: "active PT90M", 130: "cancelled PT90M"} {
		m := newMaker(t)
		m.hold(1, 100)
		word := m.acknowledged
		m.hold(2, 0)
		word.Issued, word.Offered, word.Booked, word.BookedIn, word.FreeBy = 2, 2, word.Hold, 1, begins+freeBy
		m.acknowledged, m.config.Copied = word, true
		m.wait(15)
		m.restart()
		m.expectEvents("from the standby", "cancelled PT90M")
		m.wait(11)
		m.expectEvents("with no answer", later)
	}
}

func TestAStandbyStillHoldsARoomWhoseTakeBackIsUnanswered(t *testing.T) {
	m := newMaker(t)
	m.hold(1, 100)
	word := m.acknowledged
	m.hold(2, 0)
	word.Issued, word.Offered, word.Booked, word.BookedIn, word.FreeBy = 2, 2, word.Hold, 1, begins+10
	m.acknowledged, m.config.Copied = word, true
	m.wait(15)
	m.restart()
	sent := m.send("oadrRequestEvent", "", "oadrDistributeEvent").Events
	knownbug.Expect(t, "standby_holds_cancelled_homes", len(sent) == 1 && sent[0].Status == "active", "the client is sent %+v", sent)
}

func TestAChangeAfterAStandbyOvertakesItsNumbers(t *testing.T) {
	for want, change := range map[string]func(*maker){"cancelled PT90M": func(m *maker) { m.remove(0) }, "far PT50M": func(m *maker) { m.write(2, 60) }} {
		m := newMaker(t)
		m.hold(1, 100)
		own := m.config
		m.config.StatePath, m.config.Copied = own.StatePath+".copy", true
		must(0, os.WriteFile(m.config.StatePath, must(os.ReadFile(own.StatePath)), 0o600))
		m.restart()
		had := m.expectEvents("from the standby", "far PT90M").Events[0]
		m.wait(1)
		m.config = own
		m.restart()
		change(m)
		m.respond(had.ID, m.send("oadrPoll", "", "oadrDistributeEvent").Events[0].Number, 450, "optIn")
		m.wait(1)
		if e := m.send("oadrPoll", "", "oadrDistributeEvent").Events[0]; e.Number <= had.Number || e.Status+" "+e.Duration != want {
			t.Errorf("the client has %+v, and is sent %+v", had, e)
		}
	}
}

func TestAnEventThatIsOverIsNotSentAndBlocksNothing(t *testing.T) {
	m := newMaker(t)
	m.write(1, 30)
	id := m.send("oadrPoll", "", "oadrDistributeEvent").Events[0].ID
	m.wait(31)
	m.expectEvents("after its end")
	m.expect("with no answer", 0)
	at := (begins + 13).Start()
	m.send("oadrCreateOpt", "<optType>optOut</optType><createdDateTime>"+at.Time().Format(time.RFC3339)+"</createdDateTime><qualifiedEventID><eventID>"+id+"</eventID></qualifiedEventID>", "oadrCreatedOpt")
	m.restart()
	if d := m.look()[0].View.Dismissed; len(d) != 1 || d[0].At != at || d[0].Version != 1 {
		t.Errorf("a late opt-out shows as %+v", d)
	}
}

func TestARefusedChangeLeavesWhatTheThermostatHad(t *testing.T) {
	m := newMaker(t)
	for had := range 2 {
		if had == 1 {
			m.hold(1, 100)
		}
		m.write(2, 60)
		e := m.send("oadrPoll", "", "oadrDistributeEvent").Events[0]
		m.respond(e.ID, e.Number, 460, "optOut")
		if shown := m.look()[0]; !shown.Rejected || len(shown.View.Dismissed) > 0 {
			t.Errorf("it shows %+v", shown)
		}
		m.expect("after a refusal", had)
		m.wait(2)
		m.send("oadrPoll", "", "oadrResponse")
	}
}

func TestAThermostatsNewIDStopsNoOther(t *testing.T) {
	m := newMaker(t)
	m.hold(1, 100)
	m.config.Resources = []string{"c", "b"}
	m.restart()
	m.read("21")
	must(0, m.Write(t.Context(), 1, device.Entry{Version: 1, Hold: protocol.Hold{From: begins + 20, Until: begins + 50, Offset: 150}}))
	m.expectEvents("with a new id", "far PT90M", "far PT90M", "far PT30M")
	m.wait(6)
	m.expectEvents("later", "far PT90M", "far PT90M", "far PT30M")
	m.send("oadrPoll", "", "oadrRequestReregistration") // it offers readings only then
	m.send("oadrPoll", "", "oadrResponse")
}

func TestReadingsComeInEveryFormThatClientsSend(t *testing.T) {
	m := newMaker(t)
	send := func(ago protocol.Millis, point, value, quality string) {
		m.send("oadrUpdateReport", fmt.Sprintf("<oadrReport><intervals><interval><dtstart><date-time>%s</date-time></dtstart><oadrReportPayload><rID>a:%s</rID>"+
			"<payloadFloat><value>%s</value></payloadFloat><oadrDataQuality>%s</oadrDataQuality></oadrReportPayload></interval></intervals></oadrReport>",
			m.config.Now().Add(-ago).Time().Format(time.RFC3339Nano), point, value, quality), "oadrUpdatedReport")
	}
	for _, c := range []struct {
		ago               protocol.Millis
		setpoint, quality string
		readings          int
	}{{5 * protocol.OneMinute, "21", "", 2}, {0, "21", "Quality Good - Non Specific", 3}, {0, "5", "No Quality - No Value", 3}, {0, "0", "", 3}, {0, "21", "", 4}} {
		m.pass(5 * protocol.OneMinute)
		send(c.ago+7, "main_s", "60", c.quality)
		send(c.ago-3, "indoor_c", "20", c.quality)
		send(c.ago, "setpoint_c", c.setpoint, c.quality)
		if shown := m.look()[0]; len(shown.Readings) != c.readings || shown.Unfit != 0 || shown.View.Lowest != 2100 {
			t.Errorf("after %+v it shows %+v", c, shown)
		}
	}
}

func TestAClientWithOnlyTheStandardsRSASuiteIsServed(t *testing.T) {
	m, key := newMaker(t), must(rsa.GenerateKey(rand.Reader, 2048))
	own := m.http.Transport.(*http.Transport).TLSClientConfig.Certificates[0]
	m.config.Certificate = certificateFor(key)
	m.restart()
	m.http = m.clientWith(own)
	config := m.http.Transport.(*http.Transport).TLSClientConfig
	config.MaxVersion, config.CipherSuites = tls.VersionTLS12, []uint16{tls.TLS_RSA_WITH_AES_128_CBC_SHA256}
	m.send("oadrPoll", "", "oadrResponse")
}

func TestOnlyTheAccountsOwnClientIsServed(t *testing.T) {
	m := newMaker(t)
	if response, err := m.post(m.clientWith(certificate()), "<oadrPayload/>"); err == nil {
		response.Body.Close()
		t.Error("a client with another certificate was answered")
	}
}
