package backend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"filippo.io/age"

	"northmere.example/rebound/internal/cluster/backup"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

const (
	backupCheck = 2 * time.Second
	backupRetry = 5 * time.Minute
	backupsKept = 14
)

func recipientsOf(policy schema.BackupPolicy) ([]age.Recipient, error) {
	if len(policy.Recipients) == 0 {
		return nil, nil
	}
	recipients, err := backup.ParseRecipients(policy.Recipients)
	if err != nil { // its words may repeat a secret key that was pasted by mistake
		return nil, schema.Errorf(schema.Invalid, "a recipient is a public key that starts with age1; 'rebound backup keygen' makes one")
	}
	if _, err := age.Encrypt(io.Discard, recipients...); err != nil {
		return nil, schema.Errorf(schema.Invalid, "%v", err)
	}
	return recipients, nil
}

// BackupPolicy implements api.Settings.
func (b *Backend) BackupPolicy(ctx context.Context) (schema.BackupPolicy, error) {
	return read(ctx, b, surely((*control.State).BackupPolicy))
}

// SetBackupPolicy implements api.Settings.
func (b *Backend) SetBackupPolicy(ctx context.Context, by string, policy schema.BackupPolicy) error {
	if _, err := recipientsOf(policy); err != nil {
		return err
	}
	return b.change(ctx, by, &control.SetBackupPolicy{Recipients: policy.Recipients, EveryHours: policy.EveryHours, Keep: cmp.Or(policy.Keep, backupsKept)})
}

// writeBackup writes one that is not encrypted.
func (b *Backend) writeBackup(ctx context.Context, to io.Writer) error {
	secrets, _ := b.PresentSecrets()
	taken, _ := b.Host.BackupDate(b.Secrets.BackupTaken)
	if err := setup.WriteBackupHeader(to, setup.BackupHeader{Cluster: b.Config.Cluster, Secrets: secrets, Taken: taken.UTC()}); err != nil {
		return err
	}
	return b.Server.Node.Backup(ctx, to)
}

// sendBackup writes one as the policy has it. With no policy, the caller's token opens it. It holds the keys to everything, so that is only for admins.
func (b *Backend) sendBackup(ctx context.Context, to io.Writer) error {
	recipients, err := read(ctx, b, func(s *control.State) ([]age.Recipient, error) {
		holder, _ := s.Authenticate(b.authority(ctx), b.Host.Clock.Now()) // read has checked it
		if holder.Role == schema.RoleBackup && len(s.BackupPolicy().Recipients) == 0 {
			return nil, schema.Errorf(schema.Forbidden, "the role backup gets only backups that it cannot open; an admin must first run 'rebound backup policy --recipient KEY'")
		}
		return recipientsOf(s.BackupPolicy())
	})
	if err != nil {
		return err
	}
	if len(recipients) == 0 {
		recipients = []age.Recipient{backup.Credential(identity.TokenOf(ctx))}
	}
	return backup.Encrypt(to, recipients, func(w io.Writer) error { return b.writeBackup(ctx, w) })
}

// TakeBackups keeps to their schedule whenever this server leads the control group, until ctx ends.
func (b *Backend) TakeBackups(ctx context.Context) {
	var failedUnder schema.Version
	var failedAt time.Time
	// An outcome waits here until it is recorded. Taking the backup again instead would push an older one off the shelf.
	var unrecorded []*control.TookBackup
	b.whileLeading(ctx, backupCheck, "take a scheduled backup", func(ctx context.Context) (failure error) {
		policy, _ := peek(b, surely((*control.State).BackupPolicy))
		if len(unrecorded) > 0 && policy.Last != nil && policy.Last.Taken.After(unrecorded[0].Taken.Time()) {
			unrecorded = nil // another leader has taken one since
		}
		_, now := b.Host.BackupDate(b.Secrets.BackupTaken)
		waits := b.Host.AwaitsWitnesses() || policy.Last != nil && now.Time().Sub(policy.Last.Taken).Abs() < time.Duration(policy.EveryHours)*time.Hour ||
			failedUnder == policy.Version && time.Since(failedAt) < backupRetry
		if len(unrecorded) == 0 && policy.EveryHours != 0 && !waits {
			if unrecorded, failure = b.takeBackup(ctx, policy); failure != nil {
				failedUnder, failedAt = policy.Version, time.Now()
			}
		}
		for ; len(unrecorded) > 0 && ctx.Err() == nil; unrecorded = unrecorded[1:] {
			if err := b.change(ctx, "", unrecorded[0]); err != nil {
				return errors.Join(failure, err)
			}
		}
		return failure
	})
}

// takeBackup returns what to record: that one was saved, that something failed, or first the one and then the other.
func (b *Backend) takeBackup(ctx context.Context, policy schema.BackupPolicy) (outcomes []*control.TookBackup, _ error) {
	named, taken := b.Host.BackupDate(b.Secrets.BackupTaken)
	saved := control.TookBackup{Taken: taken, Server: b.Config.Name, Policy: policy.Version}
	failed := saved
	dir, unknown := filepath.Abs(setup.BackupsDir(b.Dir))
	recipients, err := recipientsOf(policy)
	if err = cmp.Or(err, unknown); err == nil {
		shelf := backup.Shelf{Dir: dir, Server: b.Config.Name, Store: setup.StoreDir(b.Dir), Spare: b.DiskWarning()}
		saved.Path, saved.Bytes, err = shelf.Shelve(ctx, policy.Keep, named, recipients, func(w io.Writer) error { return b.writeBackup(ctx, w) })
	}
	if saved.Path != "" {
		outcomes = append(outcomes, &saved)
	}
	if err != nil {
		failed.Failure = fmt.Sprintf("on server %s, %v", b.Config.Name, err)
		outcomes = append(outcomes, &failed)
	}
	return outcomes, err
}
