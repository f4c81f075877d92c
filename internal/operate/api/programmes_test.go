package api_test

import (
	"context"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func (b *slowReads) Programmes(context.Context) ([]schema.Programme, error) { return nil, b.work() }
func (b *slowReads) Statements(context.Context) ([]schema.Statement, error) { return nil, b.work() }
func (b *slowReads) SeasonUse(context.Context, string, []protocol.EventID, int) (none schema.SeasonUse, _ error) {
	return none, b.work()
}

func (b *slowReads) HomeUses(context.Context, string, []protocol.EventID, func(schema.HomeUse) error) (none schema.Programme, _ error) {
	return none, b.work()
}

func (b *slowReads) SeasonReport(context.Context, string, schema.Period) (none schema.SeasonReport, _ error) {
	return none, b.work()
}
func (b *slowReads) DraftLines(context.Context, string, schema.Period, func(schema.StatementLine) error) error {
	return b.work()
}
func (b *slowReads) StatementLines(context.Context, string, func(schema.StatementLine) error) error {
	return b.work()
}
func (b *slowReads) Account(context.Context, string) (none schema.Account, _ error) {
	return none, b.work()
}
func (b *slowReads) Week(context.Context, schema.WeekQuery) (none schema.Week, _ error) {
	return none, b.work()
}
func (b *slowReads) Capacity(context.Context, schema.CapacityQuery) (none schema.Capacity, _ error) {
	return none, b.work()
}
func (b *slowReads) NoticeWebhook(context.Context) (none schema.NoticeWebhook, _ error) {
	return none, b.work()
}
func (b *slowReads) SignOn(context.Context) (none schema.SignOn, _ error) { return none, b.work() }
func (b *slowReads) BackupPolicy(context.Context) (none schema.BackupPolicy, _ error) {
	return none, b.work()
}
func (b *slowReads) Keys(context.Context) (none schema.Keys, _ error) { return none, b.work() }
