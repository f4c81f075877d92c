package cli

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/cluster/backup"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

const (
	backupTimeLayout = "Mon 2 Jan 2006 15:04:05 MST"
	// clockSlack is how far behind the cluster's the clock of the machine that restores may be.
	clockSlack = time.Minute
)

func newBackupCommand() *cobra.Command {
	return family("backup", "Schedule, encrypt and verify backups, or make one from a stopped server; 'rebound cluster backup' takes one now",
		newBackupPolicyCommand(), newKeygenCommand(), newVerifyCommand(), newSalvageCommand())
}

func newTakeBackupCommand() *cobra.Command {
	command := &cobra.Command{Use: "backup FILE", Short: "Save an encrypted backup"}
	seal := newSealer(command)
	return remote(command, func(s *session, args []string) error {
		taker := backup.Credential(s.config.Token)
		recipients := func() []age.Recipient { return seal.recipients(taker, profilePath(s.command)) }
		err := s.SaveBackup(s.ctx, func(write func(io.Writer) error) error {
			return saveWhole(args[0], func(w io.Writer) error { return backup.Seal(s.ctx, w, taker, recipients, write) })
		})
		if err != nil {
			return err
		}
		return s.done(nil, "The backup is in %s. %s", args[0], seal.outcome)
	})
}

func newVerifyCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use: "verify BACKUP", Short: "Check every byte of a backup, and say what a restore would bring back", Args: cobra.ExactArgs(1),
	}
	givenKeys := keyFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		keys, err := givenKeys()
		if err != nil {
			return err
		}
		contents, err := backup.Verify(args[0], keys...)
		return (&session{out: command.OutOrStdout(), json: asJSON}).show(contents, err, func(p page) { writeContents(p, contents) })
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func newSalvageCommand() *cobra.Command {
	var dir string
	var acceptLoss bool
	command := &cobra.Command{
		Use: "salvage BACKUP", Short: "Make a backup from the disk of one stopped server", Args: cobra.ExactArgs(1),
		Long: `Make a backup from the disk of one stopped server, when the others' are lost.

Changes that the others confirmed without this server are lost. One that was never confirmed may take effect.
The server's directory is left as it is. Beside BACKUP there must be room for a copy of it, too.`,
	}
	seal := newSealer(command)
	choose := func(policy []age.Recipient, server backup.Credential) []age.Recipient {
		if len(policy) > 0 && !seal.plain {
			return policy
		}
		return seal.recipients(server, setup.SecretsPath(dir))
	}
	command.RunE = func(command *cobra.Command, args []string) error {
		if !acceptLoss {
			return exitError{2, fmt.Errorf("one disk may lack changes that were confirmed, revocations and cancellations among them; if no majority of disks is left, add --accept-loss")}
		}
		if err := backup.CheckScratch(dir, filepath.Dir(args[0])); err != nil {
			return err
		}
		var contents backup.Contents
		err := saveWhole(args[0], func(w io.Writer) (err error) {
			contents, err = backup.Salvage(dir, filepath.Dir(args[0]), w, choose)
			return err
		})
		if err != nil {
			return err
		}
		return writePage(command.OutOrStdout(), func(p page) {
			writeContents(p, contents)
			p.gap()
			p.line("The backup is in %s, for 'rebound restore'. %s", args[0], seal.outcome)
			p.line("If this server was down or cut off, a backup or another disk may be newer. Compare their times, with 'rebound backup verify', and restore the latest.")
		})
	}
	command.Flags().StringVar(&dir, "dir", "", "the server's `directory`")
	command.Flags().BoolVar(&acceptLoss, "accept-loss", false, "go ahead, though confirmed changes may be lost")
	return required(command, "dir")
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore BACKUP", Short: "Verify a backup, and found a cluster from it", Args: cobra.ExactArgs(1),
		Long: `Verify a backup and found a cluster from it, when a majority of the old one's disks are lost.

Everything after the backup is lost, so never let devices reach both this and the old cluster. Devices keep their
passwords. No new cut is planned on a transformer until its devices have said which plans they hold.
Events that had not begun wait to be confirmed, and both webhooks are turned off, so a drill tells nobody.`,
	}
	clockIsRight := command.Flags().Bool("clock-is-right", false, "go ahead though the backup is dated later than now")
	givenKeys := keyFlag(command)
	founding(command, func(dir string, founders []setup.Founder, args []string) error {
		keys, err := givenKeys()
		if err != nil {
			return err
		}
		contents, err := backup.Verify(args[0], keys...)
		if err != nil {
			return err
		}
		now := time.Now().In(contents.Taken.Location())
		if now.Add(clockSlack).Before(contents.RealTime) && !*clockIsRight {
			return fmt.Errorf("this machine's clock says %s, which is before the backup was taken; correct it, or if the cluster's was wrong, add --clock-is-right", now.Format(backupTimeLayout))
		}
		if err := contents.Restore(dir, args[0], founders, keys...); err != nil {
			return err
		}
		return writePage(command.OutOrStdout(), func(p page) {
			writeContents(p, contents)
			p.row("Restored", now.Format(backupTimeLayout)+", by this machine's clock")
			p.gap()
			writeChores(p, contents)
			p.gap()
		})
	})
	return command
}

func writeContents(p page, c backup.Contents) {
	taken := c.Taken.Format(backupTimeLayout)
	if c.Salvaged {
		taken += ", from one server's disk, which has nothing later"
	} else if c.Undated {
		taken += " or later"
	}
	p.row("Backup", "whole")
	p.row("Taken", taken)
	p.row("Holds", schema.Count(c.Devices, "device")+", and "+schema.Count(c.Rows, "row")+" of the record")
	if c.RetentionDays > 0 {
		p.row("Retention", schema.Count(c.RetentionDays, "day"))
	}
	for _, operator := range c.Operators {
		p.row("Access", fmt.Sprintf("%s (%s)", operator.Name, operator.Role))
	}
	p.row("Gateways", cmp.Or(strings.Join(c.Gateways, ", "), "none"))
	p.row("Workers", cmp.Or(strings.Join(c.Workers, ", "), "none"))
	for _, key := range c.Recipients {
		p.row("Backups open with", key)
	}
	span := func(e schema.Event) string {
		return fmt.Sprintf("%s, %s to %s", eventTitle(e), e.Call.Start.In(c.Taken.Location()).Format("Mon 2 Jan 15:04"), e.End.In(c.Taken.Location()).Format("15:04 MST"))
	}
	for _, e := range c.Cutting {
		p.row("Event begun", span(e))
	}
	for _, e := range c.Scheduled {
		p.row("Event not begun", span(e))
	}
}

func writeChores(p page, c backup.Contents) {
	p.line("Once it runs:")
	p.line("  Those under Access have their tokens again, but for %s, who has a new one. Remove any who have left since.", control.FirstAdmin)
	p.line("  The gateways and workers that are named above have access again. Repeat the removals of gateways and workers made since the backup.")
	p.line("  Repeat the medical exclusions, opt-outs, unenrolments, rulings, imports, revocations of devices and changes of settings, too.")
	if len(c.Recipients) > 0 {
		p.line("  New backups are encrypted to the recipients above. If one was retired since, change them at once with 'rebound backup policy'.")
	}
	p.line("  Statements issued since the backup are lost, and the keys are the backup's. The webhook for residents' notices is off.")
	if len(c.Cutting) > 0 {
		p.line("  An event that had begun goes on. Cancel it again if it was cancelled since.")
	}
	if len(c.Scheduled) > 0 {
		p.line("  An event that had not begun cuts nobody until you run 'rebound event confirm EVENT'.")
	}
	if c.RetentionDays > 0 {
		p.line("  The retention erases nothing for a day. If it was lengthened since the backup, lengthen it again by then.")
	}
	if c.Webhook {
		p.line("  The alarm webhook is off. Unless this is a drill, set it again with 'rebound settings --alarm-webhook URL'.")
	}
}
