package openadr

import (
	"bytes"
	"cmp"
	"context"
	"crypto/cipher"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// maxAttempts bounds how often one request is worked out again because another was carried out first.
const maxAttempts = 200

// Store keeps programs and events in the control group.
type Store interface {
	// Sealer seals what a client is given to keep, so that any server of the cluster can open it and nobody else.
	Sealer() cipher.AEAD
	// Shelf includes every acknowledged change.
	Shelf(ctx context.Context) (control.Shelf, error)
	// Commit carries out a command. If that calls or changes an event, it returns the event once its shards have it.
	Commit(ctx context.Context, command *control.Command) (schema.Event, error)
	// AwaitEvent returns an event once it is decided, and its shards have it as it stands.
	AwaitEvent(ctx context.Context, id protocol.EventID) (schema.Event, error)
	// AwaitOrders returns once every shard has the protection orders as they stand.
	AwaitOrders(ctx context.Context) error
}

// stored is what one read gives. A request is judged by that alone.
type stored struct {
	shelf control.Shelf
	// programs and events are oldest first. The events are those that were called through OpenADR, and not refused or deleted.
	programs []program
	events   []linked
	limits   []limit
	// amending has each amendment that is being decided, as its event will be if it is admitted.
	amending []linked
}

func (s *server) read(ctx context.Context) (st stored, err error) {
	if st.shelf, err = s.backend.Shelf(ctx); err != nil {
		return st, err
	}
	for key := range st.shelf.Documents {
		if strings.HasPrefix(key, programPrefix) {
			var p program
			if err := st.decode(key, &p); err != nil {
				return st, err
			}
			st.programs = append(st.programs, p)
		}
	}
	slices.SortFunc(st.programs, func(a, b program) int { return cmp.Or(a.Created.Compare(b.Created), cmp.Compare(a.ID, b.ID)) })
	for _, e := range st.shelf.Events {
		l := linked{line: st.lineOf(e)}
		for i, later := range l.line {
			if later.Replaces != 0 && strings.HasPrefix(later.Call.RequestID, amendmentPrefix) {
				l.documented = i
			}
		}
		if document, ok := st.shelf.Documents[l.key()]; ok && e.Decision != schema.Refused && e.Replaces == 0 {
			var kept eventDocument
			if err := st.decode(l.key(), &kept); err != nil {
				return st, err
			}
			l.sent, l.reportFeeders, l.modified = kept.eventRequest, kept.ReportFeeders, document.Modified
			st.events = append(st.events, l)
		}
	}
	err = cmp.Or(st.readAmending(), st.readLimits())
	return st, err
}

func (st *stored) readAmending() error {
	for _, e := range st.shelf.Events {
		if e.Decision != schema.Pending {
			continue
		}
		old, err := st.event(fmt.Sprint(e.Replaces))
		if err != nil {
			continue
		}
		l := linked{line: []control.ScopedEvent{e}}
		if _, own := st.shelf.Documents[l.key()]; !own {
			l.sent = old.sent
		} else if err := st.decode(l.key(), &l.sent); err != nil {
			return err
		}
		st.amending = append(st.amending, l)
	}
	return nil
}

// lineOf returns an event and those that continue it.
func (st stored) lineOf(e control.ScopedEvent) []control.ScopedEvent {
	at, continued := slices.BinarySearchFunc(st.shelf.Events, e.ContinuedAs, func(e control.ScopedEvent, id protocol.EventID) int { return cmp.Compare(e.ID, id) })
	if !continued {
		return []control.ScopedEvent{e}
	}
	return append([]control.ScopedEvent{e}, st.lineOf(st.shelf.Events[at])...)
}

func (st stored) decode(key string, into any) error {
	// Earlier releases stored any bytes.
	if err := json.Unmarshal(bytes.ToValidUTF8(st.shelf.Documents[key].Value, []byte("\uFFFD")), into); err != nil {
		return fmt.Errorf("document %s: %w", key, err)
	}
	return nil
}

func encode(document any) []byte {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false) // which would make some texts six times as long
	_ = encoder.Encode(document) // it was read from JSON
	return text.Bytes()
}

func sameDocument(a, b any) bool { return bytes.Equal(encode(a), encode(b)) }

// transact reads, and runs an attempt that commits one command at most. It starts again if what the command went by has changed.
// The request keeps its place in time throughout, so an attempt that would undo a later request is refused.
func transact[Out any](ctx context.Context, s *server, attempt func(stored) (Out, error)) (none Out, _ error) {
	for range maxAttempts {
		st, err := s.read(ctx)
		if err != nil {
			return none, err
		}
		if out, err := attempt(st); schema.CodeOf(err) != control.ReadAgain {
			return out, err
		}
	}
	return none, schema.Errorf(schema.Unavailable, "too many programs and events are being written at once; nothing was changed, so try again")
}

// commit makes a change and writes its document, or does neither.
func (s *server) commit(ctx context.Context, st stored, command *control.Command, write control.DocumentWrite) (schema.Event, error) {
	write.Read, command.Document = st.shelf.Index, &write
	return s.backend.Commit(ctx, command)
}
