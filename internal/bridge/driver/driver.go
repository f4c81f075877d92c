// Package driver is what a bridge needs of each maker's cloud.
package driver

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/bridge/account"
	"northmere.example/rebound/protocol"
)

// Driver speaks to one account. A thermostat is named by its position among those that the driver was opened with.
// Calls may overlap, but no two concern the same thermostat, and none overlaps a survey. Each is one request of the allowance.
type Driver interface {
	// Survey says of every thermostat whether it is online, and its revision.
	Survey(ctx context.Context) ([]account.Shown, error)
	// Look returns what each of some thermostats shows.
	Look(ctx context.Context, thermostats []int) ([]account.Shown, error)
	// Write adds an entry to a thermostat, and Remove takes one that it has shown away. Neither need have landed on return.
	// A driver that repeats a removal must not let it land from landBy on, unless that is zero.
	Write(ctx context.Context, thermostat int, e device.Entry) error
	Remove(ctx context.Context, thermostat int, e device.Entry, landBy protocol.Minute) error
	Close()
}

// Forgetful is a driver that cannot read holds back, and keeps its own record of them.
type Forgetful interface {
	// Vouch takes the dispatcher's word on a thermostat, which a survey asks for with Shown.Doubted. It may overlap any call.
	Vouch(thermostat int, acknowledged protocol.Acknowledged)
	// Excuse says that no word will come, since the servers refuse the thermostat's login.
	Excuse(thermostat int)
}

// Historian is a driver whose cloud keeps a history of each thermostat.
type Historian interface {
	// History returns that of some between two minutes, as far as the cloud has it. No two such calls overlap.
	History(ctx context.Context, thermostats []int, from, until protocol.Minute) ([]account.Shown, error)
}

// Ask carries out an account's request. The error, if any, has the details of the reply's fault.
func Ask(ctx context.Context, d Driver, request *account.Request) (reply account.Reply, err error) {
	historian, recalls := d.(Historian)
	switch e := request.Errand; {
	case request.Surveys():
		reply.Shown, err = d.Survey(ctx)
	case request.Recalls():
		if reply.Shown = make([]account.Shown, len(request.Members)); recalls {
			reply.Shown, err = historian.History(ctx, request.Members, request.From, request.Until)
		}
	case e.Kind == device.Write:
		err = d.Write(ctx, request.Members[0], e.Entry)
	case e.Kind == device.Remove:
		err = d.Remove(ctx, request.Members[0], e.Entry, e.LandBy)
	default:
		reply.Shown, err = d.Look(ctx, request.Members)
	}
	if f, explained := errors.AsType[*Failure](err); explained {
		return f.Reply, err
	} else if err != nil {
		return account.Reply{Fault: protocol.FaultCloudDown}, err
	}
	return reply, nil
}

// Overhear passes the dispatcher's word on to a driver that needs it, if a downlink has any.
func Overhear(d Driver, thermostat int, downlink *protocol.Downlink) {
	if f, forgets := d.(Forgetful); forgets && (downlink.Time != 0 || downlink.Acknowledged.Version != 0) {
		f.Vouch(thermostat, downlink.Acknowledged)
	}
}

// Failure is a request's error, with what it means. Any other error is taken as a cloud that is down, and may have acted.
type Failure struct {
	// Reply has no Shown.
	account.Reply
	Cause error
}

func (f *Failure) Error() string { return f.Cause.Error() }
func (f *Failure) Unwrap() error { return f.Cause }

// Refused returns the failure of a request on which the cloud has surely not acted.
func Refused(fault protocol.Fault, format string, args ...any) *Failure {
	return &Failure{account.Reply{Fault: fault, Unsent: true}, fmt.Errorf(format, args...)}
}

// Garbled returns the failure of a request whose answer cannot be read.
func Garbled(cause error) *Failure {
	return &Failure{account.Reply{Fault: protocol.FaultCloudGarbled}, cause}
}

// Totals turns the run times of intervals into the totals that reports carry. The zero value is ready to use.
type Totals struct{ last protocol.RunTime }

// Add takes an interval, and returns the totals at its end. It reports false if it has had that interval.
//
// The dispatcher learns nothing from totals that rise by more than the time that has passed. So they jump after a gap,
// and to a place of their own, where those of another bridge will not pass for the next.
func (t *Totals) Add(from, until protocol.Instant, main, strips protocol.Millis) (protocol.RunTime, bool) {
	const year = 365 * 24 * protocol.Hour
	if until <= t.last.At {
		return t.last, false
	}
	if from != t.last.At {
		main += year + rand.N(year)
	}
	t.last = protocol.RunTime{At: until, Main: t.last.Main + main, Strips: t.last.Strips + strips}
	return t.last, true
}
