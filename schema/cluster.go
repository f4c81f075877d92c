package schema

import "time"

// HealthState sums up a cluster as one server sees it.
type HealthState string

// The states.
const (
	Healthy  HealthState = "healthy"
	Degraded HealthState = "degraded" // it works, with a server or a shard's owner missing
	Down     HealthState = "down"     // this server cannot answer: it is gated or sees no majority
)

// Health is one server's view of the cluster.
type Health struct {
	State     HealthState `json:"state" enum:"healthy,degraded,down"`
	Server    string      `json:"server"`
	Servers   int         `json:"servers"`
	ServersUp int         `json:"servers_up"`
	Problems  []string    `json:"problems,omitempty"`
}

// Cluster lists the servers and who owns each shard.
type Cluster struct {
	Health     Health   `json:"health"`
	Generation uint32   `json:"generation" doc:"Raised by each restore from backup."`
	Members    []Member `json:"members"`
	Gateways   []string `json:"gateways,omitempty" doc:"Those invited and not removed, running or not."`
	Shards     []Shard  `json:"shards"`

	Workers []Worker `json:"workers,omitempty" doc:"Those invited and not removed, running or not."`

	Sites []Site `json:"sites,omitempty" doc:"The data centres that the nodes name."`

	Time TimeStatus `json:"time"`

	GatewayLinks []GatewayLinks `json:"gateway_links,omitempty" doc:"The state of each of the gateways."`

	LastBackup time.Time `json:"last_backup,omitzero" doc:"When the latest backup that was sent whole was taken."`

	Upgrade Upgrade `json:"upgrade"`
}

// Site is one data centre.
type Site struct {
	Name     string   `json:"name"`
	Servers  []string `json:"servers,omitempty"`
	Gateways []string `json:"gateways,omitempty" doc:"Those that are up."`
	Outlived bool     `json:"outlived" doc:"If it were lost now, a majority of the servers would be left, and the other gateways have room for every device."`
	Reason   string   `json:"reason"`
}

// Upgrade says where an upgrade stands. None is under way if Level is Latest.
type Upgrade struct {
	Level  int      `json:"level" doc:"The format that the cluster works at. Until it is raised, any node can go back to a release of that format. Zero if this server has no data yet."`
	Latest int      `json:"latest" doc:"The highest that the answering server can work at."`
	Behind []string `json:"behind,omitempty" doc:"The servers and gateways that cannot work at the latest."`
	Absent []string `json:"absent,omitempty" doc:"Those that do not answer, while an upgrade is under way."`
}

// FinishUpgrade raises the format level to the latest. It cannot be undone.
type FinishUpgrade struct {
	WithoutAbsent bool `json:"without_absent,omitempty" doc:"Go on although some nodes do not answer. A server among them then runs only on the new version."`
}

// GatewayLinks says whether a gateway is connected to the servers.
type GatewayLinks struct {
	Name    string   `json:"name"`
	Up      bool     `json:"up" doc:"It is connected to at least one."`
	Missing []string `json:"missing,omitempty" doc:"The servers that are up, and that it is not connected to."`
	Version string   `json:"version,omitempty" doc:"Absent if it is down."`
	Format  int      `json:"format,omitempty" doc:"The highest level that it can work at."`
}

// Member is one server.
type Member struct {
	Name    string `json:"name"`
	Address string `json:"address" doc:"For other servers."`
	Site    string `json:"site,omitempty"`
	URL     string `json:"url,omitempty" doc:"For operators. Absent until it has been heard."`
	Version string `json:"version,omitempty"`
	Format  int    `json:"format,omitempty" doc:"The highest level that it can work at."`

	Up       bool `json:"up"`
	Voter    bool `json:"voter" doc:"False while it catches up as a learner."`
	Gated    bool `json:"gated,omitempty" doc:"Started, and not yet known to have caught up."`
	DiskHung bool `json:"disk_hung,omitempty" doc:"Its disk has not answered for 10 s, so it is no help to a majority."`
	Draining bool `json:"draining,omitempty"`
	Control  bool `json:"control,omitempty" doc:"Leads the group that holds events and operators."`

	Shards       int `json:"shards"`
	Transformers int `json:"transformers"`

	CertificateExpires time.Time `json:"certificate_expires,omitzero"`

	ClockAheadS  float64 `json:"clock_ahead_s,omitempty" doc:"How far its wall clock is ahead of the cluster's time, if it is over 2 s off. Negative means behind."`
	ClockDoubted bool    `json:"clock_doubted,omitempty" doc:"It is not sure of the time, so it grants nothing."`

	ClockUnsynchronised bool `json:"clock_unsynchronised,omitempty" doc:"No time service keeps its clock within 2 s."`
}

// Worker is a node that owns shards, and stores nothing.
type Worker struct {
	Name    string `json:"name"`
	Address string `json:"address,omitempty" doc:"For servers. Absent until it has been heard."`
	Site    string `json:"site,omitempty"`
	Version string `json:"version,omitempty"`

	Up        bool   `json:"up"`
	Draining  bool   `json:"draining,omitempty"`
	Hindrance string `json:"hindrance,omitempty" doc:"Why it is given no shards, though it is up."`

	Shards       int `json:"shards"`
	Transformers int `json:"transformers"`
}

// Shard is a set of transformers with one owner.
type Shard struct {
	ID           int      `json:"id"`
	Owner        string   `json:"owner,omitempty" doc:"A server or a worker."`
	Epoch        uint64   `json:"epoch"`
	Transformers int      `json:"transformers"`
	Homes        int      `json:"homes"`
	Feeders      []string `json:"feeders,omitempty"`
}

// NewMember names a node that is about to join.
type NewMember struct {
	Name    string `json:"name" minLength:"1" maxLength:"64"`
	Address string `json:"address,omitempty" doc:"host or host:port at which it will be reached."`
	Gateway bool   `json:"gateway,omitempty" doc:"It holds device connections only."`
	Worker  bool   `json:"worker,omitempty" doc:"It owns shards, and has no vote and no data of its own."`
}

// Invitation is the secret with which a new node joins.
type Invitation struct {
	Name  string `json:"name"`
	Token string `json:"token"`
}

// ShardMove hands shards to another owner.
type ShardMove struct {
	Shards []int  `json:"shards,omitempty" doc:"If absent, those that hold the scope."`
	Scope  Scope  `json:"scope,omitempty"`
	To     string `json:"to,omitempty" doc:"A server or a worker. If absent, each goes to some other."`
}

// SafeToStop says whether the cluster can do without a server, or a whole site, now.
type SafeToStop struct {
	Server string `json:"server" doc:"Empty if a site was asked about."`
	Site   string `json:"site,omitempty"`
	Safe   bool   `json:"safe"`
	Reason string `json:"reason"`
}

// ForceGate lets a gated majority go on without servers that are missing.
type ForceGate struct {
	AcceptLoss bool `json:"accept_loss,omitempty" doc:"If a disk that is present is an old copy, what only it and the missing servers held is lost. Without this, nothing changes."`
}

// BackupSaved reports that a tentative backup is safely stored.
type BackupSaved struct {
	AgeS float64 `json:"age_s,omitempty" minimum:"0" maximum:"604800" doc:"How many seconds ago the backup was asked for."`
}

// Gate is the state of one server's start-up gate.
type Gate struct {
	Server  string   `json:"server"`
	Open    bool     `json:"open"`
	Missing []string `json:"missing,omitempty" doc:"The servers that it waits to hear from. If it is open and there is no majority, those that the others wait for."`
}

// ClockStart starts the clock of a cluster that was founded for simulation.
type ClockStart struct {
	Origin time.Time `json:"origin" doc:"The real time at which it begins to run."`
}

// Fault makes the answering server of a simulation misbehave.
type Fault struct {
	ClockStepS float64  `json:"clock_step_s,omitempty" doc:"Steps its clock."`
	FsyncMs    *float64 `json:"fsync_ms,omitempty" doc:"Delays each sync; 0 ends that."`
	DiskFull   bool     `json:"disk_full,omitempty" doc:"Its disk has no room, until it is restarted."`
	SpoilShard int      `json:"spoil_shard,omitempty" minimum:"0" doc:"At this shard's next change, the server's own copy of it doubles its transformers' limits."`

	ClockSynchronised *bool `json:"clock_synchronised,omitempty" doc:"What its clock claims, until it is restarted. It starts unsynchronised."`

	Block *[]string `json:"block,omitempty" doc:"The servers to which it stops sending. An empty list heals."`
}
