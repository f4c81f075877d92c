// Generated from the OpenAPI document by: go test ./internal/operate/api -update
declare namespace API {
  interface Accepted { dry_run?: boolean; ignored_columns?: string[] | null; notes?: string[] | null; readings: number; skipped?: number; unused?: Unused[] | null }
  interface Account { account: string; coming_homes?: string[] | null; events: AccountEvent[] | null; former_homes?: string[] | null; homes: string[] | null; payments: Payment[] | null }
  interface AccountEvent { amount: string; currency: string; end: string; event: number; home: string; left_out?: boolean; other_homes?: number; overrode: boolean; settled_kwh: number; start: string; statement?: string }
  interface Action { changes?: FieldChange[] | null; detail?: string; operator: string; request_id?: string; verb: string }
  interface Alarm { acknowledged_at?: string; acknowledged_by?: string; code: string; feeder?: string; id: string; kw?: number; message: string; severity: 'warning' | 'critical'; since?: string; transformer?: string }
  interface AlarmGroup { alarms: number; feeder?: string; kinds: AlarmKind[] | null; worst: Alarm[] | null }
  interface AlarmKind { alarms: number; code: string; severity: 'warning' | 'critical'; unacknowledged: number }
  interface AlarmSummary { feeders: number; groups: AlarmGroup[] | null; unacknowledged: number }
  interface Amendment { ask_kw?: number; ask_kw_per_home?: number; duration_min?: number; min_kw?: number; min_kw_per_home?: number; shape?: AskStep[] | null; start?: string }
  interface AnsweredStep { admitted_kw: number; asked_kw: number; from: string; until: string }
  interface Apart { appliances_baseline_kwh: number; appliances_kwh: number; held_kwh: number; ruled_kwh: number }
  interface AskStep { ask_kw?: number; ask_kw_per_home?: number; for_min: number }
  interface BackupPolicy { every_hours?: number; failure?: string; keep?: number; last?: ScheduledBackup; recipients?: string[] | null; version?: number }
  interface BackupSaved { age_s?: number }
  interface BookingFigures { devices: DeviceFigures[] | null; limit: number; other: number[] | null; other_from: number }
  interface Call { all_available?: boolean; ask_kw?: number; ask_kw_per_home?: number; duration_min?: number; min_kw?: number; min_kw_per_home?: number; name?: string; no_holdout?: boolean; rebound_ceiling_pct?: number; request_id: string; scope?: string[] | null; shape?: AskStep[] | null; shown_kw?: number; start: string }
  interface Capacity { cells: CapacityCell[] | null; homes: number; pending: number; problem?: string; sampled_homes: number }
  interface CapacityCell { duration_min: number; firm_kw?: number; hour: number; outdoor_c: number }
  interface Car { due?: string; needs_kwh?: number; state: 'wants' | 'full' | 'asleep' }
  interface Change { admitted_kw?: number; at: string; by: string; by_min?: number; cancel?: boolean; end: string; pending?: boolean; request_id: string; target?: Target }
  interface ChangeRequest { amend?: Amendment; by_min?: number; cancel?: boolean; confirm?: boolean; dry_run?: boolean; request_id: string; retarget?: Retarget; shown_kw?: number }
  interface ChangeResult { booked_kw: number; dry_run?: boolean; event: Event; former_end?: string; former_revision?: number; given_up?: Promise[] | null; homes: number; if_missed_recovered_by?: string; moving_kw: number; narrowing?: Narrowing; outstanding: Outstanding; preview?: Preview; reachable_recovered_by?: string; recovered_by?: string; taken_over_by?: number; target?: Target; unchanged?: boolean }
  interface ClockStart { origin: string }
  interface Cluster { gateway_links?: GatewayLinks[] | null; gateways?: string[] | null; generation: number; health: Health; last_backup?: string; members: Member[] | null; shards: Shard[] | null; sites?: Site[] | null; time: TimeStatus; upgrade: Upgrade; workers?: Worker[] | null }
  interface ComingAccount { account?: string; from: string }
  interface Confirmation { outstanding: Outstanding }
  interface Course { free_from: string; held: boolean; next_hold?: string; next_turn?: string; overridden_until?: string; turn_until?: string }
  interface Credential { device: string; password: string }
  interface CredentialsRequest { devices?: string[] | null; scope?: string[] | null }
  interface CutAtStake { admitted_kw: number; end: string; event: number; name?: string; start: string }
  interface Derate { limit_kw?: number; pct_of_before?: number; request_id: string }
  interface DeviceCounts { armed: number; current: number; planned: number }
  interface DeviceFigures { battery?: boolean; booked?: boolean; device: string; held?: number; issued?: number; kind?: string; normal?: number; owed?: number; rated: number; running?: number; strips?: number; usable?: number }
  interface DeviceRow { capacity_kwh?: number; device_id: string; home_id: string; kind: string; may_export?: boolean; min_rest_s: number; min_run_s: number; rated_kw: number; reserve_kwh?: number; round_trip_pct?: number; status: 'active' | 'removed'; strips_kw: number }
  interface DeviceState { car?: Car; course?: Course; credential_version?: number; held?: number; held_for?: HeldFor[] | null; home: string; id: string; indoor_c?: number; kind: 'heat_pump' | 'resistance' | 'furnace' | 'battery' | 'water_heater' | 'car_charger'; last_report?: string; mode: number; outstanding?: boolean; plan_unknown?: boolean; plans?: Plan[] | null; power_kw: number; rated_kw: number; reading?: string; set_aside?: string; setpoint_c?: number; silent?: boolean; stored_kwh?: number; summary?: string; withheld?: boolean }
  interface Diff { added: number; changed: number; removed?: number; skipped?: number; unchanged: number }
  interface Draw { cold_c: number; cycle_kw: number; later_kw: number; mean_kw: number; meter_before_kw: number; metered: boolean; power_kw: number; seed: string; stratum: string; unit: string; weight: number }
  interface Entry { action?: Action; at: string; device?: string; echo?: boolean; events?: number[] | null; figures?: BookingFigures; headroom?: Step[] | null; home?: string; kind: string; note?: Note; plan?: Plan; transformer?: string; version?: number }
  interface Episode { cut_end: number; end: number; restart: number }
  interface Event { admitted_kw: number; admitted_kw_per_home: number; asked_kw: number; call: Call; called_at: string; called_by: string; cancelled?: boolean; changes?: Change[] | null; continued_as?: number; decision: 'pending' | 'admitted' | 'scaled_down' | 'refused'; end: string; expected_kw: number; homes: number; id: number; limits?: Limit[] | null; phase: 'reserving' | 'scheduled' | 'cutting' | 'recovering' | 'ended'; promises?: Promise[] | null; reason?: string; replaces?: number; revision: number; series?: number; shed?: string; shortfall?: Shortfall; steps?: AnsweredStep[] | null; unconfirmed?: boolean; unconfirmed_end?: string }
  interface EventAhead { event: number; summary: string }
  interface EventStatus { as_of: string; at_risk_kw: number; booked_kw: number; devices: DeviceCounts; event: Event; homes: HomeCounts; late_homes?: number; late_recovery?: string; missing_shards?: number; moving_kw: number; outstanding?: Outstanding; recovered_by?: string }
  interface Evidence { apart?: Apart; baseline_kwh: number; cut_kwh: number; devices_kwh: number[] | null; draw?: Draw; end: string; event: number; feeder: string; final: boolean; from: string; group: 'held' | 'free' | 'holdout'; home: string; meter_kwh: number[] | null; meter_minutes?: number; model_error_kwh: number; other_events_kwh: number; rests_on?: 'device' | 'estimate' | 'class_mean' | 'house_meter' | 'transformer_meter'; start: string; transformer: string }
  interface Fallback { on: number; period: number; until: number; wait: number }
  interface Fault { block?: string[] | null; clock_step_s?: number; clock_synchronised?: boolean; disk_full?: boolean; fsync_ms?: number; spoil_shard?: number }
  interface Feeder { homes: number; name: string; region?: string; substation?: string; transformers: number }
  interface FeederCheck { error_kw: number; feeder: string; held_kw?: number; homes: number; homes_read: number; metered_kw: number; reported_kw: number; verdict: 'waiting' | 'no_baseline' | 'agree' | 'unclear' | 'less' | 'more' }
  interface FeederOverload { feeder: string; limit_kw: number; over_min: number; peak_at?: string; peak_kw: number; protected_over_min: number; protected_peak_kw: number }
  interface FeederRating { limit_kw?: number; name: string; substation?: string }
  interface FeederSettlement { feeder: string; homes: number; provisional: number; settled_kwh: number }
  interface FeederShare { feeder: string; limit_kw: number }
  interface FieldChange { field: string; new: string; old: string }
  interface FinishUpgrade { without_absent?: boolean }
  interface Fleet { devices: number; feeders: Feeder[] | null; homes: number; transformers: number }
  interface ForceGate { accept_loss?: boolean }
  interface Freeze { frozen?: boolean; reason?: string; unknown?: boolean; version?: number }
  interface FreezeOrder { frozen: boolean; reason?: string; unknown?: boolean; version?: number }
  interface Gap { from: string; until: string }
  interface Gate { missing?: string[] | null; open: boolean; server: string }
  interface GatewayLinks { format?: number; missing?: string[] | null; name: string; up: boolean; version?: string }
  interface GroupRole { group: string; role: 'viewer' | 'agent' | 'billing' | 'operator' | 'admin' }
  interface Health { problems?: string[] | null; server: string; servers: number; servers_up: number; state: 'healthy' | 'degraded' | 'down' }
  interface Heating { from?: string; limit_kw: number; loss_of_life_min?: number; nameplate_kw: number; note?: string; peak_hot_spot_c?: number; proposed_limit_kw: number; transformer: string; until?: string }
  interface HeldFor { by?: string; emergency?: boolean; ended_by?: string; event?: number; from: string; limit_kw?: number; lost?: boolean; name?: string; protection?: number; reason: 'preheating' | 'cut' | 'recovery' | 'protection' | 'pickup' | 'leaving' | 'withdrawal'; until: string }
  interface HeldRows { by_home: boolean; doubt: 'lost_plans' | 'wrong_time' | 'twin_meters' | 'dual_fuel'; drops: 'cancelled' | 'one_meter' | 'gas'; held_kwh: number; pays: 'made' | 'two_meters' | 'electric'; question: string; rows: number }
  interface Hold { from: number; offset: number; until: number; warm_by?: number; warming?: number }
  interface Holdout { alone_error_kwh: number; alone_kwh: number; cut_error_kwh: number; homes: number; metered_homes?: number; modelled_kwh: number; preheat_error_kwh: number; rebound_error_kwh: number; speaks_for: number }
  interface Home { account?: string; ahead?: EventAhead[] | null; coming_accounts?: ComingAccount[] | null; corrections?: HomeCorrections; devices: DeviceState[] | null; feeder: string; floor_below_c: number; id: string; in_holdout_of?: number[] | null; medical?: boolean; opt_out_from?: string; opt_out_until?: string; opt_outs?: OptOut[] | null; outstanding?: Outstanding; protected_by?: number[] | null; season?: HomeSeason; spared_from?: number[] | null; transformer: string; unenrolled?: boolean; version?: number }
  interface HomeCorrections { imported_transformer?: string; medical?: boolean }
  interface HomeCounts { armed: number; at_floor: number; held: number; overriding: number; planned: number; silent: number }
  interface HomeInForce { enrolled: boolean; medical: boolean; transformer_id: string }
  interface HomeRow { account_number?: string; floor_below_c: number; home_id: string; in_force: HomeInForce; medical: boolean; opt_outs?: OptOut[] | null; status: 'active' | 'removed'; transformer_id: string }
  interface HomeSeason { booked_events: number; booked_hours: number; events: number; hours: number; programme: Programme }
  interface HomeUse { booked_events: number; booked_hours: number; events: number; events_left?: number; feeder: string; home: string; hours: number; hours_left?: number }
  interface HouseReadings { exported?: boolean; home?: string; interval_s: number; kwh: number[] | null; meter?: string; start: string; transformer?: string }
  interface ImportResult { changes?: RowChange[] | null; devices: Diff; dry_run?: boolean; homes: Diff; ignored_columns?: string[] | null; needs_confirming?: NeedsConfirming; notes?: string[] | null; overruled?: number; overruled_rows?: RowChange[] | null; skipped_rows?: RowChange[] | null; transformers: Diff }
  interface Invitation { name: string; token: string }
  interface Issue { from?: string; programme: string; shown_amount?: string; until: string }
  interface KeyStep { force?: boolean; key: 'authority' | 'devices'; step: 'begin' | 'switch' | 'back' | 'finish' }
  interface Keys { authority: 'steady' | 'trusting' | 'switched'; ca_pem: string; devices: 'steady' | 'switched'; devices_behind: number; devices_moved: number; nodes_behind?: string[] | null; some_behind?: string[] | null }
  interface KindQuality { cost_kw: number; kind: 'meter' | 'history' | 'house_meters' | 'weather' | 'device'; set_aside: number; suspect: number; trusted: number }
  interface Ledger { as_of: string; devices: DeviceState[] | null; events?: Event[] | null; forecast?: LedgerForecast[] | null; from: string; limits?: LedgerLimit[] | null; minutes: LedgerMinute[] | null; not_kept?: Gap[] | null; transformer: Transformer; until: string }
  interface LedgerForecast { from: string; load_kw: number; until: string }
  interface LedgerLimit { from: string; limit_kw: number }
  interface LedgerMinute { allowance_kw: number; at: string; at_risk_kw?: number; booked: boolean; granted_kw: number; headroom_kw: number; limit_kw: number; meter_kw?: number; other_kw: number; reserve_kw: number }
  interface Limit { asked_kw: number; detail?: string; feeder: string; offered_kw: number; reason: string; transformer: string }
  interface LimitOverload { kind: 'feeder' | 'substation' | 'order' | 'proposed'; limit_kw: number; name?: string; over_min: number; peak_at?: string; peak_kw: number; protected_over_min: number; protected_peak_kw: number }
  interface LimitStep { from: string; limit_kw?: number }
  interface LiveEvent { error_kw: number; event: number; phase: 'cutting' | 'recovering'; reduction_kw: number; room_down_kw: number; room_up_kw: number; target_kw: number }
  interface LiveFeeder { as_of: string; devices_kw: number; error_kw: number; feeder: string; load_kw: number; quality: 'good' | 'estimated' | 'stale' | 'partial'; reduction_kw: number; room_down_kw: number; room_up_kw: number; target_kw: number }
  interface LiveFigures { as_of: string; devices_kw: number; error_kw: number; load_kw: number; quality: 'good' | 'estimated' | 'stale' | 'partial'; reduction_kw: number; room_down_kw: number; room_up_kw: number; target_kw: number }
  interface LiveSample { at: string; events?: LiveEvent[] | null; feeders?: LiveFeeder[] | null; fleet: LiveFigures }
  interface LoadPoint { at: string; baseline_kw: number; predicted_kw: number }
  interface Matches { accounts?: string[] | null; homes: string[] | null; more_accounts?: boolean; more_homes?: boolean; more_transformers?: boolean; transformers: string[] | null }
  interface Member { address: string; certificate_expires?: string; clock_ahead_s?: number; clock_doubted?: boolean; clock_unsynchronised?: boolean; control?: boolean; disk_hung?: boolean; draining?: boolean; format?: number; gated?: boolean; name: string; shards: number; site?: string; transformers: number; up: boolean; url?: string; version?: string; voter: boolean }
  interface MeterCheck { error_kw: number; event: number; feeders: FeederCheck[] | null; from: string; held_kw?: number; homes: number; homes_read: number; hours: MeterHour[] | null; message: string; metered_kw: number; reported_kw: number; until: string; verdict: 'waiting' | 'no_baseline' | 'agree' | 'unclear' | 'less' | 'more' }
  interface MeterHour { at: string; baseline_kw: number; load_kw: number; metered_kw: number; reported_kw: number }
  interface MeterReading { end: string; interval_s: number; load_kw: number; transformer: string }
  interface Move { transformer: string }
  interface Narrowing { homes: number; kept: number; note: string }
  interface NeedsConfirming { reasons: string[] | null; rows?: RowError[] | null }
  interface NewMember { address?: string; gateway?: boolean; name: string; worker?: boolean }
  interface Note { at: number; kind: number; number: number; plan: number; until?: number }
  interface NoticeWebhook { failure?: string; secret?: string; url?: string; version?: number }
  interface Offer { beside?: Event[] | null; confidence_pct?: number; decision: 'admitted' | 'scaled_down' | 'refused'; duration_min: number; expected_kw: number; expected_kw_per_home: number; firm_kw: number; firm_kw_per_home: number; limited?: Record<string, number>; limited_because?: Record<string, string>; limits?: Limit[] | null; load?: LoadPoint[] | null; min_kw?: number; planned_homes: number; reason?: string; recovered_by?: string; steps?: AnsweredStep[] | null }
  interface Operator { expires?: string; name: string; role: 'metrics' | 'viewer' | 'operator' | 'admin' | 'feeds' | 'backup' | 'agent' | 'billing'; version?: number }
  interface OperatorToken { expires?: string; name: string; role: 'metrics' | 'viewer' | 'operator' | 'admin' | 'feeds' | 'backup' | 'agent' | 'billing'; token: string; version?: number }
  interface OptOut { from?: string; until?: string }
  interface Outstanding { reachable: number; shards: number; silent: number }
  interface Overload { chance: number; feeder: string; from?: string; held_homes: number; homes: number; limit_kw: number; mean_kw: number; over_min: number; peak_at: string; peak_kw: number; protected: boolean; protected_over_min: number; remedy: 'saved' | 'eased' | 'beyond' | 'unknown' | 'outside'; transformer: string; until?: string }
  interface OverloadRequest { at_once?: boolean; duration_min?: number; limit?: number; limit_kw?: number; replaces?: number; scope?: string[] | null; start?: string }
  interface Overloads { as_of: string; at_stake?: CutAtStake[] | null; feeders?: FeederOverload[] | null; held_homes: number; homes: number; likely: number; limits?: LimitOverload[] | null; list: Overload[] | null; missing_shards?: number; over_min: number; pending?: number; protected_over_min: number; saved: number; stricter?: Protection[] | null; taking_turns: number; transformers: number; until: string }
  interface PastOverrides { home_hours: number; overrides: number; version?: number }
  interface Payment { amount: string; corrected?: string; currency: string; from: string; overrides: number; paid_kwh: number; rows: number; settled_kwh: number; statement: string; until: string }
  interface Peak { ask_kw?: number; ask_kw_per_home?: number; duration_min?: number; min_kw?: number; min_kw_per_home?: number; name?: string; no_holdout?: boolean; rebound_ceiling_pct?: number; scope?: string[] | null; shape?: AskStep[] | null; shown_kw?: number; start: string }
  interface Pickup { cut?: number; standby: number; takes_over?: number; turns: Fallback }
  interface PickupForecast { as_of: string; at: string; devices: number; list: TransformerPickup[] | null; load: PickupStep[] | null; load_kw_by_feeder?: Record<string, number[] | null>; missing_shards?: number; out: number; out_since?: string; over_limit: number; peak_at: string; peak_kw: number; ratings?: RatedPickup[] | null; taking_turns: number; transformers: number; uncontrolled_peak_kw: number }
  interface PickupRequest { at?: string; limit?: number; out_min?: number; scope: string[] | null }
  interface PickupStep { from: string; load_kw: number; uncontrolled_kw: number; usual_kw: number }
  interface Plan { adopt_by: number; boost?: number; boost_until?: number; caps?: Step[] | null; cut_end: number; discharge?: Step[] | null; earlier?: Episode[] | null; events?: number[] | null; fallback: Fallback; floor_below?: number; hold?: Hold; pickup?: Pickup; reserve?: number; restart: number; version: number }
  interface Preview { as_of: string; estimated?: boolean; homes: number; missing_shards?: number; offers: Offer[] | null; start: string }
  interface PreviewRequest { ask_kw?: number; ask_kw_per_home?: number; durations_min?: number[] | null; estimate?: boolean; min_kw?: number; min_kw_per_home?: number; no_holdout?: boolean; rebound_ceiling_pct?: number; scope?: string[] | null; shape?: AskStep[] | null; shed?: string; start?: string }
  interface Problem { code: string; message: string; rows?: RowError[] | null }
  interface Programme { currency: string; from: string; max_events?: number; max_events_per_day?: number; max_hours?: number; max_hours_per_day?: number; name?: string; new?: boolean; rate_per_kwh: string; until: string; version?: number }
  interface Promise { admitted_kw: number; from: string; pending?: boolean; until: string }
  interface Protect { duration_min?: number; limit_kw?: number; name?: string; replaces?: number; request_id: string; scope?: string[] | null; start?: string; steps?: LimitStep[] | null }
  interface ProtectedTransformer { feeder: string; free_over_min: number; limit_kw: number; nameplate_kw: number; needed_kw: number; outcome: 'saved' | 'eased' | 'brief' | 'underrated' | 'too_small'; over_min: number; peak_kw: number; protected_hours: number; transformer: string }
  interface Protection { end?: string; ended_by?: string; given_at: string; id: number; limit_kw?: number; name?: string; never_began?: boolean; next_step?: LimitStep; operator: string; present_limit_kw?: number; request_id: string; scope?: string[] | null; shares?: FeederShare[] | null; start: string; state: 'scheduled' | 'in_force' | 'ended'; steps?: LimitStep[] | null }
  interface ProtectionResult { free_over_min: number; from: string; list: ProtectedTransformer[] | null; order: Protection; over: number; over_min: number; saved: number; too_small: number; transformers: number; unread: number; until: string }
  interface Quality { as_of: string; kinds: KindQuality[] | null; shards_missing?: number; sources: Source[] | null }
  interface RatedPickup { limit_kw: number; name: string; peak_at: string; peak_kw: number }
  interface Ratings { feeders?: FeederRating[] | null; substations?: SubstationRating[] | null }
  interface RatingsResult { at_stake?: CutAtStake[] | null; changed: number; changes: RowChange[] | null; dry_run?: boolean; ignored_columns?: string[] | null; needs_confirming?: RowError[] | null; notes?: string[] | null; version?: number }
  interface RecordPage { before: number; entries: Entry[] | null; next?: string; total: number }
  interface Reduction { as_of: string; baseline_kw: number; cut_kwh: number; end: string; event: number; firm_kw: number; held_kw?: number; held_kwh?: number; holdout?: Holdout; homes: number; latest_kw: number; mean_kw: number; method?: 'modelled' | 'blended' | 'holdout'; missing_shards?: number; net_kwh: number; parts?: ReductionPart[] | null; points: ReductionPoint[] | null; preheat_kwh: number; rebound_kwh: number; start: string }
  interface ReductionPart { baseline_kw: number; held_kw?: number; homes: number; mean_kw: number; name: string; preheat_kwh: number; rebound_kwh: number }
  interface ReductionPoint { actual_kw: number; at: string; baseline_kw: number; common_error_kw: number; error_kw: number; held_kw?: number; minutes: number; other_events_kw?: number; reduction_kw: number; unconfirmed_kw: number }
  interface Release { force?: boolean; reason?: string; request_id: string }
  interface ReleaseResult { outstanding: Outstanding; protected_by?: number[] | null; released: boolean }
  interface Retarget { ask_kw?: number; ask_kw_per_home?: number; min_kw?: number; min_kw_per_home?: number }
  interface RowChange { change: string; id: string; table: string }
  interface RowError { id?: string; line?: number; message: string; table: string }
  interface Ruling { answer: 'made' | 'cancelled' | 'two_meters' | 'one_meter' | 'electric' | 'gas'; by: string; dry_run?: boolean; event: number; held_kwh: number; holdout_kwh?: number; holdouts?: number; homes?: string[] | null; paid_kwh: number; rows: number; sized_by?: 'estimate' | 'house_meters' | 'operator' }
  interface RulingRequest { answer: 'made' | 'cancelled' | 'two_meters' | 'one_meter' | 'electric' | 'gas'; homes?: string[] | null; kwh?: number; shown_kwh?: number }
  interface SafeToStop { reason: string; safe: boolean; server: string; site?: string }
  interface ScheduledBackup { bytes: number; path: string; server: string; taken: string }
  interface SeasonEvent { amount: string; asked_kw: number; cancelled?: boolean; continued_as?: number; decision: 'pending' | 'admitted' | 'scaled_down' | 'refused'; delivered_kw: number; delivered_kwh: number; end: string; event: number; final: boolean; firm_kw: number; homes: number; least_promised_kw: number; measured: boolean; name?: string; overrides: number; paid_kwh: number; promised_kw: number; promised_kwh: number; rebound_kwh: number; rows: number; settled_kwh: number; start: string; statement?: string }
  interface SeasonReport { amount: string; as_of: string; delivered_kwh: number; events: SeasonEvent[] | null; from: string; overrides: number; paid_kwh: number; pending: number; programme: Programme; promised_kwh: number; rows: number; settled_kwh: number; skipped?: Skipped[] | null; statements: Statement[] | null; until: string }
  interface SeasonUse { as_of: string; homes: number; list: HomeUse[] | null; mean_hours: number; near: number; programme: Programme; spent: number }
  interface Series { dry_run?: boolean; peaks: Peak[] | null; request_id: string }
  interface SeriesResult { events?: Event[] | null; previews?: Preview[] | null }
  interface Settings { alarm_webhook?: string; retention_days?: number; time_zone: string; version?: number }
  interface Settlement { actual_kwh: number; baseline_kwh: number; event: number; feeder: string; final: boolean; held_for?: 'lost_plans' | 'wrong_time' | 'twin_meters' | 'dual_fuel'; held_kwh?: number; holdout_kwh?: number; home: string; other_events_kwh: number; overrode: boolean; pooled_kwh: number; rebound_kwh: number; reduction_kwh: number; rests_on?: 'device' | 'estimate' | 'class_mean' | 'house_meter' | 'transformer_meter' | 'stratum_mean'; ruling?: 'made' | 'cancelled' | 'two_meters' | 'one_meter' | 'electric' | 'gas'; transformer: string; unconfirmed: boolean; unearned_kwh: number }
  interface SettlementTotal { as_of: string; cut_kwh: number; event: number; feeders: FeederSettlement[] | null; held?: HeldRows[] | null; holdout_kwh?: number; holdouts?: number; homes: number; provisional: number; rulings?: Ruling[] | null; scaled_by?: number; settled_kwh: number; unsettled_kwh: number }
  interface Shard { epoch: number; feeders?: string[] | null; homes: number; id: number; owner?: string; transformers: number }
  interface ShardMove { scope?: string[] | null; shards?: number[] | null; to?: string }
  interface Shed { duration_min: number; request_id: string }
  interface Shortfall { admitted_kw: number; at: string; causes: string[] | null; expected_kw: number; reason: string; since: string }
  interface SignOn { ca_pem?: string; client_id?: string; client_secret?: string; groups_claim?: string; issuer?: string; name_claim?: string; roles?: GroupRole[] | null; scopes?: string; session_hours?: number; sessions?: Operator[] | null; version?: number }
  interface Site { gateways?: string[] | null; name: string; outlived: boolean; reason: string; servers?: string[] | null }
  interface Skipped { events: number[] | null; from: string; until: string }
  interface Source { cost_kw: number; feeder?: string; home?: string; id: string; kind: 'meter' | 'history' | 'house_meters' | 'weather' | 'device'; message: string; next_step?: string; reason: string; since: string; state: 'suspect' | 'set_aside'; transformer?: string }
  interface Statement { amount: string; currency: string; events: number[] | null; from: string; id: string; issued_at: string; issued_by: string; lines: number; overrides: number; paid_kwh: number; programme: string; rate_per_kwh: string; rows: number; settled_kwh: number; skipped?: Skipped[] | null; until: string }
  interface StatementLine { account: string; amount: string; currency: string; events: number; holdout_kwh?: number; holdouts?: number; homes: string[] | null; overrides: number; paid_kwh: number; settled_kwh: number }
  interface Status { as_of?: string; at_risk_kw: number; awaited?: number; devices: number; freeze: Freeze; health: Health; homes: number; load_kw: number; now: string; outstanding?: Outstanding; reporting: number; speed?: number; time_unsure?: boolean; time_zone: string; transformers: number; unheard?: number; zone_offsets?: ZoneOffset[] | null }
  interface Step { from: number; watts: number }
  interface Story { absent?: string; earlier?: boolean; home: Home; lines: StoryLine[] | null }
  interface StoryLine { at: string; kind: string; override?: boolean; replaced?: boolean; text: string }
  interface SubstationRating { limit_kw?: number; name: string }
  interface Target { admitted_kw: number; asked_kw: number; decision: 'admitted' | 'scaled_down' | 'refused'; from: string; reason?: string }
  interface Temperature { at: string; outdoor_c: number }
  interface Ticket { ticket: string }
  interface TimeStatus { by_word?: boolean; doubt?: string; known: boolean; trust: 'hosts' | 'synchronised'; unchosen?: boolean; unproven_s?: number }
  interface TimeTrust { trust: 'hosts' | 'synchronised' }
  interface TimeWord { force?: boolean; now?: string; server?: string }
  interface Transformer { at_risk_kw: number; at_risk_min: number; derated?: boolean; feeder: string; homes: number; id: string; imported_limit_kw?: number; limit_kw: number; load_kw: number; load_source?: 'meter' | 'estimate' | 'forecast'; meter_at?: string; meter_stale?: boolean; meter_state?: 'missing' | 'live' | 'stale' | 'frozen' | 'dark' | 'unconfirmed' | 'faulty'; nameplate_kw: number; over_without_event?: boolean; peak_at?: string; peak_high_kw?: number; peak_kw: number; region?: string; shard: number; version?: number; weather_zone?: string }
  interface TransformerPickup { feeder: string; limit_kw: number; out_since: string; peak_at: string; peak_kw: number; transformer: string; uncontrolled_peak_kw: number }
  interface Unused { id: string; message: string; readings: number; reason: string }
  interface Upgrade { absent?: string[] | null; behind?: string[] | null; latest: number; level: number }
  interface Wear { feeder: string; limit_kw: number; loss_of_life_hours: number; nameplate_kw: number; needed_kw: number; over_hours: number; peak_at: string; peak_kw: number; read_hours: number; transformer: string }
  interface WearReport { from: string; list: Wear[] | null; over: number; transformers: number; unread: number; until: string }
  interface WearRow { feeder: string; from: string; limit_kw: number; loss_of_life_hours: number; nameplate_kw: number; needed_kw: number; over_hours: number; peak_at: string; peak_kw: number; read_hours: number; transformer: string; until: string }
  interface Weather { points: Temperature[] | null; zone: string }
  interface Week { duration_min: number; events: Event[] | null; homes: number; hours: WeekHour[] | null; pending: number; problem?: string; sampled_homes: number }
  interface WeekHour { as_of?: string; events?: number[] | null; firm_kw?: number; load_kw?: number; outdoor_c?: number; promised_kw: number; start: string }
  interface Worker { address?: string; draining?: boolean; hindrance?: string; name: string; shards: number; site?: string; transformers: number; up: boolean; version?: string }
  interface ZoneOffset { from: string; name: string; offset_s: number; until: string }
}
