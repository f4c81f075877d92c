package vtn

import (
	"bytes"
	"cmp"
	"crypto/rand"
	_ "embed"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"text/template"
	"time"

	"northmere.example/rebound/protocol"
)

// longestMessage has room for a quarter hour's readings of 20,000 thermostats.
const longestMessage = 128 << 20

//go:embed messages.xml
var messagesXML string

func stamp(at protocol.Instant) string { return at.Time().Format(time.RFC3339) }

var messages = template.Must(template.New("").Funcs(template.FuncMap{
	"stamp": stamp, "minutes": func(h protocol.Hold) protocol.Minute { return h.Until - h.From }, "poll": pollEvery.Seconds,
}).Parse(messagesXML))

// payload is what is used of any message from the client. Namespaces are ignored.
type payload struct {
	Signed struct {
		Message message `xml:",any"`
	} `xml:"oadrSignedObject"`
}

type message struct {
	XMLName      xml.Name
	RequestID    string    `xml:"requestID"`
	EventRequest string    `xml:"eiRequestEvent>requestID"`
	Registration string    `xml:"registrationID"`
	Profile      string    `xml:"oadrProfileName"`
	Pulls        string    `xml:"oadrHttpPullModel"`
	Answers      []opinion `xml:"eiCreatedEvent>eventResponses>eventResponse"`
	Reports      []report  `xml:"oadrReport"`
	// The rest is of an oadrCreateOpt.
	opinion
	OptID   string `xml:"optID"`
	Created string `xml:"createdDateTime"`
}

// opinion is the client's word on one modification of an event.
type opinion struct {
	Code   string `xml:"responseCode"`
	Event  string `xml:"qualifiedEventID>eventID"`
	Number uint32 `xml:"qualifiedEventID>modificationNumber"`
	Opt    string `xml:"optType"`
}

type report struct {
	Name         string        `xml:"reportName"`
	Specifier    string        `xml:"reportSpecifierID"`
	Descriptions []description `xml:"oadrReportDescription"`
	Intervals    []interval    `xml:"intervals>interval"`
}

type description struct {
	RID         string `xml:"rID" json:"rid"`
	ReadingType string `xml:"readingType" json:"reading_type"`
}

type interval struct {
	Start    string `xml:"dtstart>date-time"`
	Duration string `xml:"duration>duration"`
	Payloads []struct {
		RID     string `xml:"rID"`
		Value   string `xml:"payloadFloat>value"`
		Quality string `xml:"oadrDataQuality"`
	} `xml:"oadrReportPayload"`
}

// reply fills a template of messages.xml.
type reply struct {
	name string
	// stores says that the state must be durable before it is sent.
	stores bool

	Code                int
	Now                 protocol.Instant
	Request, OwnRequest string
	Registration, OptID string
	Solicited           bool
	Events              []distributed
	Reports             []wantedReport
}

// OpenADR's codes.
const (
	codeOK            = 200
	codeOutOfSequence = 450
	codeNotAllowed    = 451
	codeUnsupported   = 453
	codeNotKnown      = 463
)

// ServeHTTP answers one of the client's messages.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var p payload
	err := xml.NewDecoder(http.MaxBytesReader(w, r.Body, longestMessage)).Decode(&p)
	if err == nil && p.Signed.Message.XMLName.Local == "" {
		err = errors.New("it has no oadrSignedObject")
	}
	s.mu.Lock()
	answer, status, err := s.take(&p.Signed.Message, err)
	s.mu.Unlock()
	var text bytes.Buffer
	if err == nil {
		status, err = http.StatusInternalServerError, messages.ExecuteTemplate(&text, answer.name, answer)
	}
	if err != nil {
		http.Error(w, err.Error(), status)
		return
	}
	w.Header().Set("Content-Type", "application/xml")
	w.Header().Set("Content-Length", fmt.Sprint(text.Len())) // OpenADR forbids chunks
	_, _ = w.Write(text.Bytes())                             // the client asks again
}

// take returns the answer to a message, or an HTTP status and its reason.
func (s *Server) take(m *message, unreadable error) (*reply, int, error) {
	now := s.now()
	if now == 0 {
		return nil, http.StatusServiceUnavailable, errors.New("the server has yet to be told the time; try again")
	}
	if s.garbled = nil; unreadable != nil {
		s.garbled = fmt.Errorf("the client's message cannot be read: %w", unreadable)
		return nil, http.StatusBadRequest, s.garbled
	}
	if now.Sub(s.heardAt) >= silentAfter {
		s.doubt(now)
	}
	if s.heardAt = now; s.mustWait(m, now) {
		return nil, http.StatusServiceUnavailable, errors.New("the server may not know all your events; keep those that you have, and try again")
	}
	answer := &reply{name: "oadrResponse", Code: codeOK, Now: now, Request: m.RequestID, OwnRequest: rand.Text()}
	if s.register(m, answer) {
		s.converse(m, answer, now)
	}
	if answer.stores || s.lowered && now.Sub(s.savedAt) >= lowestWait {
		s.save()
	}
	return answer, 0, nil
}

// mustWait reports whether a message needs events that the state may lack: it asks for them all, or opts out of one that may be unknown.
func (s *Server) mustWait(m *message, now protocol.Instant) bool {
	if s.mayDistribute(now) {
		return false
	}
	return m.XMLName.Local == "oadrRequestEvent" && s.state.Registration != "" || slices.ContainsFunc(append(m.Answers, m.opinion), func(o opinion) bool {
		position, known := s.positions[o.resource()]
		return known && o.is("optOut") && !s.resources[position].vouched && (s.resources[position].stale || s.state.find(o.resource(), o.id()) == nil)
	})
}

// register deals with registration, and reports whether the message is another, from a client that is registered.
func (s *Server) register(m *message, answer *reply) bool {
	kind := m.XMLName.Local
	switch answer.Registration = s.state.Registration; {
	case kind == "oadrQueryRegistration":
		answer.name = "oadrCreatedPartyRegistration"
	case kind == "oadrCreatePartyRegistration":
		if answer.name = "oadrCreatedPartyRegistration"; strings.TrimSpace(m.Profile) != "2.0b" || m.Pulls == "false" || m.Pulls == "0" {
			answer.Code = codeUnsupported
			return false
		}
		s.state.Registration = cmp.Or(s.state.Registration, rand.Text())
		answer.Registration, answer.stores = s.state.Registration, true
	case kind == "oadrCancelPartyRegistration": // its events stand, and so does its place
		answer.name = "oadrCanceledPartyRegistration"
	case s.state.Registration != "", kind == "oadrCreatedEvent", kind == "oadrCreateOpt": // a resident's override is never turned away
		return true
	case kind == "oadrPoll":
		answer.name = "oadrRequestReregistration"
	default:
		answer.Code = codeNotKnown
	}
	return false
}

func (s *Server) converse(m *message, answer *reply, now protocol.Instant) {
	distribute := func() {
		answer.name, answer.stores, answer.Events = "oadrDistributeEvent", true, s.distribute(now)
	}
	switch m.XMLName.Local {
	case "oadrPoll":
		switch news, urgent := s.state.news(now, s.distributedAt); {
		case (news || s.state.Partial) && s.mayDistribute(now), s.cannotWait(urgent, now):
			distribute()
		case len(s.state.Wanted) > 0:
			answer.name, answer.Reports = "oadrCreateReport", s.state.Wanted
		case s.lacksOffer(now):
			answer.name, s.askedAgain = "oadrRequestReregistration", true
		}
	case "oadrRequestEvent":
		answer.Solicited, answer.Request = true, m.EventRequest
		distribute()
	case "oadrCreatedEvent":
		for _, o := range m.Answers {
			s.takeOpinion(o, 0, now)
		}
		answer.stores = true
	case "oadrCreateOpt": // a resident's override
		answer.name, answer.OptID, answer.stores = "oadrCreatedOpt", m.OptID, true
		if m.Code = "200"; m.Event == "" {
			answer.Code = codeNotAllowed
		} else {
			s.takeOpinion(m.opinion, m.madeAt(now), now)
		}
	case "oadrCancelOpt":
		answer.name, answer.OptID = "oadrCanceledOpt", m.OptID
	case "oadrRegisterReport":
		answer.name, answer.stores, s.state.Wanted = "oadrRegisteredReport", true, s.wanted(m.Reports)
	case "oadrCreatedReport":
		answer.stores, s.state.Wanted = true, nil
	case "oadrUpdateReport":
		answer.name = "oadrUpdatedReport"
		s.takeReports(m.Reports, now)
	case "oadrResponse", "oadrRegisteredReport", "oadrCanceledReport", "oadrCanceledPartyRegistration":
	default:
		answer.Code = codeUnsupported
	}
}

func (o *opinion) id() string { return strings.TrimSpace(o.Event) }

func (o *opinion) resource() string {
	resource, _, _ := strings.Cut(o.id(), ":")
	return resource
}

func (o *opinion) is(opt string) bool { return strings.TrimSpace(o.Opt) == opt }

// madeAt returns when the client says that it made a message, if that is credible, or else now.
func (m *message) madeAt(now protocol.Instant) protocol.Instant {
	if at, err := time.Parse(time.RFC3339, strings.TrimSpace(m.Created)); err == nil && protocol.InstantOf(at).Minute() > now.Minute()-2*protocol.Horizon {
		return min(protocol.InstantOf(at), now)
	}
	return now
}

// takeOpinion takes one that a resident's override made at some time, or with zero one that answers a distribution.
func (s *Server) takeOpinion(o opinion, madeAt, now protocol.Instant) {
	resource, code := o.resource(), strings.TrimSpace(o.Code)
	position, listed := s.positions[resource]
	s.state.live(resource, now)
	e, succeeded := s.state.find(resource, o.id()), strings.HasPrefix(code, "2")
	if (e == nil || e.Gone && e.Rebuilt && e.DismissedAt == 0) && listed && succeeded && o.is("optOut") {
		e = s.state.standIn(resource, o.id(), madeAt, now)
	}
	if e == nil {
		return
	}
	switch {
	case succeeded && o.is("optIn"), succeeded && o.is("optOut") && madeAt == 0 && e.Told.Cancelled && e.current(o.Number):
		s.state.optIn(e, o.Number) // either answer to a cancellation says that the hold is gone
	case succeeded && o.is("optOut"):
		// An answer has no time, and may have been kept through an outage.
		e.optOut(cmp.Or(madeAt, min(now, e.Latest.Start()-1)))
	case code == strconv.Itoa(codeOutOfSequence) && e.overtake(o.Number, s.doubtedAt, now): // if it is unanswered, it is sent again
	case strings.HasPrefix(code, "4") && s.state.refuse(resource, e, o.Number, now) && listed:
		s.resources[position].refusal = fmt.Errorf("the client answered event %s with the code %.10q", e.ID, code)
	}
	if listed {
		s.resources[position].revision++
	}
}
