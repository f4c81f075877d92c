// Package backup works on backups with no server running: it verifies them, and makes one from a stopped server's disk.
package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"time"

	"filippo.io/age"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/migrate"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Contents is what a restore of a backup would bring back.
type Contents struct {
	// Taken is by the cluster's clock, in its zone. Undated means that the backup does not say, and this is the latest time in it.
	Taken    time.Time `json:"taken"`
	Undated  bool      `json:"undated,omitempty"`
	Salvaged bool      `json:"salvaged,omitempty"`
	Devices  int       `json:"devices"`
	// Rows counts the entries of the record.
	Rows      int               `json:"rows"`
	Operators []schema.Operator `json:"operators"`
	Gateways  []string          `json:"gateways,omitempty"`
	Workers   []string          `json:"workers,omitempty"`
	// Scheduled events had not begun, and Cutting ones had.
	Scheduled []schema.Event `json:"scheduled,omitempty"`
	Cutting   []schema.Event `json:"cutting,omitempty"`
	Webhook   bool           `json:"webhook,omitempty"`
	// Recipients are the keys to which the cluster encrypts its backups.
	Recipients []string `json:"recipients,omitempty"`
	// RetentionDays is the retention in force. Zero is for ever.
	RetentionDays int `json:"retention_days,omitempty"`
	// RealTime is when it was taken by a wall clock, or zero.
	RealTime time.Time `json:"-"`
	// Latest is the latest time in any shard.
	Latest protocol.Instant `json:"-"`
	// founderNumber is described on control.State.
	founderNumber func(name string) uint64
}

// Verify reads all of a backup as a restore would, and fails unless it is whole.
func Verify(path string, keys ...age.Identity) (Contents, error) {
	header, data, err := setup.OpenBackup(path, keys...)
	if err != nil {
		return Contents{}, err
	}
	defer data.Close()
	contents, err := read(header, data)
	if err != nil {
		return Contents{}, fmt.Errorf("%s: %w; use another copy of it, or an earlier backup", path, err)
	}
	return contents, nil
}

func read(header setup.BackupHeader, data io.Reader) (Contents, error) {
	contents := Contents{RealTime: header.Taken, Undated: header.Taken.IsZero(), Salvaged: header.Salvaged}
	config := offline(header.Cluster)
	state := new(control.State)
	err := replica.ReadBackup(data, len(config.Machines), config.Converter, func(group replica.GroupID, image *replica.Image) error {
		held := new(shard.State)
		into := wire.Message(held)
		if group == host.ControlGroup {
			into = state
		}
		if err := replica.Join(image.State, into); err != nil {
			return err
		}
		contents.Latest = max(contents.Latest, held.Clock)
		return image.Rows(func(_, _ []byte) error {
			contents.Rows++
			return nil
		})
	})
	if err != nil {
		return Contents{}, err
	}
	contents.describe(state, host.Restore{Taken: header.Taken, Latest: contents.Latest}.BackupTime(state, header.Cluster.Clock))
	contents.founderNumber, contents.Recipients = state.FounderNumber, state.BackupPolicy().Recipients
	if contents.Undated && !header.Cluster.Clock.Simulated() {
		contents.RealTime = contents.Taken
	}
	return contents, nil
}

// Restore makes the directories of a cluster that starts from the backup at path, which must be the one that has these contents.
func (c *Contents) Restore(dir, path string, founders []setup.Founder, keys ...age.Identity) error {
	for i := range founders {
		founders[i].Invitation = c.founderNumber(founders[i].Name)
	}
	_, err := setup.Restore(dir, path, c.Latest, founders, keys...)
	return err
}

func (c *Contents) describe(state *control.State, taken protocol.Instant) {
	c.Taken, c.Devices, c.Operators, c.Gateways = taken.Time(), state.DeviceCount(), state.Operators(), state.Gateways()
	c.Workers, c.Webhook, c.RetentionDays = state.Workers(), state.Settings().AlarmWebhook != "", state.RetentionInForce()
	if zone, err := localtime.Zone(state.Settings().TimeZone); err == nil {
		c.Taken = c.Taken.In(zone)
	}
	for _, event := range state.Events(taken) {
		if event.Unconfirmed {
			event.End, event.Phase = event.UnconfirmedEnd, schema.Scheduled
		}
		switch event.Phase {
		case schema.Scheduled:
			c.Scheduled = append(c.Scheduled, event)
		case schema.Cutting:
			c.Cutting = append(c.Cutting, event)
		default:
		}
	}
}

// CheckScratch refuses to work inside the store that is to be salvaged, which would be copied into itself.
func CheckScratch(dir, scratch string) error {
	store, err := os.Stat(setup.StoreDir(dir))
	if err != nil {
		return fmt.Errorf("there is no data in %s: %w", dir, err)
	}
	// The kernel follows each "..", so links and mounts are seen through.
	for path, below := scratch, fs.FileInfo(nil); ; path += "/.." {
		here, err := os.Stat(path)
		switch {
		case err != nil:
			return err
		case os.SameFile(here, store):
			return fmt.Errorf("%s is inside the store that is to be salvaged; write the backup elsewhere, and to another disk if you can", scratch)
		case os.SameFile(here, below):
			return nil
		}
		below = here
	}
}

// Salvage writes a backup from the directory of a stopped server, which it leaves as it is. It copies the data into scratch to work on.
// choose says to whom the backup is encrypted. It is given the recipients of the cluster's policy, and the server's own credential.
func Salvage(dir, scratch string, w io.Writer, choose func(policy []age.Recipient, server Credential) []age.Recipient) (Contents, error) {
	node, err := setup.LoadConfig(dir)
	if err != nil {
		return Contents{}, err
	}
	secrets, err := setup.LoadSecrets(dir)
	if err != nil {
		return Contents{}, err
	}
	work, err := os.MkdirTemp(scratch, "salvage-")
	if err != nil {
		return Contents{}, err
	}
	defer os.RemoveAll(work)
	// The policy is in the data, so that is made first.
	data, err := os.Create(filepath.Join(work, "data"))
	if err != nil {
		return Contents{}, err
	}
	defer data.Close()
	config, copied := offline(node.Cluster), filepath.Join(work, "store")
	config.Dir = setup.StoreDir(dir)
	if err := errors.Join(replica.Salvage(config, copied, data), os.RemoveAll(copied)); err != nil {
		return Contents{}, err
	}
	// The disk may have stopped hearing of changes long before its last write, so the backup goes undated.
	header := setup.BackupHeader{Cluster: node.Cluster, Secrets: secrets, Salvaged: true}
	contents, err := read(header, io.NewSectionReader(data, 0, math.MaxInt64))
	if err != nil {
		return Contents{}, err
	}
	policy, err := ParseRecipients(contents.Recipients)
	if err != nil {
		return Contents{}, err
	}
	return contents, Encrypt(w, choose(policy, secrets.Devices), func(w io.Writer) error {
		if err := setup.WriteBackupHeader(w, header); err != nil {
			return err
		}
		return copying(io.NewSectionReader(data, 0, math.MaxInt64))(w)
	})
}

// offline returns state machines that can apply entries of any release, and lead nothing.
func offline(cluster setup.Cluster) replica.Config {
	log := slog.New(slog.DiscardHandler)
	idle := host.New(host.Surroundings{Shards: cluster.Shards, Scheduler: sched.Machine{}, Log: log})
	config := replica.Config{Machines: idle.Machines(), Log: log}
	migrate.Equip(&config)
	return config
}
