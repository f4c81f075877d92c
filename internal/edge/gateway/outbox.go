package gateway

import (
	"bytes"
	"sync"
	"time"
)

// recipient is a session as the outbox sees it.
type recipient interface {
	path
	deliver(payload []byte)
}

// outbox sends plans as fast as its throttle allows, and holds the rest: the latest for each recipient.
type outbox struct {
	room int

	mu       sync.Mutex
	throttle throttle
	line     []recipient
	plans    map[recipient][]byte // nil unless drain is running
	held     uint64               // since the start
}

// post returns false if there is no room. It does not keep payload.
func (o *outbox) post(to recipient, payload []byte) bool {
	o.mu.Lock()
	if o.plans == nil && o.throttle.admit(time.Now(), to) {
		o.mu.Unlock()
		to.deliver(payload)
		return true
	}
	defer o.mu.Unlock()
	if o.plans == nil {
		o.plans = map[recipient][]byte{}
		go o.drain()
	}
	if o.plans[to] == nil {
		if len(o.line) >= o.room {
			return false
		}
		o.line = append(o.line, to)
		o.held++
	}
	o.plans[to] = bytes.Clone(payload)
	return true
}

func (o *outbox) drain() {
	for {
		switch to, payload, more := o.next(); {
		case to != nil:
			to.deliver(payload)
		case more:
			time.Sleep(bunchTime / 2)
		default:
			return
		}
	}
}

// next returns the plan whose turn has come, if any. Once it finds the line empty, plans bypass it again.
func (o *outbox) next() (to recipient, payload []byte, more bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.line) == 0 {
		o.line, o.plans = nil, nil
		return nil, nil, false
	}
	if o.throttle.admit(time.Now(), o.line[0]) {
		to, o.line = o.line[0], o.line[1:]
		payload = o.plans[to]
		delete(o.plans, to)
	}
	return to, payload, true
}

// totalHeld returns how many plans have had to wait.
func (o *outbox) totalHeld() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.held
}
