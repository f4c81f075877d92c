package api

import (
	"slices"

	"northmere.example/rebound/schema"
)

// narrowRoles lists the operations that each may use, besides any that its rank allows. A new route is closed to them until it is listed.
var narrowRoles = map[schema.Role][]string{
	schema.RoleFeeds:   {"me", "status", "keys", "feed-meters", "feed-weather", "import-weather", "feed-house-meters", "import-house-meters"},
	schema.RoleBackup:  {"me", "status", "keys", "backup", "backup-saved"},
	schema.RoleBilling: {"set-programme", "remove-programme", "issue-statement", "rule"},
	schema.RoleAgent: {
		"me", "status", "keys", "console-ticket", "sign-out", "search", "account", "home", "story", "outstanding",
		"release-home", "opt-out", "end-opt-out", "exclude-home", "unenrol-home", "enrol-home",
	},
}

// alsoAdmitted returns the narrow roles that may use an operation.
func alsoAdmitted(id string) (roles []schema.Role) {
	for role, operations := range narrowRoles {
		if slices.Contains(operations, id) {
			roles = append(roles, role)
		}
	}
	slices.Sort(roles)
	return roles
}
