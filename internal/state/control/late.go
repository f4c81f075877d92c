package control

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A late request must not undo a later one. So each thing that operators change, its subject, has the index of the
// last command that named it, even one that left it as it was. models/pause.pml checks the rule.

// Overtaken is the code of a refusal because a subject has changed since a command's Stamp, where the stamp may be what was late.
// It is not for operators to see.
const Overtaken schema.Code = "overtaken"

// subject names one thing that has a version.
type subject struct {
	kind string `wire:"1"`
	id   string `wire:"2"`
}

// The kinds of subject, in the words of a refusal.
const (
	homeSubject          = "home"
	transformerSubject   = "transformer"
	eventSubject         = "event"
	freezeSubject        = "the freeze"
	settingsSubject      = "the settings"
	pastOverridesSubject = "the count of past overrides"
	timeSubject          = "the time"
	trustSubject         = "the trust in clocks"
	operatorSubject      = "operator"
	credentialSubject    = "the credential of device"
)

// ShardSubject names where a shard is owned, for a Note.
func ShardSubject(id grid.Shard) string { return fmt.Sprint("the owner of shard ", id) }

// DrainSubject names whether a server is drained, for a Note.
func DrainSubject(server string) string { return "the draining of server " + server }

// MemberSubject names whether a node may be in the cluster, for a Note.
func MemberSubject(node string) string { return "the membership of " + node }

// acts names the releases of a home, or the sheds of a transformer. They raise its version, but make no request late.
func (k subject) acts() subject { return subject{"acts on " + k.kind, k.id} }

// recorded names the last command on a subject that left a row in the record, while that is not the last of all.
func (k subject) recorded() subject { return subject{"the last row on " + k.kind, k.id} }

func (k subject) String() string {
	if k.id == "" {
		return k.kind
	}
	return k.kind + " " + k.id
}

func subjectOfEvent(id protocol.EventID) subject { return subject{eventSubject, strconv.Itoa(int(id))} }

// subjectOf returns the subject that a change concerns, if any, and whether it changes it. An act that only relies on a subject can undo nothing.
func subjectOf(change Change) (_ subject, changes bool) {
	switch change := change.(type) {
	case *MoveHome:
		return subject{homeSubject, change.Home}, true
	case *OptOut:
		return subject{homeSubject, change.Home}, true
	case *SetMedical:
		return subject{homeSubject, change.Home}, true
	case *Unenrol:
		return subject{homeSubject, change.Home}, true
	case *Reenrol:
		return subject{homeSubject, change.Home}, true
	case *FreeHome:
		return subject{homeSubject, change.Home}, false
	case *Derate:
		return subject{transformerSubject, change.Transformer}, true
	case *Call:
		if change.Shed != "" {
			return subject{transformerSubject, change.Shed}, false
		}
	case *Revise:
		return subjectOfEvent(change.Event), true
	case *Retarget:
		return subjectOfEvent(change.Event), !change.Idle
	case *Amend:
		return subjectOfEvent(change.Event), true
	case *Confirm:
		return subjectOfEvent(change.Event), true
	case *SetFreeze:
		return subject{kind: freezeSubject}, true
	case *SetSettings:
		return subject{kind: settingsSubject}, true
	case *SetPastOverrides:
		return subject{kind: pastOverridesSubject}, true
	case *GiveTime:
		return subject{kind: timeSubject}, true
	case *TrustClocks:
		return subject{kind: trustSubject}, true
	case interface{ subject() subject }:
		return change.subject(), true
	case *PutOperator:
		return subject{operatorSubject, change.Name}, true
	case *RemoveOperator:
		return subject{operatorSubject, change.Name}, true
	case *Revoke:
		return subject{credentialSubject, change.Device}, true
	}
	return subject{}, false
}

// subjectIndex holds the index of a subject that has no row in the directory. It outlasts a removed operator, whom a late request could bring back.
type subjectIndex struct {
	name  string `wire:"1"`
	index uint64 `wire:"2"`
}

func (m *subjectIndex) key() string { return m.name }

// indexOf returns where a subject's index is kept, or nil if it has none.
func (s *State) indexOf(k subject) *uint64 {
	switch k.kind {
	case homeSubject:
		if home := s.Directory.homes.get(k.id); home != nil {
			return &home.changed
		}
	case transformerSubject:
		if t := s.Directory.transformers.get(k.id); t != nil {
			return &t.changed
		}
	default:
		if m := s.subjects.get(k.String()); m != nil {
			return &m.index
		}
	}
	return nil
}

// changedAt returns the index of the last command that named a subject.
func (s *State) changedAt(k subject) uint64 {
	if index := s.indexOf(k); index != nil {
		return max(*index, firstIndex)
	}
	return firstIndex
}

// touchSubjects gives the present index to what a change names.
func (s *State) touchSubjects(change Change) {
	parts := s.partsOf(change)
	switch k, changes := subjectOf(change); {
	case len(parts) > 0:
		for _, part := range parts {
			s.touch(part)
		}
	case changes:
		s.touch(k)
	case k != subject{}:
		s.touch(k.acts())
	}
	if note, ok := change.(*Note); ok {
		for _, name := range note.Subjects {
			s.touch(subject{kind: name})
		}
	}
}

func (s *State) touch(k subject) {
	s.imports.overtake(k)
	if last := s.changedAt(k); last > firstIndex && !s.noted() && s.actionAt(last) != nil {
		s.subjects.put(subjectIndex{k.recorded().String(), last})
	}
	if index := s.indexOf(k); index != nil {
		*index = s.Index()
	} else {
		s.subjects.put(subjectIndex{k.String(), s.Index()})
	}
}

func (s *State) version(k subject) schema.Version {
	return schema.Version(max(s.changedAt(k), s.changedAt(k.acts())))
}

// Superseded reports whether any subject of a Note has been named again since the command that had an index.
func (s *State) Superseded(index uint64, subjects ...string) bool {
	return slices.ContainsFunc(subjects, func(name string) bool { return s.changedAt(subject{kind: name}) > index })
}

// checkTimely refuses a command that expects another version of its subject, or was stamped before the subject last changed.
func (s *State) checkTimely(c *Command) error {
	if note, ok := c.Change.(*Note); ok {
		for _, name := range note.Subjects {
			if err := s.checkStamp(c, subject{kind: name}); err != nil {
				return err
			}
		}
	}
	k, changes := subjectOf(c.Change)
	if k == (subject{}) || (k.kind == homeSubject || k.kind == transformerSubject) && s.indexOf(k) == nil {
		return nil // the change itself says what is missing
	}
	k = s.lastChanged(k, c.Change)
	version := s.version(k)
	if k.kind == eventSubject {
		id, _ := strconv.Atoi(k.id) // as subjectOfEvent wrote it
		e, err := s.findEvent(protocol.EventID(id))
		if err != nil {
			return err
		}
		version = schema.Version(e.currentOrder().Revision)
	}
	if c.Expected != 0 && c.Expected != version {
		if s.Level.Has(wire.Format7) {
			return schema.Errorf(schema.Conflict, "%s changed after it was read%s; nothing was changed, so read it again", k, s.lastChange(k))
		}
		return schema.Errorf(schema.Conflict, "the version of %s is %d, not %d%s; nothing was changed, so read it again", k, version, c.Expected, s.lastChange(k))
	}
	if changes {
		return s.checkStamp(c, k)
	}
	return nil
}

// lastChanged returns whichever was named last, of a change's subject and its parts.
func (s *State) lastChanged(k subject, change Change) subject {
	return slices.MaxFunc(append(s.partsOf(change), k), func(a, b subject) int { return cmp.Compare(s.changedAt(a), s.changedAt(b)) })
}

func (s *State) checkStamp(c *Command, k subject) error {
	if c.Stamp != 0 && s.changedAt(k) > c.Stamp {
		return c.overtakenAt(s.changedAt(k), "%s changed while this request was on its way%s; nothing was changed", k, s.lastChange(k))
	}
	return nil
}

// overtakenAt refuses a command on account of the one that had an index after its stamp.
func (c *Command) overtakenAt(index uint64, format string, args ...any) error {
	if c.Latest != 0 && index > c.Latest {
		return schema.Errorf(schema.Conflict, format, args...)
	}
	return schema.Errorf(Overtaken, format, args...)
}

// lastChange says in brackets who last changed a subject, and how, if the record has that.
func (s *State) lastChange(k subject) string {
	var a *action
	for _, named := range []subject{k, k.acts(), k.recorded()} {
		if index := s.changedAt(named); index > firstIndex && (a == nil || index > a.index) {
			a = cmp.Or(s.actionAt(index), a)
		}
	}
	if a == nil {
		return ""
	}
	what := string(a.verb)
	if a.detail != "" {
		what += ": " + a.detail
	}
	return fmt.Sprintf(" (last changed by %s at %s, %s)", a.by, a.at.Time().Format(time.RFC3339), what)
}

// FreezeVersion returns the version of the freeze.
func (s *State) FreezeVersion() schema.Version { return s.version(subject{kind: freezeSubject}) }

// SettingsVersion returns the version of the settings.
func (s *State) SettingsVersion() schema.Version { return s.version(subject{kind: settingsSubject}) }

// OperatorVersion returns the version of an operator's role and token.
func (s *State) OperatorVersion(name string) schema.Version {
	return s.version(subject{operatorSubject, name})
}
