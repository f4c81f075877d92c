package schema

import "time"

// BackupPolicy says how backups are encrypted, and how often the cluster takes them by itself.
type BackupPolicy struct {
	Recipients []string `json:"recipients,omitempty" maxItems:"16" doc:"Public age keys. With any, every backup is encrypted to them all."`
	EveryHours int      `json:"every_hours,omitempty" minimum:"0" maximum:"24" doc:"Absent means that it takes none. It needs a recipient."`
	Keep       int      `json:"keep,omitempty" minimum:"0" maximum:"10000" doc:"How many to keep in a server's directory backups/. Absent means 14."`

	Last    *ScheduledBackup `json:"last,omitempty" readOnly:"true" doc:"The last that was taken on schedule, and verified."`
	Failure string           `json:"failure,omitempty" readOnly:"true" doc:"Why the last attempt failed."`
	Version Version          `json:"version,omitempty" readOnly:"true"`
}

// ScheduledBackup is a file that a server has written.
type ScheduledBackup struct {
	Taken  time.Time `json:"taken"`
	Server string    `json:"server"`
	Path   string    `json:"path"`
	Bytes  int64     `json:"bytes"`
}
