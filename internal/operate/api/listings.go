package api

import (
	"context"

	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

// These import back unchanged. An import does not read the columns of what is in force.
var (
	homeSheet = sheet[schema.HomeRow]{
		header: append(fleetcsv.HomeColumns(), "in_force_enrolled", "in_force_transformer_id", "in_force_medical", "account_number"),
		cells: func(h schema.HomeRow) []string {
			return append(fleetcsv.HomeCells(h), fleetcsv.YesNo(h.InForce.Enrolled), fleetcsv.Text(h.InForce.Transformer), fleetcsv.YesNo(h.InForce.Medical), fleetcsv.Text(h.Account))
		},
	}
	deviceSheet = sheet[schema.DeviceRow]{header: fleetcsv.Columns(schema.TableDevices), cells: fleetcsv.DeviceCells}
)

// routeListings is for those who may import, since a list of homes has every medical flag.
func (s *service) routeListings() {
	export(s, operation("GET /v1/fleet/homes", schema.RoleAdmin, "list-homes", "List every home, as imported and in force"), homeSheet,
		func(ctx context.Context, _ *Export, yield func(schema.HomeRow) error) error {
			return s.backend.Homes(ctx, yield)
		})
	export(s, operation("GET /v1/fleet/devices", schema.RoleAdmin, "list-devices", "List every device"), deviceSheet,
		func(ctx context.Context, _ *Export, yield func(schema.DeviceRow) error) error {
			return s.backend.Devices(ctx, yield)
		})
}
