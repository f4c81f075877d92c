package backend

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/schema"
)

// maxReviews bounds how often an import starts again because another has come between.
const maxReviews = 4

// ImportFleet implements api.Fleet. Only the rows that differ enter the log.
func (b *Backend) ImportFleet(ctx context.Context, by string, rows grid.Rows, options schema.ImportOptions) (schema.ImportResult, error) {
	if err := b.allowsKinds(rows.Devices); err != nil {
		return schema.ImportResult{}, err
	}
	f := fleetImport{Backend: b, by: by, rows: rows, options: options}
	if !options.DryRun {
		f.requestID = api.ArrivalOf(ctx).RequestID
	}
	if f.requestID != "" {
		f.digest = digestOf(rows)
	}
	for range maxReviews {
		if result, err := f.attempt(ctx); schema.CodeOf(err) != control.Outdated {
			return result, err
		}
	}
	return schema.ImportResult{}, schema.Errorf(schema.Unavailable, "other imports kept changing the fleet, so this one changed nothing; import again")
}

// allowsKinds refuses a kind of device that the cluster's format cannot hold. The encoder would too, but only after the rows before it, and not in a dry run.
func (b *Backend) allowsKinds(rows []grid.DeviceRow) (err error) {
	if i := slices.IndexFunc(rows, func(row grid.DeviceRow) bool { return row.Kind.Arrived() != 0 }); i >= 0 {
		b.Host.PeekControl(func(s *control.State) { err = s.Allows(rows[i].Kind.Arrived(), "a "+rows[i].Kind.Role()) })
	}
	return err
}

// digestOf encodes a few rows at a time, so as to hold no second copy of them.
func digestOf(rows grid.Rows) []byte {
	sum := sha256.New()
	var encoded []byte
	add := func(part grid.Rows) {
		encoded = wire.Append(encoded[:0], &part)
		sum.Write(encoded)
	}
	for part := range slices.Chunk(rows.Transformers, control.SliceRows) {
		add(grid.Rows{Transformers: part})
	}
	for part := range slices.Chunk(rows.Homes, control.SliceRows) {
		add(grid.Rows{Homes: part})
	}
	for part := range slices.Chunk(rows.Devices, control.SliceRows) {
		add(grid.Rows{Devices: part})
	}
	return sum.Sum(nil)
}

// fleetImport is one request to import.
type fleetImport struct {
	*Backend
	by, requestID string
	rows          grid.Rows
	options       schema.ImportOptions
	digest        []byte
	// hurried says that it has tried to go ahead of another import.
	hurried bool
}

// takeTurn waits for an import that is being carried out. A short list of homes first tries to go ahead of it.
func (f *fleetImport) takeTurn(ctx context.Context) (ahead bool, err error) {
	importing, err := read(ctx, f.Backend, surely((*control.State).Importing))
	switch {
	case err != nil || !importing:
		return false, err
	case f.hurried || f.options.DryRun || !control.IsShortList(f.rows):
		return false, f.awaitImport(ctx)
	}
	f.hurried = true
	hurry := &control.HurryImport{}
	for _, home := range f.rows.Homes {
		hurry.Homes = append(hurry.Homes, home.ID)
	}
	if err := f.change(ctx, f.by, hurry); err != nil {
		return false, err
	}
	if ahead, err = read(ctx, f.Backend, surely(func(s *control.State) bool { return s.MayGoAhead(f.rows) })); ahead || err != nil {
		return ahead, err
	}
	return false, f.awaitImport(ctx)
}

func (f *fleetImport) attempt(ctx context.Context) (schema.ImportResult, error) {
	change := &control.Import{Digest: f.digest}
	command := control.Command{By: f.by, RequestID: f.requestID, Change: change}
	asked := f.ofRequest(ctx, command)
	var err error
	if change.Ahead, err = f.takeTurn(ctx); err != nil {
		return schema.ImportResult{}, err
	}
	var first control.Outcome
	repeated, err := peek(f.Backend, func(s *control.State) (repeated bool, err error) {
		if change.Basis = s.ImportBasis(); s.Importing() && (!change.Ahead || !s.MayGoAhead(f.rows)) {
			return false, control.ErrOutdated
		}
		if !f.options.DryRun {
			first, repeated, err = s.Answered(&asked)
		}
		return repeated, err
	})
	var result schema.ImportResult
	switch {
	case err != nil:
		return result, f.inLocalTime(err)
	case !repeated:
		review, err := f.review(change.Basis)
		switch {
		case change.Ahead && (err != nil || review.Result.NeedsConfirming != nil && !f.options.Confirm):
			return result, control.ErrOutdated // the rest of the other import may bring what it lacks
		case err != nil && !f.options.DryRun:
			return result, f.refuse(ctx, err)
		case err != nil:
			return result, err
		case f.options.DryRun:
			review.Result.DryRun = true
			return review.Result, nil
		case review.Result.NeedsConfirming != nil && !f.options.Confirm:
			return result, review.Result.NeedsConfirming.Refusal()
		}
		// An import that changes nothing is committed too, so that an earlier one cannot undo what it confirms.
		result, change.Rows, change.Listed = review.Result, review.Rows, review.Listed
		answer, _ := json.Marshal(result) // it is plain data
		command.Answer = string(answer)
		if first, err = f.commit(ctx, &command, review); err != nil {
			return schema.ImportResult{}, err
		}
	}
	if first.Answer != "" {
		result = schema.ImportResult{}
		if err := json.Unmarshal([]byte(first.Answer), &result); err != nil {
			return result, err
		}
	}
	if first.Imported != nil {
		first.Imported.Fill(&result, f.rows)
	}
	return result, f.awaitEffect(ctx, command.RequestID, first)
}

// refuse has a refusal remembered. If a copy of the request has passed meanwhile, the next attempt finds its answer.
func (f *fleetImport) refuse(ctx context.Context, why error) error {
	err := f.Backend.refuse(ctx, control.Command{By: f.by, RequestID: f.requestID, Change: &control.Import{Digest: f.digest}}, why)
	return cmp.Or[error](err, control.ErrOutdated)
}

// review checks the rows. Neither a refusal nor a pass means anything if another import changed the directory meanwhile.
func (f *fleetImport) review(basis uint64) (*control.Review, error) {
	outdated := false
	review, err := control.ReviewImport(f.rows, f.Host.Level(), func(step func(*control.Directory)) {
		f.Host.PeekControl(func(s *control.State) {
			outdated = outdated || s.ImportBasis() != basis
			step(&s.Directory)
		})
	})
	if outdated {
		return nil, control.ErrOutdated
	}
	if err == nil {
		f.Host.PeekControl(func(s *control.State) { s.DoubtDates(review, f.Host.Clock.Now()) })
	}
	return review, err
}

// commit has an import accepted, and stages its slices first if it has any.
func (f *fleetImport) commit(ctx context.Context, command *control.Command, review *control.Review) (outcome control.Outcome, err error) {
	change := command.Change.(*control.Import)
	if change.Tally = control.TallyOf(&review.Result); len(review.Slices) == 0 {
		return f.submit(ctx, *command)
	}
	change.Staging, change.Parts = rand.Text(), len(review.Slices)
	for i := 0; err == nil && i < change.Parts; i += control.SlicesPerStage {
		err = f.change(ctx, f.by, &control.Stage{Staging: change.Staging, Part: i, Slices: review.Slices[i:min(i+control.SlicesPerStage, change.Parts)]})
	}
	if err != nil {
		err = f.refuse(ctx, err)
	} else {
		// A large import can outlast its leader. With an id, the repeat gets the first copy's answer.
		command.RequestID = cmp.Or(command.RequestID, change.Staging)
		outcome, err = f.submit(ctx, *command)
	}
	if err != nil {
		_ = f.change(ctx, f.by, &control.Stage{Staging: change.Staging, Abandon: true}) // if this fails too, a sweep drops it
	}
	return outcome, err
}

// awaitEffect waits until an accepted import is carried out, and its shards have it.
func (f *fleetImport) awaitEffect(ctx context.Context, requestID string, outcome control.Outcome) error {
	if outcome.Version != 0 {
		return f.confirm(ctx, outcome.Version, loadPatience)
	}
	if err := f.awaitImport(ctx); err != nil {
		return schema.Errorf(schema.Unavailable, "the import is accepted and will be carried out, but is not finished; retry to learn when it is")
	}
	versions, err := peek(f.Backend, surely(func(s *control.State) []shard.Version { return s.SliceVersions(requestID) }))
	if versions == nil { // an earlier import may have brought these rows, and still be on its way
		return f.awaitDelivery(ctx)
	}
	for i := 0; err == nil && i < len(versions); i++ {
		err = f.confirm(ctx, versions[i], loadPatience)
	}
	return err
}

// awaitImport waits until every import that has been accepted is carried out.
func (b *Backend) awaitImport(ctx context.Context) error {
	importing, err := read(ctx, b, surely((*control.State).Importing))
	if err != nil || !importing {
		return err
	}
	return b.await(ctx, loadPatience, func(s *control.State) bool { return !s.Importing() })
}

// Knows implements api.Fleet.
func (b *Backend) Knows(column, id string) (known bool) {
	b.Host.PeekControl(func(s *control.State) { known = s.Directory.Knows(column, id) })
	return known
}

// Homes implements api.Fleet.
func (b *Backend) Homes(ctx context.Context, yield func(schema.HomeRow) error) error {
	return listRows(ctx, b, (*control.Directory).ListHomes, yield)
}

// Devices implements api.Fleet.
func (b *Backend) Devices(ctx context.Context, yield func(schema.DeviceRow) error) error {
	return listRows(ctx, b, (*control.Directory).ListDevices, yield)
}

// listRows holds the state for a few rows at a time, and never while it yields.
func listRows[Row any](ctx context.Context, b *Backend, list func(*control.Directory, int) ([]Row, int), yield func(Row) error) error {
	err := b.awaitImport(ctx)
	for from, more := 0, true; err == nil && more; {
		var rows []Row
		b.Host.PeekControl(func(s *control.State) { rows, from = list(&s.Directory, from) })
		for i := 0; err == nil && i < len(rows); i++ {
			err = yield(rows[i])
		}
		more = len(rows) > 0
	}
	return err
}
