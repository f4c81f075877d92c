package ocpp

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"northmere.example/rebound/internal/hub/driver"
)

// The types of message.
const (
	typeCall = iota + 2
	typeResult
	typeError
)

const (
	maxMessageBytes = 256 << 10
	// A charger that has lost power closes nothing, so it is pinged.
	pingEvery, lostAfter = 10 * time.Second, 25 * time.Second
)

var (
	errLost   = errors.New("the connection was lost")
	errSilent = errors.New("the charger did not answer")
	// errRefused is a CALLERROR.
	errRefused        = errors.New("the charger answered with an error")
	errNotImplemented = errors.New("NotImplemented")
)

// session is one connection, on which either side has one call open at a time.
type session struct {
	conn    *websocket.Conn
	writing sync.Mutex
	answers chan frame
	ended   chan struct{}
}

// frame is any message. Name is a call's action, or an error's code.
type frame struct {
	kind     int
	id, name string
	payload  json.RawMessage
}

func newSession(conn *websocket.Conn) *session {
	return &session{conn: conn, answers: make(chan frame, 4), ended: make(chan struct{})}
}

func parse(data []byte) (f frame, ok bool) {
	var third json.RawMessage
	if json.Unmarshal(data, &[]any{&f.kind, &f.id, &third, &f.payload}) != nil {
		return f, false
	}
	if f.kind == typeResult {
		f.payload = third
		return f, true
	}
	return f, (f.kind == typeCall || f.kind == typeError) && json.Unmarshal(third, &f.name) == nil
}

func (s *session) write(parts ...any) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	data, err := json.Marshal(parts)
	if err != nil {
		return err
	}
	return errors.Join(s.conn.SetWriteDeadline(time.Now().Add(driver.Patience)), s.conn.WriteMessage(websocket.TextMessage, data))
}

// serve answers the charger's calls until the connection ends. It calls heard at each sign of life.
func (s *session) serve(answer func(action string, payload []byte) (any, error), heard func()) {
	defer close(s.ended)
	defer s.conn.Close()
	alive := func(string) error { return s.conn.SetReadDeadline(time.Now().Add(lostAfter)) }
	heard()
	s.conn.SetReadLimit(maxMessageBytes)
	s.conn.SetPongHandler(func(string) error { heard(); return alive("") })
	go s.ping()
	for err := alive(""); err == nil; err = errors.Join(err, alive("")) {
		var data []byte
		if _, data, err = s.conn.ReadMessage(); err == nil {
			heard()
		}
		switch f, ok := parse(data); {
		case !ok: // the standard has it ignored
		case f.kind == typeCall:
			err = s.reply(f, answer)
		case len(s.answers) < cap(s.answers):
			s.answers <- f
		}
	}
}

func (s *session) reply(call frame, answer func(string, []byte) (any, error)) error {
	result, err := answer(call.name, call.payload)
	switch {
	case errors.Is(err, errNotImplemented):
		return s.write(typeError, call.id, err.Error(), "", struct{}{})
	case err != nil:
		return s.write(typeError, call.id, "FormationViolation", err.Error(), struct{}{})
	}
	return s.write(typeResult, call.id, result)
}

func (s *session) ping() {
	for pings := time.Tick(pingEvery); ; {
		select {
		case <-s.ended:
			return
		case <-pings:
			_ = s.conn.WriteControl(websocket.PingMessage, nil, time.Now().Add(driver.Patience)) // the read deadline finds a failure
		}
	}
}

func (s *session) open() bool {
	select {
	case <-s.ended:
		return false
	default:
		return true
	}
}

// call makes a request, and decodes its answer into result. Calls must come one at a time.
func (s *session) call(ctx context.Context, action string, request, result any) error {
	ctx, cancel := context.WithTimeout(ctx, driver.Patience)
	defer cancel()
	for len(s.answers) > 0 {
		<-s.answers // to calls that were given up
	}
	id := rand.Text()
	for err := s.write(typeCall, id, action, request); ; {
		if err != nil {
			return fmt.Errorf("%s: %w", action, err)
		}
		select {
		case <-ctx.Done():
			err = errSilent
		case <-s.ended:
			err = errLost
		case f := <-s.answers:
			if f.id == id && f.kind == typeError {
				err = fmt.Errorf("%w, %s", errRefused, f.name)
			} else if f.id == id {
				if err = json.Unmarshal(f.payload, result); err == nil {
					return nil
				}
			}
		}
	}
}

// ask makes a request whose answer is a status.
func (s *session) ask(ctx context.Context, action string, request any) (string, error) {
	var answer struct{ Status string }
	err := s.call(ctx, action, request, &answer)
	return answer.Status, err
}
