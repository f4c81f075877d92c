package owner

import (
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/schema"
)

// Merge adds up the views with which shards answered the query. It returns the zero value if none
// has a part in it. Where view i says that its figures have moved to the record, archive(i) reads them.
func (q *ReductionQuery) Merge(views []*View, archive func(i int) (*settle.Book, error)) (schema.Reduction, error) {
	var parts []schema.Reduction
	for i, view := range views {
		switch {
		case view.Archived:
			book, err := archive(i)
			if err != nil {
				return schema.Reduction{}, err
			}
			if part, ok := book.Reduction(q.Event, q.ReductionQuery, nil); ok {
				parts = append(parts, part)
			}
		case view.Reduction != nil:
			parts = append(parts, *view.Reduction)
		}
	}
	return settle.Merge(parts...), nil
}
