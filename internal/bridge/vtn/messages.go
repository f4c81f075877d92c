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
	"strings"
	"text/template"
	"time"

	"northmere.example/rebound/internal/base/durable"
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
	OptID string `xml:"optID"`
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
		RID   string `xml:"rID"`
		Value string `xml:"payloadFloat>value"`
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
	codeOK          = 200
	codeNotAllowed  = 451
	codeUnsupported = 453
	codeNotKnown    = 463
)

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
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
		s.doubt()
	}
	if s.heardAt = now; m.XMLName.Local == "oadrRequestEvent" && s.state.Registration != "" && !s.mayDistribute(now) {
		return nil, http.StatusServiceUnavailable, errors.New("the server may not know all your events; keep those that you have, and try again")
	}
	answer := &reply{name: "oadrResponse", Code: codeOK, Now: now, Request: m.RequestID, OwnRequest: rand.Text()}
	if s.register(m, answer, now) {
		s.converse(m, answer, now)
	}
	if answer.stores {
		if err := durable.WriteTwice(s.config.StatePath, &s.state); err != nil {
			s.heardAt = now.Add(-silentAfter)
			s.config.Log.Error("could not save the events, so none is distributed", "error", err)
			return nil, http.StatusServiceUnavailable, errors.New("the server cannot save its events")
		}
	}
	return answer, 0, nil
}

// register deals with registration, and reports whether the message is another, from a client that is registered.
func (s *Server) register(m *message, answer *reply, now protocol.Instant) bool {
	kind := m.XMLName.Local
	fresh := kind == "oadrQueryRegistration" || kind == "oadrCreatePartyRegistration" && m.Registration == ""
	if s.state.Registration == "" && !fresh && s.state.MuteUntil == 0 {
		s.state.MuteUntil, answer.stores = (now.Minute() + protocol.Horizon).Start(), true
	}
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
	case s.state.Registration != "":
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
		answer.name, answer.stores, answer.Events, s.distributedAt = "oadrDistributeEvent", true, s.state.distribute(now), now
	}
	switch m.XMLName.Local {
	case "oadrPoll":
		if s.mayDistribute(now) && s.state.hasNews(now, s.distributedAt) {
			distribute()
		} else if len(s.state.Wanted) > 0 {
			answer.name, answer.Reports = "oadrCreateReport", s.state.Wanted
		}
	case "oadrRequestEvent":
		answer.Solicited, answer.Request = true, m.EventRequest
		distribute()
	case "oadrCreatedEvent":
		for _, o := range m.Answers {
			s.takeOpinion(o)
		}
		answer.stores = true
	case "oadrCreateOpt": // a resident's override
		answer.name, answer.OptID, answer.stores = "oadrCreatedOpt", m.OptID, true
		if m.Code = "200"; m.Event == "" {
			answer.Code = codeNotAllowed
		} else {
			s.takeOpinion(m.opinion)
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

// takeOpinion passes over an error, which does not say what the thermostat has.
func (s *Server) takeOpinion(o opinion) {
	if opt := strings.TrimSpace(o.Opt); strings.HasPrefix(strings.TrimSpace(o.Code), "2") && (opt == "optIn" || opt == "optOut") {
		if position, known := s.positions[s.state.answer(strings.TrimSpace(o.Event), o.Number, opt == "optIn")]; known {
			s.resources[position].revision++
		}
	}
}
