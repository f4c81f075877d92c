# Bugs

One entry for each bug: who found it, how it showed, its cause, the fix and the test.

## Open

- [An amendment can get less than a cancel and a call](amendment_gets_less_than_cancel_and_call.md)
- [Late in a long recovery, the baseline of inverters in heavy houses sinks](baseline_sinks_late_in_recovery.md)
- [A cut in sunshine is misreported where batteries charge from panels](batteries_in_sunshine_misreported.md)
- [A call just after a flicker passes a transformer's limit](call_after_a_flicker_passes_the_limit.md)
- [At six million devices, a call a minute after a fleet-wide cancel is slow, and is admitted too little](call_after_large_cancel_is_slow_and_short.md)
- [A cancel in preheating frees homes more slowly than there is room for](cancel_before_start_holds_homes_longer.md)
- [While the time is not known, a cancel frees no home](cancel_waits_for_the_time.md)
- [With many cars, a few tight transformers pass their no-event peak in recovery](cars_add_overload_on_tight_streets.md)
- [A recovery can run for hours under a ceiling that is above the true peak](ceiling_above_the_true_peak.md)
- [A call's ceiling and its lack of a holdout were shown nowhere](ceiling_and_no_holdout_not_shown.md)
- [On a cold morning, one hour is offered less than two](cold_morning_hour_gets_less.md)
- [Some drawn nights cut well over their ask](cuts_overshoot_their_ask.md)
- [A hub that dies in a cut ends a battery's lasting limit](dead_hub_erases_owners_limit.md)
- [In deep cold, or under a forecast that is too warm, homes end a recovery cold](deep_cold_leaves_a_debt.md)
- [The report in deep cold is off again](deep_cold_report_off_again.md)
- [A derating in the cut can leave an event over a tenth short](derating_leaves_event_short.md)
- [After an outage, devices start before their hub](devices_start_before_their_hub.md)
- [About one drawn scenario in twelve is misreported](drawn_scenarios_still_misreported.md)
- [A wind that drops in a cut leaves it short](dropping_wind_leaves_cut_short.md)
- [A cancel in preheating holds homes on roomy transformers for an hour](early_cancel_holds_homes_on_roomy_transformers.md)
- [With ecobee, an override that leaves no evidence is missed](ecobee_override_without_evidence_is_missed.md)
- [Cars stay held for hours after an order's end](ended_order_holds_cars_all_night.md)
- [An event falls short beside homes that it cannot hold](event_beside_homes_it_cannot_hold_falls_short.md)
- [A fleet's first lockout is not foreseen](first_lockout_is_not_foreseen.md)
- [The first offer just after another event depends on when it is asked for](first_offer_after_an_event_is_chance.md)
- [First plans on tight transformers held homes to their floors](first_plans_hold_homes_at_floor.md)
- [A failover just after devices first report leaves a call much less](first_reports_are_lost_with_their_owner.md)
- [A flicker just before a cut lowers what it delivers](flicker_before_cut_lowers_delivery.md)
- [A flicker before a cut lifts preheating's ceiling](flicker_lifts_preheating_ceiling.md)
- [A flicker refuses an emergency cut](flicker_refuses_emergency_cut.md)
- [Two runs' errors, a preview that lacked a shard and a time-out were never traced](full_size_failures_not_traced.md)
- [A transformer with several unmeasured heaters can pass its limit in recovery](garbage_devices.md)
- [With half of its plans lost, an event gives less than it did](half_delivered_gives_less.md)
- [A feeder is offered nothing if holding alone would leave too many homes cold](holding_alone_leaves_no_offer.md)
- [A home that left a stand-in's shard lost its model](home_leaving_stand_in_loses_model.md)
- [Homes that are held from a flicker until a cut have a guessed baseline](homes_held_from_a_flicker_get_a_guessed_echo.md)
- [Hours after a cancel in preheating, homes run in step](homes_in_step_after_cancel_in_preheating.md)
- [A house that has only cooled is taken to be colder than it is](house_that_only_cooled_seems_colder.md)
- [A hub gives back only the setpoint that it saw](hub_gives_back_only_what_it_saw.md)
- [A hub cannot see a change to the very setpoint that it has given](hub_misses_its_own_setpoint.md)
- [Real equipment behind hubs gives under half a kW a home](hubs_give_under_half_a_kw.md)
- [Inverter heat pumps can be slightly cool, and still held, nine hours after a cut](inverters_stay_cool_and_held.md)
- [A removal that ecobee keeps for an absent thermostat would restart its room with no booking](kept_removal_restarts_a_room_unbooked.md)
- [In a small event, the last plan can end a thermostat's cycle from the time that a dialog gave](last_plan_end_wanders.md)
- [Homes that are enrolled after a call keep generous first plans for too long](late_homes_first_plans_trimmed_late.md)
- [Hours after many overrides in a freeze, homes overload their transformer](late_overload_after_overrides_in_a_freeze.md)
- [Some scenarios still recover late, or above a limit](late_recoveries.md)
- [A light ask of homes with baseboards strays both ways](light_ask_of_baseboards_strays.md)
- [A feeder's limit that came during a cut made a higher peak than no limit](limit_in_a_cut_makes_new_peak.md)
- [Links that were lost after a call made a new peak](links_lost_between_waves.md)
- [Behind a hub, a heat pump that locks out in a turn passes its cap](lockout_behind_hub_passes_its_turn.md)
- [A long echo of a lost order passes for an override](long_echo_is_an_override.md)
- [After a long outage in a recovery, the audit finds a change of weather that is not there](long_outage_misleads_the_audit.md)
- [The quarter hour in which a long silence ends can be misreported](long_silence_misreports_a_quarter_hour.md)
- [With every link lost for hours, the alarm for a new peak can be far too high](lost_links_inflate_the_peak_alarm.md)
- [A cut whose plans a restore lost does not count against a home's limits](lost_plans_use_no_season_limit.md)
- [A home whose sensor reads low gives little](low_sensor_gives_little.md)
- [A lowered ask keeps every home](lowered_ask_keeps_every_home.md)
- [After an upgrade from 982751f3, a feeder's provisional rows can add up to a few watt-hours too much](moved_homes_provisional_rows_add_up_high.md)
- [In its first hours, a fleet of relays gives a tenth less than is reported](new_relays_overstate_their_cut.md)
- [A protected night with two outages overloads a tenth of its transformers](night_58_overloads_after_two_outages.md)
- [After a cut at night, a feeder can pass its peak so far in the late afternoon](night_cut_reaches_the_evenings_load_early.md)
- [With tanks and cars, a cut at night adds to the time over the limit](night_cut_with_appliances_over_limit.md)
- [A node whose keys date from the middle of a rotation neither joins nor exits](node_from_mid_rotation_runs_on.md)
- [Overrides made offline are misreported in heavy houses](offline_overrides_misreported.md)
- [After a short outage in a recovery, homes warm late](outage_in_recovery_keeps_homes_cold.md)
- [A part of a run whose machine's clock is fast is judged to adopt a plan late](part_on_fast_clock_judged_late.md)
- [A series' first peak can get less when it is moved, or cancelled and called again](peak_called_again_can_get_less.md)
- [Pickup schedules free cars into an overload](pickup_frees_cars_into_overload.md)
- [A pickup refuses tomorrow's call](pickup_refuses_tomorrows_call.md)
- [A polled battery keeps a dead hub's limit](polled_battery_keeps_dead_hubs_limit.md)
- [A cancel held preheated homes for hours, with room to spare](preheated_homes_held_with_room_to_spare.md)
- [Preheated homes that read in whole degrees are underreported](preheated_whole_degree_homes_underreported.md)
- [A cut under protection is still overpaid after an outage](protected_cut_after_outage_is_overpaid.md)
- [Protection plans no new turns in a freeze](protection_pauses_in_a_freeze.md)
- [Relays that burn gas were reported and paid as a cut](relays_on_gas_are_reported_as_cut.md)
- [A restore in preheating leaves a suspended cut in plans](restore_in_preheating_keeps_cut.md)
- [A cut that was scaled down still aims at its ask](scaled_down_cut_aims_at_its_ask.md)
- [Days with two peaks, and two other scenarios, fail guards](second_peak_misses_its_guards.md)
- [A session that begins on a time that was set back ends when it is put right](session_begun_on_wrong_time_ends_early.md)
- [A meter that reads a few percent low can raise headroom by more than the reserve](slightly_low_meter_raises_headroom.md)
- [A small ask can give nothing, where houses swing together](small_ask_beside_kept_out_homes_reported_short.md)
- [A small event's report can miss the guard in one quarter hour](small_events_miss_in_one_quarter_hour.md)
- [At midday, held homes behind solar panels get too little room](solar_room_is_counted_twice.md)
- [Some drawn nights have a quarter hour well under their promise](some_drawn_nights_fall_short.md)
- [On untidy grids and in the coldest week, several seeds fail a guard](some_seeds_fail_guards.md)
- [Minutes that a stand-in measures stayed wrongly paid after the models returned](stand_in_underpays_cut.md)
- [An OpenADR standby can hold homes again for an event that was cancelled](standby_holds_cancelled_homes.md)
- [With no servers, an OpenADR standby left a room set to 10.6 °C](standby_keeps_hold_below_lowest_floor.md)
- [A start that is refused for damage inside a value has already changed files](start_refused_for_a_value_changes_files.md)
- [With whole-degree thermostats, a steered cut is misreported](steered_cut_of_coarse_inverters_misreported.md)
- [Heat pumps with strips behind hubs pick up together](strips_behind_hubs_pick_up_together.md)
- [With strips in every home, a report is slightly high](strips_report_is_slightly_high.md)
- [A suspended event still cuts homes in touch beside many silent ones](suspended_event_cuts_beside_many_silent.md)
- [Plans that took over from pickups passed the limit for comfort](take_over_passes_limit.md)
- [Three reports that were within their limits no longer are](three_reports_are_further_out.md)
- [A timed limit that has run out starts again after a cut](timed_battery_limit_starts_again.md)
- [In deep cold, timed holds are reported 5 to 9% low](timed_inverters_in_deep_cold_reported_low.md)
- [A recovery from timed holds can overload three or four transformers in 100](timed_recovery_overloads_a_few_transformers.md)
- [Two devices that are wrong alike stop right servers that have no time service](two_wrong_devices_stop_right_servers.md)
- [Watts that are a few percent high put the report out by as much](watts_a_few_percent_high_are_paid.md)
- [One wave of plans can book a new peak that only the next wave mends](waves_book_a_peak.md)
- [Another transformer's meter, or its history, adds false headroom until it is named](wrong_meter_adds_headroom_until_named.md)
- [Meters that are all wrong alike scale sound devices' watts](wrong_meters_scale_sound_devices.md)
- [A fleet's offer can halve for some minutes, a quarter of an hour after its first reports](young_fleets_offer_dips.md)

## Fixed

- [A home's story did not say why it was not in an event](absence_gives_no_reason.md)
- [The log kept for an absent server filled the others' memory](absent_server_fills_memory.md)
- [A change of account kept a wrong time's date](account_change_keeps_wrong_date.md)
- [An account that was imported on wrong clocks was dated only roughly](account_dated_when_time_is_found.md)
- [An account's page missed the second row of a home that had moved](account_misses_second_row_of_old_event.md)
- [An acknowledgement was recorded again when its home returned](ack_recorded_twice_after_reenrol.md)
- [An id used again for another alarm acknowledged nothing](acknowledge_id_reused_is_swallowed.md)
- [An acknowledged alarm stayed so when it got worse](acknowledged_alarm_gets_worse.md)
- [An acknowledged alarm kept the webhook failing](acknowledged_alarm_keeps_webhook_failing.md)
- [A device that was added in a cut left its home's row unconfirmed for good](added_device_leaves_row_unconfirmed.md)
- [Thermostats that were added to an OpenADR account stayed silent](added_thermostats_are_never_read.md)
- [An event's `admitted_kw` could be above the mean of its steps](admitted_kw_above_its_steps.md)
- [An alarm that had come again could be posted before its earlier self](alarm_passes_its_earlier_self.md)
- [Every server came to doubt the time as shards moved](all_servers_doubt_time_as_shards_move.md)
- [A meter that had the wrong multiplier from the start was never named](always_wrong_meter_never_named.md)
- [An amended event loses its homes to a later call](amended_event_loses_its_homes.md)
- [An amended event did not count the homes that it had inherited](amended_event_miscounts_silent_homes.md)
- [Homes ran in step after an amendment and a cancel](amended_then_cancelled_homes_run_in_step.md)
- [An amendment beside another event can leave empty rows in its settlement](amendment_beside_an_event_leaves_empty_rows.md)
- [An amendment cut a transformer that had only visited its feeder](amendment_cuts_visiting_transformer.md)
- [An amendment's holdout had homes that cut by their old plans](amendment_draws_homes_that_still_cut.md)
- [An amendment drops a feeder that has changed region](amendment_drops_feeder_that_changed_region.md)
- [An amendment dropped a transformer that had changed feeder](amendment_drops_switched_transformer.md)
- [An amendment of the ask dropped the minimum](amendment_drops_the_minimum.md)
- [An amendment forgot a target that had just moved](amendment_forgets_new_target.md)
- [An amendment forgot a renamed region](amendment_forgets_renamed_region.md)
- [Homes that an amendment let go got empty rows in its settlement](amendment_gives_rows_to_homes_let_go.md)
- [An amendment of an event on named transformers was promised nothing](amendment_of_named_transformers_gets_nothing.md)
- [An amendment takes in a feeder that has joined the region](amendment_takes_in_feeder_that_joined_region.md)
- [An amendment leaves silent homes unpaid](amendment_unpays_silent_homes.md)
- [Callers with no token could kill a server by asking for gzip](anonymous_gzip_readers_kill.md)
- [Callers with no token could kill a server over HTTP/2](anonymous_http2_kills.md)
- [A bridge could answer that it had a hold which it had taken back](answer_names_a_hold_that_was_taken_back.md)
- [The API's backup held every key in the clear](api_backup_holds_keys_in_the_clear.md)
- [A tank or car with no history of its own is forecast twice](appliance_with_no_history_forecast_twice.md)
- [Under protection in deep cold, `at_risk` could stand though the turns were planned again](at_risk_outlasts_new_turns.md)
- [The weather audit diverged as preheating began](audit_loses_the_walls.md)
- [The acceptance audit found overloads that were none, and excused too much](audit_misjudges_headroom.md)
- [A preview with no ask showed less than an ask could get](available_is_less_than_an_ask_gets.md)
- [Away after a lost release leaves a hold](away_after_lost_release_leaves_hold.md)
- [Away in a cut leaves a thermostat's schedule off](away_in_cut_leaves_schedule_off.md)
- [A preset brings the hub's setpoint back for good](away_preset_keeps_hubs_setback.md)
- [Taking a rotation back left the discarded passwords' sessions open](back_keeps_discarded_passwords_connected.md)
- [A backup was dated by a time that was not known](backup_dated_by_unknown_time.md)
- [A backup replaced the named pipe that it was to go through](backup_replaces_named_pipe.md)
- [A scheduled backup that did not fit stopped each leader in turn](backup_stops_every_server.md)
- [A bank lost its weakest unit's limit](bank_loses_weakest_limit.md)
- [Batteries that may not discharge are promised](barred_batteries_are_promised.md)
- [Barred batteries cancel the heat pumps' cut](barred_batteries_cancel_heat_pumps_cut.md)
- [Baseboards behind hubs can add load in a quarter hour of their cut](baseboards_behind_hubs_dip.md)
- [Batteries that may export could overload their transformer backwards](batteries_export_past_the_limit.md)
- [Batteries that were freed for the sun made a peak](batteries_freed_for_the_sun_make_a_peak.md)
- [After a derating in a freeze, batteries refill past the limit](batteries_refill_past_frozen_derating.md)
- [Batteries were withdrawn from under silent heaters' turns](batteries_withdrawn_under_silent_turns.md)
- [A battery got back a limit that its owner had lifted](battery_gets_back_a_lifted_limit.md)
- [A battery's plan named a restart slot two minutes after it was freed](battery_names_a_late_slot.md)
- [A battery's own programme spent the plan's reserve](battery_programme_spends_plan_reserve.md)
- [A battery was promised its feeder's mean load before its own home's had been read](battery_promised_on_no_reading.md)
- [A battery was promised on a false figure for its home's load](battery_promised_on_one_reading.md)
- [A battery's new rating scaled what it was forecast to charge and supply](battery_rating_scales_its_habit.md)
- [A battery's supply to a silent charger was paid for](battery_supply_to_silent_car_paid.md)
- [A silent battery that was charging when it returned was paid as if it had charged all through the cut](battery_that_returns_charging_is_overpaid.md)
- [A server that stalled as a rotation began ended sound devices' sessions](begin_beside_pause_ends_good_sessions.md)
- [A binding ceiling was blamed on other events](binding_ceiling_blamed_on_other_events.md)
- [A partly blank net column dropped homes](blank_net_column_drops_homes.md)
- [Empty variables ended all of a home's opt-outs](blank_opt_out_ends_all.md)
- [A transformer with no region took its feeder out of the region's count](blank_region_doubles_setpoint.md)
- [A body on a route that takes none was ignored](body_ignored_makes_real_change.md)
- [An event showed more kW booked than were admitted](booked_more_than_admitted.md)
- [A booked vacation let a hold pass the lowest floor](booked_vacation_passes_lowest_floor.md)
- [Under a boost, a minimum run could heat a house over 1.5 °C above its setpoint](boosted_run_passes_ceiling.md)
- [Heaters whose breakers had been off for hours were credited](breaker_off_heaters_credited.md)
- [An account that root saved locked the bridge out](bridge_account_as_root_locks_bridge_out.md)
- [A Mosquitto bridge could never log in](bridge_is_refused_in_wrong_form.md)
- [The bridge logged a token that the cloud repeated](bridge_logs_a_repeated_token.md)
- [A deep cut of one hour on a level load ended in a peak](brief_cut_frees_batteries_into_peak.md)
- [Bright days in a history were taken for events](bright_days_taken_for_events.md)
- [Part of an export passed for the whole over HTTP/1.0](broken_export_looks_whole_over_http10.md)
- [A broken link made drains and moves fail](broken_link_blocks_drain.md)
- [A broken link kept a cancel from the devices of one server](broken_link_holds_up_cancel.md)
- [A cut with 12 hours' notice delivered less than it admitted on most seeds](burlington_notice_delivers_less.md)
- [At six million devices, a call soon after a fleet-wide cancel was refused for want of processors](call_after_large_cancel_is_refused.md)
- [A confirmed call passes a limit that was set after its preview](call_after_preview_passes_new_limit.md)
- [A call was answered as admitted before its shard had the decision](call_answered_before_shards.md)
- [A call as the power failed ended the pickup](call_as_power_fails_ends_pickup.md)
- [A call was booked beside plans in force, on a time that nothing had borne out](call_booked_on_unproven_time.md)
- [A call gave other kW than its question showed](call_confirm_binds_no_figure.md)
- [The console's call was not the figure on its button](call_differs_from_its_button.md)
- [A call for the next minute was promised kW that another event had](call_for_now_promises_kw_twice.md)
- [A call for the next minute was promised minutes that no plan could change](call_for_now_promises_minutes_it_cannot_cut.md)
- [Cancels and medical exclusions waited for a call's planning](call_holds_up_cancel_and_medical.md)
- [A call in a pickup has no first plans](call_in_pickup_has_no_first_plans.md)
- [With no device speaking after a restart, a call beside plans waited 20 s and was refused for good](call_on_unwitnessed_time_refused_for_good.md)
- [A call just after a new limit was admitted as if each feeder had all of it](call_outruns_new_limit.md)
- [An owner crashed when a look at a protected feeder was called off](called_off_look_crashes_owner.md)
- [A cancel in preheating made a new peak if the homes had a cut hours before](cancel_after_earlier_cut_makes_new_peak.md)
- [A cancel of a suspended event was taken back when devices returned](cancel_after_restore_is_taken_back.md)
- [A cancel in a cut's first minute made a new peak](cancel_at_start_makes_new_peak.md)
- [A cancel after preheating made a new peak](cancel_before_peak.md)
- [A cancel in preheating between two other cuts made a new peak](cancel_before_tomorrows_cut_makes_new_peak.md)
- [A cancel beside another cut leaves homes outstanding, with false alarms](cancel_beside_a_cut_stays_outstanding.md)
- [A cancel is dated late if all servers restart again and its machine reboots](cancel_dated_late_after_reboot.md)
- [A cancel was dated late if all servers restarted again](cancel_dated_late_after_second_restart.md)
- [A cancel before an event's start ended its homes' protection for a day](cancel_ends_protection_for_a_day.md)
- [A cancel first doubles a running cut](cancel_first_deepens_the_cut.md)
- [After a cancel, a second event's homes got no protecting turns](cancel_forbids_protecting_turns.md)
- [A cancel began to hold an overridden home whose thermostat was reset unannounced](cancel_holds_overridden_home_that_forgot.md)
- [A cancel changed nothing beside a small event for the same hour](cancel_ignored_beside_small_event.md)
- [A cancel in a cut's first minute gave a report of megawatts](cancel_in_first_minute_reports_megawatts.md)
- [A cancel in a pickup left the cut in plans](cancel_in_pickup_leaves_cut_in_plans.md)
- [A cancel in preheating did not say when its turns end](cancel_in_preheating_names_no_end.md)
- [A cancel in preheating overloaded transformers](cancel_in_preheating_overloads.md)
- [Preheated homes that are freed at once overload transformers](cancel_in_preheating_overloads_transformer.md)
- [Preheated homes that are freed at once pass their feeder's rating](cancel_in_preheating_passes_rating.md)
- [A cancel left protected homes free until the next routine look](cancel_leaves_gap_in_protection.md)
- [A cancel never reached a held home that disobeyed](cancel_misses_disobeying_home.md)
- [A cancel misses homes that overrode the peak before](cancel_misses_home_overridden_in_earlier_peak.md)
- [A cancel missed homes that were between shards](cancel_misses_moving_home.md)
- [A cancel misses devices that a later cut does not need](cancel_misses_tanks_and_cars.md)
- [Two homes were not told of a cancel during an upgrade](cancel_notice_lost_in_upgrade.md)
- [The cancel or confirming of a suspended event was never posted](cancel_of_suspended_event_untold.md)
- [A cancel on clocks that were behind erased minutes that homes had given](cancel_on_slow_clock_erases_cut.md)
- [A cancel on an unproven time was confirmed, and the homes were cut all the same](cancel_on_unproven_time_cuts_homes.md)
- [A cancelled cut came back with the planner's next wave](cancel_undone_by_later_wave.md)
- [Residents were never told of a cancel](cancel_untold_after_late_answer.md)
- [A cancel while notices were off was never posted](cancel_while_notices_off_untold.md)
- [Plans for a later event held homes through a cancelled cut](cancelled_cut_returns_for_later_event.md)
- [A cancelled event showed as ended while it held 196 homes off](cancelled_event_ended_while_holding.md)
- [An event still made up for the recovery from a cut that was cancelled](cancelled_neighbour_still_made_up_for.md)
- [A cancelled plan held a home once its override ended](cancelled_recovery_outlasts_override.md)
- [After `cancelled`, rows paid more than the report had](cancelled_ruling_leaves_rows_above_report.md)
- [Cancelling a shed leaves a gap before the one that follows it](cancelled_shed_leaves_gap.md)
- [A suspended event that was cancelled before its start later got a cut and rows](cancelled_suspension_gets_a_cut.md)
- [A car that arrives in a cut is taken for full](car_arriving_in_cut_taken_for_full.md)
- [A car that waited for its own timer was paid in full](car_on_a_timer_is_paid.md)
- [Under protection, cars left short after a night's cut and an outage](cars_leave_short_after_a_cut_and_an_outage.md)
- [Cars that were left for last made a peak before their deadline](cars_left_for_last_make_a_peak.md)
- [A call that its ceiling refused was told that homes would grow too cold](ceiling_refusal_blames_comfort.md)
- [A call that its ceiling refused was told that the rest was promised](ceiling_refusal_blames_other_events.md)
- [A Celsius thermostat in a Fahrenheit home was held too low](celsius_thermostat_in_fahrenheit_home.md)
- [A hub read a °C thermostat as °F for good](celsius_thermostat_is_read_as_fahrenheit_for_good.md)
- [A raise or a confirmed extension took the kW of an extension that was being planned](change_beside_extension_promises_twice.md)
- [An emergency cut that is changed as it takes over never does](changed_emergency_cut_never_begins_sooner.md)
- [A new notice had the id of an old one](changed_notice_repeats_an_id.md)
- [A change of Home Assistant's units lost the resident's setting](changed_units_lose_residents_setting.md)
- [A new target, and a change to a home that had moved, waited behind operators' views](changes_wait_behind_views.md)
- [A shard that kept changing owner learned nothing, and misreported its cuts](changing_owners_learn_nothing.md)
- [A charger's password was sent in the clear, and any card was accepted](charger_in_the_clear_takes_any_card.md)
- [A charger with a password of its own could connect without TLS](charger_password_allows_ws.md)
- [A charger whose clock goes back draws no energy](charger_with_late_clock_draws_no_energy.md)
- [A restart drops a charger's counter](chargers_counter_dropped_at_restart.md)
- [A charger's fault puts off its car's deadline](chargers_fault_puts_off_cars_deadline.md)
- [A battery that was still charging kept a cancelled cut](charging_battery_keeps_cancelled_cut.md)
- [A car that charged well was taken for a full one](charging_car_is_taken_for_a_full_one.md)
- [Switching a transformer spoiled a past event's check](check_follows_feeder_of_today.md)
- [The command line could act on another event than the one named](cli_takes_another_event.md)
- [The Go client never leaves a frozen server](client_never_leaves_frozen_server.md)
- [The client went on past its patience](client_outlasts_its_patience.md)
- [Holds across a clock change were an hour out](clock_change_moves_holds_by_an_hour.md)
- [A step of the hub's clock frees a car](clock_step_frees_car.md)
- [Three devices with no clock let plans be booked on clocks that are ahead](clockless_devices_vouch_for_wrong_time.md)
- [A heater with no clock heated freely once its pickup ended](clockless_heater_runs_free_after_pickup.md)
- [A hub with no clock forbids its battery to supply the home](clockless_hub_stops_backup.md)
- [Inverters with whole-degree thermostats gave half of their promise](coarse_inverters_miss_their_promise.md)
- [A room with a coarse sensor is preheated too far](coarse_sensor_boosted_too_far.md)
- [Coarse sensors made houses seem slow, and hid half of a wind](coarse_sensors_hide_wind.md)
- [Coarse sensors missed a change of wind in a cut](coarse_sensors_miss_change_of_wind.md)
- [A thermostat that reads in half degrees halved the final pay of twin heat pumps](coarse_thermostat_unholds_twins.md)
- [A healthy cluster refused the coldest night's call](cold_call_misses_deadline.md)
- [With no fault, a cold call raised `at_risk` on a third of transformers](cold_call_raises_at_risk.md)
- [In deep cold the report for heavy houses is still too low on some seeds](cold_heavy_houses_underreported.md)
- [Cold homes all passed the ceiling as their recovery came due](cold_homes_come_due_together.md)
- [After a cancel and a derating, one home's late turn kept it cold and a neighbour held](cold_homes_turn_keeps_uncut_home_held.md)
- [After a cancel in a freeze, cold homes wait while warm neighbours hold turns](cold_homes_wait_behind_warm_ones.md)
- [An account that is dated ahead is shown as the present one](coming_account_shown_as_present.md)
- [A feeder with a comma in its name broke its link to protection](comma_in_feeder_breaks_link.md)
- [`programme set` dropped an event from its season with no word](command_drops_an_events_pay.md)
- [A command gives up behind three frozen servers](command_never_passes_three_frozen_servers.md)
- [The command line took the time from a server with a wrong clock](command_takes_time_from_gated_server.md)
- [A server did not start with an open-file limit of 65,536](common_file_limits_stop_start.md)
- [A compressor restarted without its rest](compressor_restarts_without_rest.md)
- [Confirming an event refused its true revision](confirm_refuses_right_version.md)
- [A confirmed call misses a new limit, and gives nothing](confirmed_call_misses_new_programme_limit.md)
- [After a restore, timed thermostats answered nothing for 65 minutes](confirmed_cut_after_restore_holds_nobody.md)
- [An event that a restore suspended in its cut cannot be confirmed](confirmed_event_counts_twice.md)
- [A 409 did not say who had changed the thing](conflict_names_nobody.md)
- [`device conform` failed a device that leaves out `at`](conform_fails_device_without_at.md)
- [`device conform` failed a sound device whose clock was far off](conform_fails_sound_device_with_wrong_clock.md)
- [An ask of 0 in the console called all that was available](console_ask_of_zero_calls_everything.md)
- [The console called other MW than its dialog showed](console_calls_other_mw_than_shown.md)
- [The console called a second event if the answer broke off after its headers](console_calls_twice_after_broken_answer.md)
- [An event cancelled before its start still had plans](console_cancelled_event_keeps_plans.md)
- [A dialog stayed disabled after the network came back](console_dialog_dead_after_outage.md)
- [Two of the console's dialogs act on what has changed since they were shown](console_dialogs_bind_nothing.md)
- [The console's dialogs misstate what will follow](console_dialogs_misstate_consequences.md)
- [The console drew an overridden home as held](console_draws_overridden_home_held.md)
- [The console could say "Adding up the last day's results…" for good](console_drops_a_late_part.md)
- ["Everything" in the record showed only operators’ actions](console_everything_is_only_actions.md)
- [The focus jumps to the chosen length whenever another arrives](console_focus_jumps_between_lengths.md)
- [In a freeze, a shortening's dialog gave another last plan end than followed](console_frozen_shortening_gives_other_end.md)
- [The console linked to stopped servers](console_links_to_stopped_servers.md)
- [A mistake in the console is a dead end, or is acted on](console_mistakes_are_dead_ends.md)
- [The opt-out dialogs did other than they said](console_opt_out_dialogs_mislead.md)
- [A preview counted 560 homes where its event had 530](console_preview_counts_other_homes.md)
- [A preview's load stopped before its last plan ended](console_preview_load_stops_early.md)
- [The console and the server rounded one figure two ways](console_rounds_halves_up.md)
- [The console books a series that is not the one shown](console_series_not_as_shown.md)
- [Several screens of the console showed something false](console_shows_false_figures.md)
- [The console shows old figures as current, and unknown ones as known](console_shows_old_or_unknown_figures.md)
- [A new substation in the console undid a colleague's lower rating](console_stale_ratings_undo_lower_rating.md)
- [A home’s story hid the plan that held it](console_story_hides_the_holding_plan.md)
- [Four of the console's tests are outrun by the town's clock](console_tests_outrun_by_the_clock.md)
- [An unknown scope in the address planned for the whole fleet](console_unknown_scope_is_whole_fleet.md)
- [Open consoles held up changes](consoles_hold_up_changes.md)
- [A bridge that ran from a copy recorded an override a second time](copy_records_an_override_twice.md)
- [A corrected history never changed a battery's habit](corrected_history_keeps_battery_habit.md)
- [A corrected history left the weekly pattern that the wrong one showed](corrected_history_keeps_weekly_pattern.md)
- [A history that was cut short by a wrong rating was not mended by importing it again](corrected_rating_keeps_wrong_house.md)
- [After ratings that were far too high were corrected, twice the true kW were promised](corrected_rating_leaves_false_mass.md)
- [A corrected meter reading was counted as used and not shown](corrected_reading_not_shown.md)
- [A corrected statement kept its refusal](corrected_statement_keeps_refusal.md)
- [A correction of indoor temperatures alone changed nothing](corrected_temperatures_are_ignored.md)
- [A corrected history never moved or removed a home's setback](corrected_times_keep_old_setback.md)
- [A correction of hours that were learned live counted its devices twice](correction_counts_live_hours_twice.md)
- [A home whose battery covers it is underpaid if its charger is silent in the cut](covering_battery_beside_silent_car_underpaid.md)
- [A hub that restarts with no clock loses the turns after a pickup](crash_after_pickup_loses_turns.md)
- [A restart forgot logins with new passwords](crash_forgets_new_passwords_logins.md)
- [A crash in a pickup changes its turns](crash_in_pickup_swaps_turns.md)
- [Wall clocks that crept took the cluster's time with them](creeping_clocks_move_time.md)
- [A cut just after an outage added catching up to minutes that were full](cut_after_an_outage_adds_to_full_minutes.md)
- [A cut that ended during an outage could be marked cancelled](cut_ended_in_outage_marked_cancelled.md)
- [A console whose server was cut off linked to no other](cut_off_console_links_to_nobody.md)
- [A server that was cut off denied a confirmed freeze](cut_off_server_denies_freeze.md)
- [A server that was cut off held a call for a minute](cut_off_server_holds_call.md)
- [A server that was cut off gave a removed admin new credentials](cut_off_server_obeys_removed_admin.md)
- [A cut-off server undid a gateway's rotation](cut_off_server_undoes_gateways_rotation.md)
- [A cut that ran while the time was set wrongly was measured wrongly](cut_on_time_set_back_is_mismeasured.md)
- [A cut could give far more than was asked](cuts_overshoot_their_asks.md)
- [After a correction by daily files, the houses could no longer be corrected](daily_corrections_never_reach_houses.md)
- [A meter's history that came in daily files was never judged](daily_meter_files_never_judged.md)
- [Account numbers that had lost their zeros were taken as new accounts](damaged_account_numbers_pass.md)
- [An encrypted backup with early damage was said not to be a backup](damaged_backup_called_no_backup.md)
- [A damaged file makes a hub hold under the floor](damaged_file_lowers_floor.md)
- [One bad bit in the write-ahead log dropped the changes after it](damaged_log_drops_changes_unseen.md)
- [After a full restart, one offline feeder delayed every call and had it scaled down](dark_feeder_holds_up_calls_after_restart.md)
- [The dashboard mixed the clusters of one Prometheus](dashboard_hides_second_region.md)
- [A day on one row was dated by its end](day_rows_dated_by_their_end.md)
- [A day's flags were read as its energy](day_rows_flags_read_as_energy.md)
- [Behind a dead hub, a weak heat pump's room passes its floor](dead_hub_lets_room_pass_floor.md)
- [A dead hub was not named if its device had disobeyed](dead_hub_of_disobeying_home_is_not_named.md)
- [Too little was reserved for a dead or stopped hub](dead_hub_reserved_too_little.md)
- [A dead connection for entries was never opened again](dead_log_connection_unseen.md)
- [A device that took no plans was promised again once they had ended](deaf_device_promised_again.md)
- [In deep cold a call was admitted at a small part of what its homes gave](deep_cold_admits_little.md)
- [The ledger charged no backup strips in deep cold, and believed any normal draw](deep_cold_hides_strips.md)
- [A defrost behind a hub could pass its cap](defrost_behind_hub_passes_cap.md)
- [Behind coarse sensors, the baseline lacked the strips of defrosts](defrost_strips_missing_from_baseline.md)
- [A meter's peak was read as its mean](demand_column_read_for_energy.md)
- [A person who was made a viewer kept an admin's session](demoted_person_keeps_admin_session.md)
- [A derating took back no turn from homes that had moved in](derate_after_move_ignored.md)
- [A derating after a restore took back no turn](derate_after_restore_ignored.md)
- [After a derating, a promise kept a cut that could not be repaid](derating_before_start_keeps_cut_it_cannot_repay.md)
- [A derating held the last homes to their floors](derating_holds_homes_to_floor.md)
- [After a derating, turns hours ahead stayed past the limit](derating_leaves_turns_past_limit.md)
- [A derating that left little room took some homes too far down](derating_with_little_room_chills_homes.md)
- [A server at another's old address passed its envelopes to itself without end](detour_loops_at_reused_address.md)
- [A device's row with another home was counted as unchanged](device_row_with_other_home_ignored.md)
- [A device that gave no time could ignore its plans](device_without_time_may_ignore_plans.md)
- [Devices that took no plan were promised, and not named](devices_that_take_no_plan_are_promised.md)
- [A dialog showed one start and booked another](dialog_shows_a_start_that_has_moved.md)
- [A hold that was dismissed while the bridge was down was written again](dismissed_hold_written_again.md)
- [A device that disobeyed ignored a tighter floor](disobeying_device_ignores_tighter_floor.md)
- [An opt-out for next month took a transformer out of a call](distant_opt_out_refuses_booking.md)
- [Two ditto marks swallowed the rows between them](ditto_marks_swallow_medical_rows.md)
- [Beside a doubted device, a running minute's headroom was lowered below what had been drawn](doubt_lowers_running_minutes_headroom.md)
- [Moving a doubted home freed its old transformer](doubted_home_moved_frees_transformer.md)
- [After the time was in doubt, a running minute's headroom was lowered below what had been drawn](doubted_time_lowers_running_minutes_headroom.md)
- [The data screen gave no next step, or a wrong one](doubts_give_no_next_step.md)
- [Downtime used up the wait for house meters](downtime_uses_up_the_wait_for_meters.md)
- [A guard that was written wrongly in the query was dropped](dropped_parameter_makes_real_change.md)
- [Each alarm that the receiver is slow to refuse delays all those behind it](each_slow_refusal_delays_other_alarms.md)
- [After a rebuild, an OpenADR take-back was answered while a missed end was restarting](early_answer_frees_a_missed_restart.md)
- [With no history, an early cut paid a shared meter twice](early_cut_overpays_shared_meter.md)
- [A lower target that began with its cut ended the holdout](early_lower_target_ends_holdout.md)
- [An early ruling paid rows that it never showed](early_ruling_takes_in_later_rows.md)
- [A heater whose slot is before its first turn keeps a cancelled cut](early_slot_keeps_cancelled_cut.md)
- [One lost order leaves a thermostat's schedule off](echoed_resume_leaves_schedule_off.md)
- [One lost order leaves a water heater off](echoed_switch_order_leaves_tank_off.md)
- [Changing an order's limit rewrote the night](edited_order_rewrites_the_night.md)
- [An emergency cut is refused for homes at their programme's limit](emergency_cut_refused_at_limit.md)
- [Homes at their limit are not paid for all of an emergency cut](emergency_cut_underpaid_at_limit.md)
- [After a bridge lost its store, holds that it removed stayed outstanding for an hour](empty_bridge_store_leaves_cancel_outstanding.md)
- [An empty charger's profile outlasts the next car's deadline](empty_chargers_profile_passes_deadline.md)
- [An extension that was admitted nothing took half of another event's kW in the report](empty_extension_takes_other_events_kw.md)
- [An empty secret file kept the old secret](empty_secret_file_keeps_old_secret.md)
- [Hours that end at :59 were paired with the wrong devices' hours](end_minute_59_shifts_history.md)
- [The end of an order was lost on fast clocks](end_of_protection_lost_on_fast_clocks.md)
- [Repeating an ended event made OpenLEADR opt out of all](ended_events_make_openleadr_opt_out.md)
- [An ended order drops a cut that was called in a pickup](ended_order_drops_cut_called_in_pickup.md)
- [An order's end freed cold homes whose recovery protection had taken over](ended_order_dumps_rescued_homes.md)
- [Ending an order that had just been replaced ended nothing](ended_order_goes_on_under_new_number.md)
- [An ended order held homes all night beside another](ended_order_holds_homes_all_night.md)
- [After a forced gate, the record had a second, empty plan under one version](ended_plan_recorded_twice.md)
- [Ending one of two orders in a freeze ended the pickup](ending_one_of_two_orders_in_freeze_ends_pickup.md)
- [Ending one order took away another's turns](ending_one_order_strips_another.md)
- [An order that ended in an outage could have its ending refused](ending_refused_beside_pickups.md)
- [A counter that jumps holds a car](energy_counted_again_holds_car.md)
- [A silent home that was enrolled again just before an outage was unpaid for the outage](enrolment_before_crash_dated_at_restart.md)
- [In a column of watts, -9999 was learned as a reading](error_code_in_watts_is_a_reading.md)
- [One error code had a whole history refused](error_code_refuses_history.md)
- [In a column of watts, -9999.0 was learned as a reading](error_code_with_decimals_is_a_reading.md)
- [The estimate credited capacity while the peak stayed as high](estimate_credits_a_peak_that_stays.md)
- [The estimate's firm kW were above every call's promise](estimate_is_above_its_promises.md)
- [The estimate's count of overloads did not follow from its table](estimate_overloads_differ_from_its_table.md)
- [The estimate's words on residents contradicted its table](estimate_says_control_is_longer.md)
- [The evaluator's script disagreed beside water heaters and held rows](evaluator_disagrees_beside_tanks.md)
- [The evening of a day that is asked for all there is gives less than its promise](evening_asked_for_all_sags.md)
- [An event's counts vanished after two weeks](event_counts_vanish_after_two_weeks.md)
- [A device with an event's plan had no pickup schedule](event_plans_have_no_pickup.md)
- [An event for the night took the evening's turns away every ten minutes](event_replans_strip_earlier_turns.md)
- [Exact meter histories were set aside as unrelated](exact_histories_set_aside.md)
- [The example device stopped heating if its certificate file could not be read](example_device_stops_without_authority.md)
- [The example device declares a pickup that it never follows](example_never_follows_pickup.md)
- [An excluded home was said to serve the cut](excluded_home_said_to_serve_the_cut.md)
- [An export waited for ever on a server that stood still](export_hangs_on_stalled_server.md)
- [A battery in a home that exports was reported as drawing hundreds of kW](exporting_homes_battery_taken_to_charge.md)
- [Exports that came before net readings in batches came off twice](exports_before_net_batches_come_off_twice.md)
- [Exports in a file with net readings were forgotten](exports_beside_net_are_forgotten.md)
- [Exports beside a register were dropped](exports_beside_register_dropped.md)
- [A battery's limit that is extended in a cut is dropped](extended_battery_limit_dropped_in_cut.md)
- [A season that is extended forgets what homes have served](extended_season_resets_homes_limits.md)
- [An extension made while devices were out of touch listed 0 kW for good, and was cut in full](extension_after_restart_promised_nothing.md)
- [An extension after a restore restarts every waiting home at once](extension_after_restore_makes_new_peak.md)
- [A cut that was shortened to before its target got nothing when it was extended](extension_after_unbegun_target_gets_nothing.md)
- [An extension that a freeze overtook was admitted 0 kW, and was then cut in full](extension_beside_freeze_told_nothing.md)
- [An extension was booked at a third of the figure that was confirmed](extension_books_less_than_was_confirmed.md)
- [An extension during another call was admitted nothing, and then cut in full](extension_during_call_told_nothing.md)
- [An extension that reaches the next event ends the running cut](extension_ends_the_cut_it_extends.md)
- [An extension changed a shortfall's cause to `forecast`](extension_erases_shortfall_cause.md)
- [An extension into an opt-out cut the home all the same](extension_ignores_opt_out.md)
- [An extension booked half as much again as the target](extension_passes_lowered_target.md)
- [An extension's dry run left out a recovery in its scope](extensions_dry_run_ignores_recovery.md)
- [A winter in °F was read as °C](fahrenheit_winter_is_read_as_celsius.md)
- [Going back from a standby made up an override in every home](failback_blames_residents.md)
- [After going back from a standby, no OpenADR change was accepted](failback_keeps_medical_hold.md)
- [A backup that could not be saved counted as taken](failed_backup_counts_as_taken.md)
- [A restore that filled its disk could not be tried again](failed_restore_blocks_retry.md)
- [A failed search is shown as no match](failed_search_shown_as_no_match.md)
- [Read-only storage kept a stored override from being sent](failed_storage_withholds_saved_notes.md)
- [A server whose tables could not be written stayed healthy](failed_table_writes_go_unseen.md)
- [After a restart, a failing provider shortened no session](failing_provider_is_forgotten_at_restart.md)
- [A failover just after a flicker halves a later cut, which is paid in full](failover_after_flicker_gives_false_echo.md)
- [A change of owner just after an outage left homes unpaid for the whole cut](failover_after_outage_unpays_cut.md)
- [A failover or a move changed the pay of a home that overrode while offline](failover_changes_pay_of_offline_override.md)
- [A new control leader forgot how to steer](failover_forgets_holdouts_correction.md)
- [A change of owner forgot the load of homes that had just left](failover_forgets_unenrolled_load.md)
- [A new owner counted on devices that were set aside as unmeasured](failover_forgets_unmeasured_devices.md)
- [A failover during a review ends sound sessions](failover_in_review_ends_sessions.md)
- [A new owner counted on silent neighbours to yield to a release](failover_lets_releases_overload.md)
- [A failover lost meter readings, and did not list them](failover_loses_meter_unlisted.md)
- [A failover lost an override from the settlement](failover_loses_override_in_settlement.md)
- [A failover paged an alarm for every meter](failover_pages_false_alarms.md)
- [After a failover or a silence, a heater that had stopped was paid after all](failover_pays_stopped_heater.md)
- [A failover under an order that stands raised `not_in_force`](failover_raises_false_not_in_force.md)
- [A failover took up the save of a wrong time](failover_takes_save_of_wrong_time.md)
- [A failover unmarked a release](failover_unmarks_release.md)
- [Failing reads polled ecobee's summary too often](failures_poll_ecobee_too_often.md)
- [An event that can give nothing goes on expecting a little](fall_to_zero_is_no_news.md)
- [The fallback cut a compressor's run short](fallback_cuts_minimum_run.md)
- [Plans that came back after a restore all showed as at risk](false_at_risk_after_restore.md)
- [A token that expired in 9999 broke the list of operators](far_expiry_breaks_operator_list.md)
- [One weather point with a mistyped year kept a forecast from ever being stale](far_weather_point_hides_stale.md)
- [A ledger read with a mistyped year killed two of three servers](far_year_ledger_kills_majority.md)
- [A meter feed on a fast clock outvoted two devices with right clocks](fast_meter_silences_right_clocks.md)
- [The live feed called wrong or old figures good](feed_calls_wrong_figures_good.md)
- [The live feed dropped a recovering event](feed_drops_event_after_refused_raise.md)
- [The live feed showed room that no raise could have](feed_shows_room_that_is_not_there.md)
- [A feeder lost its region with the transformer that named it](feeder_loses_region.md)
- [A renamed feeder's report lost the cut before the rename](feeder_report_lost_in_rename.md)
- [A few homes can be admitted slightly more than they have](few_homes_admitted_more_than_they_have.md)
- [A feeder's final report lost a transformer that was later switched away](final_feeder_report_loses_transformer.md)
- [Final rows changed after a failover](final_rows_change_after_failover.md)
- [A rename changed final rows' feeders](final_rows_change_after_rename.md)
- [The first cut's export named the holdout of the third](first_cut_names_the_holdout_of_the_third.md)
- [On their first evening, batteries are paid for their own supply](first_evening_pays_batteries_own_supply.md)
- [Two meters on a street ended the wait for the other eighteen](first_part_of_meters_ends_the_wait.md)
- [First plans took resuming thermostats for ones that run when freed](first_plans_ignore_resuming.md)
- [A first survey in a cut misleads the baseline](first_survey_in_a_cut_misleads.md)
- [A sound meter's history was set aside when it came with half of its devices](first_vendors_file_condemns_sound_meter.md)
- [`fleet import --homes a.csv --homes b.csv` dropped the first file without a word](flag_given_twice_drops_first.md)
- [NOAA's tenths of a degree were read as degrees](flagged_tenths_read_as_degrees.md)
- [A value that was marked as none barred homes for a week](flagged_zero_bars_homes_for_a_week.md)
- [Each break of a link made the next detour slower](flapping_link_holds_up_changes.md)
- [A stuck sensor or a nameplate far too high gave a home the wrong baseline](flawed_device_gets_wrong_baseline.md)
- [A flicker after an outage frees cold homes](flicker_after_outage_frees_cold_homes.md)
- [A flicker and then an order's end lose a cut](flicker_and_orders_end_lose_cut.md)
- [A flicker hours before a cut skews its pay](flicker_hours_before_cut_skews_pay.md)
- [A flicker in a recovery makes a new peak](flicker_in_recovery_makes_new_peak.md)
- [A flicker makes true watts count as overstated](flicker_scales_down_sound_watts.md)
- [A plan withheld heat under 12 °C once its resident turned down](floor_under_12_after_turning_down.md)
- [Withdrawals in a freeze carried a floor under 12 °C](floor_under_12_sent_in_freeze.md)
- [A follower put off a shard's entries for two minutes](follower_waits_for_anothers_decision.md)
- [force-gate named nobody when asked of a server that had never stopped](force_gate_names_nobody.md)
- [A forced gate left a shard without its part of a confirmed target](forced_gate_drops_confirmed_target.md)
- [A gateway whose invitation a forced gate had lost could not be removed](forced_gate_gateway_cannot_be_removed.md)
- [After a forced gate, a shard ignored a confirmed cancel](forced_gate_leaves_shard_ahead.md)
- [After a forced gate, a moved home's acknowledgement was missing from the record](forced_gate_loses_acknowledgement.md)
- [A forced gate lists an emergency cut that nobody called](forced_gate_makes_a_phantom_shed.md)
- [After a forced gate, a revocation made a leaked password valid](forced_gate_reuses_passwords.md)
- [After a forced gate, plan versions were given out again](forced_gate_reuses_plan_versions.md)
- [A forced gate split the devices' secret](forced_gate_splits_devices_secret.md)
- [A forced gate threw away an event's holdout](forced_gate_voids_holdout.md)
- [A forced gate could leave two histories in one cluster](forced_gate_without_leap.md)
- [A forced release was not marked](forced_release_not_marked.md)
- [A server ran with another cluster's secrets](foreign_secrets_accepted.md)
- [Four checks that passed at 582dc6fa came to fail](four_checks_fail_narrowly.md)
- [Other load that rose in a freeze never reached the ledger](freeze_hides_fallen_headroom.md)
- [In a freeze, a derated transformer held a home for more of a cut than it had to](freeze_holds_more_than_derating_needs.md)
- [In a freeze, nothing made room for overrides](freeze_ignores_overrides.md)
- [A freeze leaves a gap between two emergency cuts](freeze_leaves_gap_between_emergency_cuts.md)
- [In a freeze, homes that lost turns got none back, and fell to their floors](freeze_takes_turns_for_good.md)
- [A renewal undid a step in rotating the authority](fresh_certificates_undo_rotation_step.md)
- [An OpenADR standby held a medical home again, after its removal was acknowledged](fresh_copy_holds_medical_home_again.md)
- [A frost setting of 40 °F was read as 40 °C](frost_setting_40f_is_cut.md)
- [On some nights, a feeder of weak heat pumps starts a cut with a wrong baseline](frosting_heat_pumps_misreported.md)
- [Inverters that frost were underpaid](frosting_inverters_underpaid.md)
- [A cut of ten minutes held homes all night after a cancel in a freeze](frozen_cancel_holds_all_night.md)
- [In a freeze, a cancel changed nothing beside a small event](frozen_cancel_ignored_beside_small_event.md)
- [A cancel in a freeze made a new peak if a later event stood](frozen_cancel_makes_new_peak.md)
- [In a freeze, cancelling the larger of two events took every battery from the smaller](frozen_cancel_stays_outstanding.md)
- [A cancel in a freeze gave homes on strips turns of half their draw](frozen_cancel_takes_heat_from_strips.md)
- [Recovery from cancels in a freeze went by the highest ceiling](frozen_cancel_takes_highest_ceiling.md)
- [After a derating in a freeze, turns that passed the limit stayed while nearer ones went](frozen_derating_keeps_far_turns.md)
- [In a freeze, a derating never reached batteries that export](frozen_derating_leaves_exports.md)
- [In a freeze, a derating to just above the normal draw took homes to their floors](frozen_derating_to_normal_draw_chills.md)
- [In a freeze, a dry run left out transformers that its event held](frozen_dry_run_misses_transformer.md)
- [Figures that stood still through a cut were paid](frozen_figures_are_paid.md)
- [A frozen gateway blocks links to the others](frozen_gateway_blocks_links_to_others.md)
- [In a freeze, a passing rise in other load took the night's turns for good](frozen_surge_takes_turns_for_good.md)
- [In a freeze, turns that a derating took were not given back before a later cut](frozen_turns_not_returned_between_cuts.md)
- [After a cancel, batteries with nothing to refill kept a neighbour's hold in place](full_batteries_keep_uncut_home_held.md)
- [The hub began one session after another for a full car](full_car_gets_sessions_without_end.md)
- [A cluster of 15 could not replace a disk](full_cluster_cannot_replace_disk.md)
- [A bridge that started on a full disk hung](full_disk_hangs_bridge_at_start.md)
- [Keeping fewer backups did not free a full volume](full_shelf_ignores_lower_keep.md)
- [A store with no room for a plan raised no fault](full_storage_raises_no_fault.md)
- [A silent inverter under a part cap was booked as off](gap_takes_part_cap_for_hold.md)
- [Gaps in the weather hid the cold snap](gaps_hide_the_cold_snap.md)
- [Rows of gas were counted as kWh](gas_rows_counted_as_kwh.md)
- [A gateway forgot the servers that it had learned of](gateway_forgets_new_servers.md)
- [After a restore, a gateway took one device for another](gateway_mixes_devices_after_restore.md)
- [A gateway was ready while its only server was gated](gateway_ready_while_all_gated.md)
- [`Release` ignored `WithRequestID`](go_release_ignores_request_id.md)
- [Going back twice locked a server out](going_back_twice_locks_server_out.md)
- [Batteries that gave the grid's flow as their home's load were underpaid](grid_flow_underpays_batteries.md)
- [Habits were an hour out for some days after the clocks changed](habits_lag_clock_change.md)
- [A holdout that was too small to use was drawn and paid](half_a_holdout_is_drawn_and_paid.md)
- [A receiver that takes every other post had an alarm set aside](half_down_receiver_sets_alarm_aside.md)
- [A cut that was half withdrawn read as done](half_withdrawn_cut_reads_zero.md)
- [A forced gate that lost nothing kept an admitted event from being armed](harmless_force_drops_promised_event.md)
- [A header was matched by its unit, and then read in another](header_unit_matched_then_ignored.md)
- [A healed partition drove a leader's memory to its limit](healed_partition_fills_leaders_memory.md)
- [Heat pumps with strips give less than they did, and inverters' reports lie at the guard](heat_pump_fleets_miss_and_give_less.md)
- [Homes that burnt gas through a cut were paid for it](heater_back_from_gas_is_paid.md)
- [A heater that ran until its plan stopped it lost its credit if it was then switched off](heater_stopped_after_cut_unpaid.md)
- [Rows that were held for their fuel were paid with no ruling](held_gas_rows_pay_themselves.md)
- [Homes that were held unseen were recorded as declining](held_homes_are_recorded_as_declining.md)
- [A held inverter was its own baseline](held_inverter_is_its_own_baseline.md)
- [A heater with no turn and a slot in the past keeps a cancelled cut](held_past_its_slot_after_cancel.md)
- [A resident who chooses the held setpoint is overruled for good](held_setpoint_is_undone_for_good.md)
- [Thermostats in an automatic mode halved their neighbours' admission](high_setpoints_halve_neighbours.md)
- [Blank readings were counted as used](history_counts_unused_readings.md)
- [A large history killed servers that had 1 GiB of memory](history_import_outgrows_hard_limit.md)
- [A device's hours at over twice its rating were dropped, and counted as used](history_over_rating_counted_as_used.md)
- [A devices' history without temperatures erased those that an earlier one gave](history_without_rooms_erases_them.md)
- [A home that was left out was paid twice under an emergency cut](holdout_is_paid_twice_under_another_cut.md)
- [With a holdout, a cut whose devices all rebooted offline was reported too high](holdout_misreports_offline_reboots.md)
- [Timed holds were planned for homes that the manual said not to enrol](holds_planned_for_homes_set_too_low.md)
- [A home could leave its permit, and be neither freed nor outstanding](home_leaves_permit_unnoticed.md)
- [A home named Total Care 12 was skipped as a summary](home_named_like_a_total_is_skipped.md)
- [A home was read with its old opt-outs and its new version](home_read_old_value_new_version.md)
- [Homes were in events whose cuts they never reached](homes_in_events_they_never_reach.md)
- [After a derating below their normal draw, homes came back in step](homes_return_in_step_after_deep_derating.md)
- [Protected homes that an event gave no plan counted in its kW](homes_with_no_row_count_against_event.md)
- [Homes with no history were promised more than they draw](homes_without_history_overbooked.md)
- [A time zone that no browser knows froze open consoles](host_zone_name_freezes_console.md)
- [Hourly meters in a half-hour time zone halved pay](hourly_meters_on_the_half_hour_halve_pay.md)
- [Coarse totals were miscounted after a silence](hourly_totals_miscounted_after_silence.md)
- [Heat pumps that gave an hour's mean as their watts were left cold and unpaid](hourly_watts_leave_homes_cold.md)
- [The house-meter feed answered before it stored](house_meter_feed_answers_before_storing.md)
- [A house meter paid a heat pump for more than it could draw](house_meter_pays_for_more_than_the_nameplate.md)
- [House meters hide a quarter-hour that is high every day](house_meters_hide_quarter_hours.md)
- [Zeros for house meters' missed readings lowered the forecast](house_meters_zeros_lower_forecast.md)
- [No alarm names a home that was set back just before its cut](hub_dead_before_cut_is_not_named.md)
- [Homes behind hubs got turns that they could not use](hub_homes_planned_as_firmware.md)
- [A hub that was killed as it stopped counted nothing for its time off](hub_killed_as_it_stops_counts_nothing.md)
- [A hub could leave a setpoint above the resident's](hub_leaves_setpoint_too_high.md)
- [A hub's lock can outlive its run, in a program that starts others](hub_lock_outlives_its_run.md)
- [A hub moved a resident's own setpoint](hub_moved_residents_setpoint.md)
- [The hub restarts a session that a resident stopped](hub_restarts_session_that_resident_stopped.md)
- [A hub kept the strips off below the floor](hub_withheld_strips_at_floor.md)
- [Homes behind hubs were held for a preheating that they could not have](hubs_held_for_preheating.md)
- [The hub's own order hid a later preset](hubs_order_hides_away_preset.md)
- [Heat pumps behind hubs drew past their caps](hubs_pass_caps_in_minimum_run.md)
- [A transformer with thousands of homes made no offer in time](huge_transformer_gets_no_offer.md)
- [A hung mount stopped backups with no alarm](hung_backup_mount_goes_unseen.md)
- [One hung disk held up another server's removal](hung_disk_blocks_removal.md)
- [A follower with a hung disk made its leader's log grow without end](hung_follower_pins_leaders_log.md)
- [A leader with a hung disk kept its groups when the others were drained](hung_leader_keeps_groups_if_others_drained.md)
- [A leader whose disk hung as it was elected kept its shard](hung_new_leader_keeps_shard.md)
- [A server with a hung disk grew by 21 MiB a minute](hung_server_memory_grows.md)
- [One operator's request id swallowed another's change](id_shared_between_operators.md)
- [A feeder that gave nothing recovered during the cut](idle_feeder_recovers_in_cut.md)
- [A history with no rows for idle times doubled the forecast](idle_rows_left_out_double_forecast.md)
- [An idle water heater counts as running](idle_water_heater_counted_as_running.md)
- [Repeating an import after a restore revived a revoked password](import_after_restore_revives_password.md)
- [Imports could take 1 GiB on a host that has no more](import_budget_ignores_host.md)
- ["Import from network" was read as net](import_from_network_read_as_net.md)
- [A refusal listed only one kind of faulty row](import_lists_only_some_faulty_rows.md)
- [An import on a wrong time that nothing vetoed was lost](import_on_accepted_wrong_time_is_lost.md)
- [An import is lost when a slow time is corrected](import_on_slow_time_is_lost.md)
- [An import on a time that was set back erases a later account](import_on_time_behind_erases_account.md)
- [An import on an unknown time was confirmed and lost](import_on_unknown_time_is_lost.md)
- [A hot spot of 505 °C was given, and nothing was doubted](impossible_hot_spot_is_not_doubted.md)
- [A limit that could not be kept did harm](impossible_limit_does_harm.md)
- [Inverters were overpaid as a cold snap eased](inverters_overpaid_as_a_snap_eases.md)
- [Inverters' rests mislead the audit of the weather](inverters_rests_mislead_the_audit.md)
- [A server that was invited during another's replacement could not start](invitation_during_replacement_cannot_start.md)
- [Homes at their programme's limit are cut, unpaid, by an event that joins another](joined_cut_passes_limits_unpaid.md)
- [The judge called a sound booking overbooked](judge_blames_the_minute_before_a_hold.md)
- [The judge counted a debt twice when a booking committed late](judge_counts_late_bookings_debt_twice.md)
- [The judge skipped guards in silence](judge_skips_guards_in_silence.md)
- [The judge took an old charge for a new one, where strips barely needed their last minute](judge_takes_old_charge_for_new_as_strips_stop.md)
- [A home at its programme's limit was held longer for a later cut](kept_out_home_is_held_in_later_cut.md)
- [A JSON key given twice passed every limit, and erased the record](key_twice_erases_record.md)
- [Correcting a device's kind dropped its strips](kind_change_drops_strips.md)
- [A server that was behind in one group gave away all the others at once](lagging_server_sheds_every_shard.md)
- [An account of over 20 homes was shown no correction](large_account_hides_correction.md)
- [One new heater could make a feeder's report unreadable](large_record_read_fails.md)
- [A larger promise leaves less to spare for a derating](larger_promise_leaves_less_for_faults.md)
- [A full battery was held for hours, so an event's last plan end jumped](last_plan_end_jumps_between_replans.md)
- [A late answer promised minutes that had gone](late_answer_promises_past_minutes.md)
- [A late batch undid corrections once a meter had had 32 requests](late_batch_undoes_many_corrections.md)
- [A late change undid the extension of an emergency cut](late_change_follows_emergency_cut.md)
- [Late figures lowered the pay of a whole feeder](late_figures_scale_down_their_neighbours.md)
- [Late figures with a coarse sensor were underpaid](late_figures_with_coarse_sensor_underpaid.md)
- [The remainder of a late, faulty history set aside its correction](late_history_sets_corrected_aside.md)
- [A late history undid a later meter feed](late_history_undoes_feed.md)
- [What was left of a late history replaced all that a later one had taught](late_history_wipes_house_models.md)
- [After a cancel, idle batteries that came back late kept a neighbour held](late_idle_battery_keeps_neighbour_held.md)
- [A slow import enrolled a home that a later one had listed as removed](late_import_enrols_removed_home.md)
- [A late import enrolled a device that a later one had replaced](late_import_enrols_replaced_device.md)
- [Late in a morning peak, the cut seemed to sink under its promise](late_in_a_morning_peak_the_cut_sinks.md)
- [A late meter makes a battery export](late_meter_makes_battery_export.md)
- [A slow meter feed undid its correction](late_meter_undoes_correction.md)
- [One late meter reading outvoted eight devices with right clocks](late_meters_silence_right_clocks.md)
- [A late move changed the holdout's final rows](late_move_changes_final_rows.md)
- [A late note listed an override twice](late_note_lists_override_twice.md)
- [An override just before its plan's end gave no heat, if an extension crossed it](late_override_gets_no_heat.md)
- [An override of a timed hold that was learned late was recorded, and still paid as held](late_override_is_paid_as_held.md)
- [A late note missed the settlement](late_override_note_missed_in_settlement.md)
- [A charger's own stop, told late, strands its car](late_own_stop_strands_car.md)
- [After a shard moved, a late meter reading replaced its correction](late_reading_undoes_correction_after_move.md)
- [A late report from before a reset lost a later note](late_report_after_reset_loses_notes.md)
- [Two late reports are taken for a lost memory](late_reports_taken_for_lost_memory.md)
- [Late reports made running servers doubt a right time](late_reports_veto_running_time.md)
- [A slow move of shards undid a later one](late_shard_move_undoes_newer.md)
- [A slow weather feed undid a later one](late_weather_feed_undoes.md)
- [A write on its way undid an override](late_write_undoes_an_override.md)
- [Cancelling the later of two events left its holds in the plans](later_cancel_keeps_cut.md)
- [A later event's homes were counted in an earlier one](later_event_counted_in_earlier.md)
- [A cut for the night ended the evening's protection](later_event_ends_protection.md)
- [A later event showed 0 kW booked, with all its homes armed](later_event_shows_nothing_booked.md)
- [Later readings ended the wait for those of the cut](later_meter_readings_end_the_wait.md)
- [An order for later hid an overload alarm](later_order_hides_overload_alarm.md)
- [Later protection took pay off a cut that no server watched](later_protection_unpays_unwatched_cut.md)
- [A cut that is put off pays for the one that it replaces](later_start_pays_for_the_cut_it_replaces.md)
- [The next day's weather moved a silent home's pay](later_weather_moves_silent_homes_pay.md)
- [A section that leaned as far as it could kept a wide holdout](leaning_section_keeps_wide_holdout.md)
- [The gate opened without a server that was being removed, and a confirmed change was lost](leaving_server_opens_gate.md)
- [The ledger booked more than fits after an outage](ledger_overbooks_after_outage.md)
- [A limit that is lifted by its switch alone comes back](lifted_battery_limit_comes_back.md)
- [A feeder's limit that was lifted for an hour made a new peak](lifted_limit_makes_new_peak.md)
- [The report was 0.9 kW a home too low in rooms with light air and heavy walls](light_rooms_underreported.md)
- [A limit that equalled the nameplate was forgotten](limit_equal_to_nameplate_is_forgotten.md)
- [A battery with a limit on its discharge is planned as if it had none](limited_batteries_are_promised_in_full.md)
- [A link on a very slow path never got a report through](link_never_reports_on_slow_path.md)
- [Links that were lost just after a cancel in the cut left a new peak](links_lost_after_a_cancel.md)
- [Listing the orders took a server past its memory](list_of_orders_kills_server.md)
- [Lists stop short with no notice](lists_stop_short_with_no_notice.md)
- [The live feed waited in nginx](live_feed_waits_in_nginx.md)
- [A cut of nine to twelve hours was offered little or nothing](long_cut_gets_nothing.md)
- [A long id without its leading zero was added as a new home](long_damaged_id_not_challenged.md)
- [A long outage of the servers settled every home on its estimate](long_outage_settles_on_estimates.md)
- [Hours on a slow time erase pay](long_slow_time_erases_pay.md)
- [Names that pass for others were accepted](lookalike_names_accepted.md)
- [A leader that lost packets kept its groups](lossy_leader_keeps_groups.md)
- [A lost OpenADR answer blocked holds for a day](lost_answer_blocks_holds_for_a_day.md)
- [An event that a forced gate lost still cut homes, if the clocks were ahead](lost_event_on_fast_clock_still_cuts.md)
- [Devices that had lost their plans were still counted as held](lost_memory_overloads_transformer.md)
- [After a restore, overrides were filed under the wrong event](lost_override_filed_under_old_event.md)
- [Plans that a forced gate had lost went on holding homes unseen](lost_plans_after_forced_gate.md)
- [Heaters were set aside for following plans that a restore had lost](lost_plans_get_heaters_set_aside.md)
- [A lost sensor hides a heater's draw](lost_sensor_hides_heaters_draw.md)
- [A lost sensor reads as an empty tank](lost_sensor_reads_as_empty_tank.md)
- [Overrides were dropped after a bridge's store was lost](lost_store_drops_overrides.md)
- [A history that read low overloaded its transformer](low_history_overloads_its_transformer.md)
- [Homes whose devices understate their draw recovered a little late](low_watts_recovers_a_little_late.md)
- [A lower limit on an order named no event at stake](lower_order_limit_names_no_event.md)
- [A lower rating of booked feeders warned of nothing](lower_rating_warns_of_nothing.md)
- [Before an upgrade was finished, a slightly lower setpoint all but ended the cut](lower_setpoint_ends_cut_in_mid_upgrade.md)
- [Until an upgrade was finished, an extended cut's target often could not be lowered](lower_target_refused_in_mid_upgrade.md)
- [A shortfall from a lowered limit blames the forecast](lowered_limit_blames_the_forecast.md)
- [A lower target does nothing after a restore](lowered_target_ignored_after_restore.md)
- [A lower target moved kW to a feeder that had none](lowered_target_takes_other_events_kw.md)
- [With OpenADR, keeping the lowest floor needed a server](lowest_floor_needs_a_server_with_openadr.md)
- [Thermostats at their lowest allowed setting were promised](lowest_setting_is_ignored.md)
- [What shared homes make up for one event is reported for another](make_up_is_reported_for_the_other_event.md)
- [Outlooks that are asked for side by side never finish](many_outlooks_never_finish.md)
- [A home that was excluded in an outage waited for the next look](medical_exclusion_in_outage_waits.md)
- [A medical home stayed held while doubted clocks were far ahead](medical_home_held_on_fast_clocks.md)
- [A medical home on its strips got a turn too small to run anything](medical_home_on_strips_gets_no_heat.md)
- [A medical home stayed in a pickup that had outlasted its order](medical_home_stays_in_pickup.md)
- [A medical home stayed held for as long as the servers were unsure of the time](medical_home_waits_for_doubted_clock.md)
- [A medical list waited for a large import to be carried out](medical_list_waits_for_large_import.md)
- [A medical home's last plan kept the cut's fallback](medical_plan_keeps_fallback.md)
- [`GOMEMLIMIT=off` and `memory.high` were ignored](memory_settings_ignored.md)
- [Correcting the meter's history before the devices' left the wrong loads in use](meter_corrected_first_keeps_wrong_history.md)
- [A meter history with no devices' had every call refused](meter_history_alone_refuses_calls.md)
- [Readings sent again without their ids' leading zeros doubled the report and pay](meter_id_without_zeros_counts_twice.md)
- [A day's last row at 00:00 was misplaced when the clocks changed](midnight_rows_refused_at_clock_change.md)
- [A small revision of the weather let two mild days replace all that was known of a house](mild_days_replace_a_cold_week.md)
- [A mild derating turned heaters on in mid-cut](mild_derating_turns_heat_on_in_cut.md)
- [A mild spell stayed in the baseline](mild_spell_stays_in_baseline.md)
- [One delayed export had rows go final on one of a home's two meters](missed_export_ends_wait_for_second_meter.md)
- [A store without its write-ahead log started as healthy](missing_log_starts_silently.md)
- [A missing marker file made a start delete every table](missing_marker_erases_store.md)
- [A gap in a home's second meter was counted as a cut](missing_second_meter_counts_as_a_cut.md)
- [After a cut on the next morning, a feeder can pass its no-event peak](morning_cut_raises_the_days_peak.md)
- [Homes that moved to a renamed feeder were promised twice](move_after_rename_promises_twice.md)
- [A home that changed shards just after a restart was measured twice, and stayed unconfirmed](move_after_restart_paid_twice.md)
- [The date of a move was ignored once its account had been imported](move_date_for_present_account_ignored.md)
- [A move in a freeze lost a home's row](move_in_freeze_loses_settlement.md)
- [An operator's move of a home was missing from the old transformer's record](move_missing_from_old_transformer.md)
- [A move that a restore hid until the cut's end lost the home its row](move_seen_after_restored_cut_loses_row.md)
- [A corrected history did not reach homes that had moved](move_voids_correction.md)
- [A home that moved just after a restore lost its row](moved_after_restore_has_no_row.md)
- [A cut that was moved got almost nothing from timed holds](moved_cut_keeps_old_timed_holds.md)
- [A home that was left out and then moved had no row](moved_holdout_home_has_no_row.md)
- [A cancel did little for homes that had moved out of scope](moved_home_cancel_does_little.md)
- [A home that moved before the cut lost its row](moved_home_loses_its_row.md)
- [A home that changed shards was pooled in both](moved_home_pooled_in_halves.md)
- [Homes that moved to a renamed feeder were listed as a new promise](moved_home_promised_twice_after_rename.md)
- [A home was held after it was told that it is free of every event](moved_home_told_free_while_held.md)
- [A moved home was unpaid beside another event](moved_home_unpaid_beside_other_event.md)
- [A moved home's meter counted on two transformers](moved_homes_meter_counts_twice.md)
- [A moved home's new rating split the replicas](moved_homes_rating_splits_replicas.md)
- [An inverter with a new address stays out of reach](moved_inverter_stays_out_of_reach.md)
- [A peak that was moved by an hour lost two thirds of its kW](moved_peak_loses_most_of_its_kw.md)
- [A gateway that reached a peer port exited as removed](moved_server_ends_gateways.md)
- [A moved target hid why a restored event waits](moved_target_hides_why_event_waits.md)
- [A moved target was shown beside the call's ask](moved_target_reads_as_a_shortfall.md)
- [A home that moved twice was answered as unknown](moving_home_answered_unknown.md)
- [A home that was moving at the backup was not doubted](moving_home_not_doubted_after_restore.md)
- [Indoor units that shared a meter were counted twice](multi_split_counted_twice.md)
- [A shared meter that only one unit reports was paid over twice](mute_unit_on_shared_meter_paid_twice.md)
- [An event on named transformers is reported short inside a wider one](named_event_inside_wider_one_reported_short.md)
- [Heaters that drew a little more than their nameplate got turns that they could not use](nameplate_slightly_low_gives_no_heat.md)
- [A narrow link to a gateway delivered no plans](narrow_relay_link_delivers_no_plans.md)
- [Narrow roles could not follow a rotation](narrow_roles_cannot_follow_rotation.md)
- [A reversed house meter lowered the forecast](negative_deliveries_lower_forecast.md)
- [Exports were taken off a net reading again](net_readings_lose_exports_twice.md)
- [A channel called "Net Usage" lost its exports twice](net_usage_rows_lose_exports_twice.md)
- [A home's new account was not told of a booked event](new_account_is_not_told_of_booked_event.md)
- [A new account was paid for the time in which its home had none](new_account_paid_for_time_with_none.md)
- [New dates for a programme dropped an event's pay with no word](new_dates_drop_an_events_pay.md)
- [Homes that were enrolled during an event were cut on top of an ask that was already whole](new_feeder_adds_to_whole_ask.md)
- [Transformers of two regions that moved to one new feeder took the first one's region](new_feeder_merges_regions.md)
- [Three new homes stopped a feeder from making up for another](new_home_stops_making_up.md)
- [A new key stopped a gateway's renewals](new_key_stops_gateways_renewals.md)
- [A new owner promised homes that had been silent for four minutes](new_owner_promises_silent_homes.md)
- [Any change of a device's rating forgot its house](new_rating_forgets_house.md)
- [New reads got 400 in an upgrade](new_reads_get_400_in_mid_upgrade.md)
- [A change of settings counts seen time again](new_setting_counts_seen_time_again.md)
- [Water heaters that had just connected were reported far too high](new_tanks_are_reported_far_too_high.md)
- [Gated servers took a replaced token, and refused the new one](new_token_cannot_force_gate.md)
- [An event expected its full kW of plans that never arrived](no_shortfall_for_plans_never_taken.md)
- [An event expected its full kW of devices that took no plan](no_shortfall_when_devices_take_no_plans.md)
- [A node ran under another's certificate](node_runs_under_anothers_certificate.md)
- [Under protection, `not_in_force` was raised where nothing was changed](not_in_force_with_no_change.md)
- [Residents were told of an extension after the event had ended](notice_of_extension_after_event_ended.md)
- [Notices went to the next occupant](notices_go_to_future_account.md)
- [A phase of NULL made a bank](null_phase_makes_a_bank.md)
- [NULL named a zone of weather](null_weather_zone_is_a_name.md)
- [Samples that are numbers hide a car's draw](numeric_samples_hide_cars_draw.md)
- [`backup policy --off=false` turned backups and their encryption off](off_false_turns_backups_off.md)
- [Off in a cut leaves a thermostat's schedule off](off_in_cut_leaves_schedule_off.md)
- [An offline hub counts the same hours at each restart](offline_hub_counts_hours_again.md)
- [An override made offline before the cut was paid](offline_override_before_cut_paid.md)
- [An offline hub undoes an override](offline_override_is_undone.md)
- [An offline override was paid if its home moved to another shard](offline_override_then_move_paid.md)
- [The row of a home that overrode while offline could miss what it drew by 1.4 kWh](offline_overriders_draw_misplaced.md)
- [An old address kept devices in a site that was cut off](old_address_keeps_devices_in_cut_off_site.md)
- [After a backup of format 4 was restored, protecting plans could not be withdrawn](old_backup_leaves_protected_homes_held.md)
- [After a backup from before level 7 was restored, a cancelled cut could be paid](old_backup_pays_cancelled_cut.md)
- [Restoring an earlier release's backup unmarked released homes](old_backup_unmarks_release.md)
- [A bridge that ran from an old copy made up overrides from plans that were no longer charged](old_copy_makes_up_overrides.md)
- [A device that had ignored an earlier plan earned nothing for a cut that it kept](old_defiance_voids_later_pay.md)
- [A worker took shards while a gateway of version 0.5 ran](old_gateway_loses_devices_to_workers.md)
- [History older than 28 days was counted as used](old_history_counted_as_used.md)
- [After an upgrade, any request under an old id counted as the retry](old_id_takes_any_request.md)
- [An old import was learned again over its correction](old_import_replayed_over_newer.md)
- [An old mode undoes a resident's setting](old_mode_undoes_residents_setting.md)
- [An emergency cut's old number skips the check of its version](old_number_of_emergency_cut_skips_version.md)
- [For a week after an outage, devices could not deny wrong clocks](old_outage_mutes_devices.md)
- [Under a standing order, old peaks and deratings were never forgotten](old_peak_gives_room_under_protection.md)
- [A server of the old cluster joined the restored one uninvited](old_server_joins_restored_cluster.md)
- [Beside a worker of version 0.8, a lower target was admitted in full and given to no feeder](old_worker_drops_lowered_target.md)
- [A worker of the last release was given shards that it could not read](old_worker_takes_shards_it_cannot_read.md)
- [Old zone rules started a cut an hour late](old_zone_rules_cut_an_hour_late.md)
- [Two bad temperatures picked the day to play](one_bad_temperature_picks_the_day.md)
- [One battery hid an outage from the pickup forecast](one_battery_hides_outage_from_forecast.md)
- [After one device had denied the time and dropped out, withdrawals freed every home at once](one_brief_witness_frees_all_homes.md)
- [One damaged account stopped the whole bridge](one_damaged_account_stops_the_others.md)
- [A history of some of a transformer's devices erased the draw of the others](one_devices_history_erases_the_others.md)
- [One thermostat's new id silenced its whole OpenADR account](one_new_thermostat_id_stops_the_account.md)
- [One phase rerated a whole bank](one_phase_row_rerates_bank.md)
- [A yes with no groups gave a session no time back](one_refusal_ends_sound_session.md)
- [One 429 stopped the bridge unseen](one_retry_after_stops_the_bridge_unseen.md)
- [One search of OpenADR reports took a server past its memory](one_search_of_reports_kills_server.md)
- [After a power cut, one wrong device clock keeps a cluster with right clocks unsure of the time](one_slow_clock_stops_cluster_after_power_cut.md)
- [After one slow failure, the webhook posted a whole batch singly](one_slow_failure_makes_webhook_crawl.md)
- [One street was held for its whole feeder's rating](one_street_held_for_feeder_rating.md)
- [One backup that could not be removed cost all the others](one_stuck_backup_erases_the_rest.md)
- [One zone in Fahrenheit had a whole batch of weather refused](one_zone_refuses_all_weather.md)
- [An amendment and an event of another priority added up](openadr_amendment_passes_priority.md)
- [One client's program made every list unreadable](openadr_bad_bytes_break_others.md)
- [One client's payload descriptor broke the schema of every list of events](openadr_bad_descriptor_served_to_all.md)
- [An OpenADR cancel was confirmed and dropped while the clocks were ahead](openadr_cancel_lost_on_unknown_time.md)
- [OpenADR could not move an event back](openadr_cannot_move_event_back.md)
- [An amended event could not be shortened over OpenADR](openadr_cannot_shorten_amended_event.md)
- [A create after a restore got 201 and cut nobody](openadr_create_after_restore_cuts_nobody.md)
- [A deeply nested program made every list unreadable](openadr_deep_body_breaks_others.md)
- [A `PUT` with an earlier start cancelled the event](openadr_earlier_start_cancels.md)
- [Writing back the shown period tripled a cut](openadr_echoed_period_triples_cut.md)
- [An OpenADR update back to the first level kept the amended one](openadr_edit_back_to_first_level_is_ignored.md)
- [An edit kept the old `modificationDateTime`](openadr_edit_keeps_modification_time.md)
- [An updated OpenADR limit showed the wrong end once it was ended](openadr_ended_limit_shows_wrong_end.md)
- [An OpenADR extension cancelled an event that the control room had moved](openadr_extension_cancels_moved_event.md)
- [An extension whose answer was lost could not be taken back](openadr_extension_cannot_be_taken_back.md)
- [An OpenADR extension brought back a level that had been dropped](openadr_extension_takes_dropped_level.md)
- [An event was not found by its program's targets](openadr_inherited_targets_ignored.md)
- [An OpenADR limit over 1,000,000 kW was lowered in silence](openadr_large_limit_is_lowered.md)
- [A retried OpenADR call brought back a limit that had been ended](openadr_late_post_revives_limit.md)
- [A slow `PUT` undid later changes](openadr_late_put_undoes.md)
- [A retried OpenADR update undid a later amendment](openadr_late_put_undoes_amendment.md)
- [A limit from now was not renewed](openadr_limit_from_now_is_not_renewed.md)
- [OpenADR refused a limit of a week](openadr_limit_of_a_week_is_refused.md)
- [An OpenADR update with a longer duration than the one shown shortened the event](openadr_longer_duration_shortens.md)
- [OpenADR lost an event that was confirmed after a restore](openadr_loses_confirmed_event.md)
- [OpenADR refused a lower level](openadr_lower_level_is_refused.md)
- [Moving a shaped OpenADR event back is confirmed and ignored](openadr_move_back_ignored.md)
- [Moving an amended level gave it a minimum](openadr_move_turns_level_into_setpoint.md)
- [An OpenADR event that was read and moved got another length](openadr_moved_as_read_gets_another_length.md)
- [An event that OpenADR moves is shortened twice](openadr_moved_event_is_shortened_twice.md)
- [OpenADR ignored the new end of a moved event](openadr_new_end_of_moved_event_ignored.md)
- [A new level moved an OpenADR cut that was counted from now](openadr_new_level_delays_cut.md)
- [A new OpenADR level undid the control room's shortening](openadr_new_level_undoes_shortening.md)
- [An OpenADR update with no duration undid a shortening](openadr_new_level_undoes_shortening_of_moved_event.md)
- [The new start of a shaped OpenADR event was confirmed and ignored](openadr_new_start_of_shaped_event_ignored.md)
- [A new start by OpenADR undoes the control room's changes](openadr_new_start_undoes_shortening.md)
- [A contradicted start was still ignored if a level changed too](openadr_new_start_with_new_level_ignored.md)
- [A past report followed its substation's feeders](openadr_past_report_follows_substation.md)
- [Two priorities were added up after a feeder was renamed](openadr_priority_missed_after_rename.md)
- [Requests at once broke the rules of programs](openadr_program_checks_race.md)
- [An update moved an OpenADR limit to its program's new target](openadr_put_moves_limit_to_other_feeder.md)
- [An update restarted an OpenADR limit that had begun now](openadr_put_restarts_limit.md)
- [A `PUT` that got 413 extended the event](openadr_refused_put_is_made.md)
- [OpenADR refused three sound ways to write an event](openadr_refuses_sound_spellings.md)
- [A copy of an OpenADR call made a second cut after an amendment](openadr_repeat_after_amendment_cuts_twice.md)
- [The body of an open event got 400](openadr_repeat_of_open_event_refused.md)
- [A copy of a create undid an update](openadr_repeated_create_undoes_update.md)
- [A copy of an updated OpenADR limit made a second order](openadr_repeated_limit_makes_second.md)
- [OpenADR refused a shortening just after a new level](openadr_second_update_is_refused.md)
- [A setpoint got 201 with 86% admitted](openadr_setpoint_rounded_down.md)
- [A setpoint at short notice was accepted for minutes that had no promise](openadr_setpoint_too_soon.md)
- [OpenADR showed a level that was not cut](openadr_shows_level_that_is_not_cut.md)
- [OpenADR refuses a move whose period and intervals agree](openadr_sound_move_refused.md)
- [The standard's cancel of a shaped event got 400](openadr_standard_cancel_refused.md)
- [A `PUT` that brought an event forward to now got 200](openadr_start_now_ignored.md)
- [Writing an OpenADR event back undid the control room's shortening, if its start had seconds](openadr_start_with_seconds_undoes_shortening.md)
- [An interval of a nanosecond kept a core busy for ever](openadr_tiny_interval_spins_for_ever.md)
- [An extension with its intervals out of order cancelled the event](openadr_unordered_intervals_cancel.md)
- [An OpenADR event whose descriptor had no objectType refused a shortening, and could be called twice](openadr_untyped_descriptor_refuses_shortening.md)
- [A late OpenADR opt-out was not recorded](opt_out_after_an_outage_is_not_recorded.md)
- [A date was refused where the clocks change at midnight](opt_out_date_refused_at_midnight_change.md)
- [An opt-out kept its timed hold on a transformer that was at risk](opt_out_keeps_timed_hold.md)
- [An opt-out of tomorrow's event took homes out of tonight's too](opt_out_tomorrow_refuses_call.md)
- [Rows above a sorted sheet's header were dropped in silence](opt_outs_above_header_dropped.md)
- [Pickup schedules counted on homes that had opted out](opted_out_homes_overload_pickup.md)
- [An order that was ended late in an outage ended the pickup](order_ended_in_outage_ends_pickup.md)
- [An order from now stops when a fast time is corrected](order_given_on_fast_clocks_stops.md)
- [An order is shown at its first limit, or as ending before it starts](order_shown_at_first_step.md)
- [Three of 10,000 seeds of `TestOrders` admitted more than the homes could give](orders_test_over_admits.md)
- [A thermostat's other mode keeps the hub's setback](other_mode_keeps_hubs_setback.md)
- [Losing the servers just after a call left the whole event an estimate](outage_after_call_settles_on_estimates.md)
- [Under protection, a morning outage left cars short](outage_leaves_protected_cars_short.md)
- [An outage after a corrected time erases pay](outage_returns_to_save_of_wrong_time.md)
- [Homes that take turns after a cancel in preheating raise no alarm](outstanding_homes_raise_no_alarm.md)
- [Outstanding showed -1 silent homes](outstanding_miscounts_silent_homes.md)
- [Outstanding read zero while a home was between shards](outstanding_zero_while_moving.md)
- [A refusal for a programme's hours blames other events](overlap_refusal_hides_programme_limit.md)
- [An overlapping event took credit from a home that it never held](overlap_takes_credit_from_silent_home.md)
- [Once some hours had been sent twice, a vendor's correction was ignored](overlap_voids_vendors_correction.md)
- [Overlapping exports were refused when the clocks went back](overlapping_exports_refused_at_clock_change.md)
- [The overload alarm flapped with a meter in whole kW](overload_flaps_with_whole_kw_meter.md)
- [No overload alarm came while a transformer's devices were silent](overload_unseen_while_devices_silent.md)
- [No overload alarm came from a meter that was six minutes late](overload_unseen_with_late_meter.md)
- [A home that was overridden before the cut was paid for its battery](overridden_home_paid_for_battery.md)
- [An overridden home was shown as held after a failover](overridden_home_shown_held_after_failover.md)
- [After a derating, overridden homes raised `not_in_force`](overridden_turns_stay_outstanding.md)
- [The end of an override cut a compressor's run short](override_end_cuts_minimum_run.md)
- [A cancelled peak is carried out in homes that overrode the one before](override_hides_next_peak_from_its_cancel.md)
- [An override left the home's other timed thermostat held](override_leaves_second_thermostat_held.md)
- [An override at the thermostat left the home's tank and car held](override_leaves_tank_and_car_held.md)
- [An override is lost as a hub's settings change](override_lost_as_settings_change.md)
- [A resident's override raised `not_in_force` for a neighbour](override_raises_not_in_force.md)
- [An override is recorded twice after a crash with no clock](override_recorded_twice_with_no_clock.md)
- [An override spilled into the next event](override_spills_into_next_event.md)
- [On a tight street, an override left the home's other timed thermostat held for hours](overrides_leave_second_thermostats_held.md)
- [An overtaken order hides a resident's change](overtaken_order_hides_residents_change.md)
- [The only admin was locked out by a lost answer](own_token_change_locks_out.md)
- [A panic in an owner would have stopped each server in turn](owner_panic_stops_every_server.md)
- [A hub erases an owner's limit on a battery](owners_battery_limit_erased.md)
- [A battery's limit that is set in two writes is erased](owners_limit_in_two_writes_erased.md)
- [A limit that is set just after a new order is erased](owners_limit_lost_while_load_moves.md)
- [A limit that a battery's owner sets in a cut is erased](owners_new_battery_limit_erased.md)
- [Pairing undoes another command](pairing_undoes_other_commands.md)
- [A hybrid inverter's panels counted as its battery](panels_counted_as_battery.md)
- [Removals sent at once left no running majority](parallel_removals_pass_the_check.md)
- [A correction of a few hours of history left the old wear](partial_correction_leaves_wear.md)
- [A correction of some hours was mishandled for a home that had moved](partial_correction_misses_moved_home.md)
- [A home is charged with a past event that it had no part in](past_event_charged_to_homes_it_spared.md)
- [Plans that no event had booked there vanished from the past ledger](past_ledger_forgets_moved_homes.md)
- [The test of a past ledger forbade a minute that is listed as not kept](past_ledger_minute_missing_under_load.md)
- [A session that a pause ended passes for a resident's stop](pause_taken_for_residents_stop.md)
- [A paused car never charges again](paused_car_never_charges_again.md)
- [A paused server took the readings that had waited on it](paused_server_takes_old_readings.md)
- [Some of Pebble's errors were taken for worse than they were](pebble_errors_misjudged.md)
- [Calls to a stalled peer used up a server's files](peer_connections_use_up_files.md)
- [The forecast for closing a feeder was low, and ended early](pickup_forecast_is_low.md)
- [A pickup gave no heat to a home that had only its strips](pickup_gives_no_heat_on_strips.md)
- [Pickup schedules ignored a feeder's limit](pickup_ignores_feeders_limit.md)
- [A pickup schedule kept the old comfort floor](pickup_keeps_old_comfort_floor.md)
- [The ledger did not charge a pickup](pickups_are_not_charged.md)
- [A device with a keep-alive of one or two seconds lost its reports](pings_use_up_reports.md)
- [A plan was fitted twice in one wave, and the ledger refused its booking](plan_fitted_twice.md)
- [A plan puts its home in events that it was not made for](plan_joins_events_that_it_does_not_name.md)
- [Plans that were made before a cut ended in a peak most of a day later](plans_end_owing_at_their_deadline.md)
- [An edit of the backup policy undid another admin's new key](policy_edit_undoes_new_backup_key.md)
- [A test of postponing watched the follower that need not postpone](postponing_test_watches_the_heir.md)
- [A power cut dated 1970 stalled its shard](power_cut_note_1970_stalls_shard.md)
- [Power cuts filled a device's flash with temporary files](power_cuts_leave_temp_files.md)
- [Preheated inverters that were offline were taken to draw their caps](preheated_inverters_underpaid_offline.md)
- [Heat pumps beside rooms with heavy walls recovered late](preheated_rooms_recover_late.md)
- [Preheating warmed rooms more than 1.5 °C above their setpoint](preheated_rooms_too_warm.md)
- [Preheating began five hours before a cut](preheating_lasts_five_hours.md)
- [A preset at the held setpoint is overruled for good](preset_at_held_setpoint_is_undone_for_good.md)
- [A preset that returns in two steps keeps the hub's setback](preset_in_two_steps_keeps_hubs_setback.md)
- [A preview could come before the booking of a cancel](preview_counts_cancelled_event.md)
- [Just after another call or a cancel, a preview showed far less than the call then got](preview_differs_from_call.md)
- [After a rename a preview did not name the event that cut it down](preview_misses_event_after_rename.md)
- [The printed flags did not rebuild the request](printed_repeat_is_refused.md)
- [A programme was removed though it got new terms during the question](programme_removed_despite_new_terms.md)
- [A slip in a season's dates erased its unpaid events](programme_slip_erases_season.md)
- [A slip in a season's dates resets homes' limits](programme_slip_resets_homes_limits.md)
- [A promise leaves out the recovery of homes that it may not cut](promise_ignores_recovery_of_homes_at_limit.md)
- [An extension's promise could be made again to another event](promise_that_rises_within_a_step_made_twice.md)
- [A device that answered within five minutes was said to take no plan](prompt_device_said_to_take_no_plan.md)
- [A yes went through after another operator had changed the thing](prompt_ignores_change_meanwhile.md)
- [Under protection, a cancel in preheating raised a feeder's peak](protected_cancel_raises_feeder_peak.md)
- [A cut on tight protected transformers was overstated and overpaid](protected_cut_is_overpaid.md)
- [A promise on protected transformers counted what protection withholds anyway](protected_echo_overstates_promise.md)
- [Protected houses learned nothing, and an event on top passed its ceiling](protected_houses_learn_nothing.md)
- [Protection added overload in deep cold](protection_fails_two_scenarios.md)
- [Protection ignored a forecast that had turned colder](protection_ignores_colder_forecast.md)
- [Protection overloaded a tight feeder that had no meters](protection_overloads_unmetered_feeder.md)
- [Protection's turns were paid as an event's](protection_paid_as_event.md)
- [A dropped report was acknowledged](puback_for_dropped_report.md)
- [The report was 0.1 kW a home too high where sensors move by a quarter of a degree](quarter_degree_rooms_overreported.md)
- [A charger's queued samples pass for the present](queued_samples_pass_for_present.md)
- [A session that is stopped while its charger is cut off is begun again](queued_stop_is_restarted.md)
- [A crash just after an order undoes an override](quick_override_is_undone.md)
- [A stray comma moved a medical flag into the notes](ragged_row_loses_medical_flag.md)
- [After a restore, a raise was admitted for more than was given](raise_after_restore_counts_waiting_feeder.md)
- [A kept figure held raises down](raise_capped_by_kept_figure.md)
- [A raise could be admitted while the time was in doubt](raise_on_unwitnessed_time.md)
- [A raise was planned twice because one shard changed owner](raise_planned_twice_for_one_takeover.md)
- [A raise was promised on homes that tomorrow's event had used up](raise_promises_homes_of_later_event.md)
- [A raise was promised for a minute before those that it had planned](raise_promises_minute_it_did_not_plan.md)
- [A raise was promised on homes that had overridden](raise_promises_overridden_homes.md)
- [A raise took the holdout with no word](raise_takes_the_holdout_unannounced.md)
- [An ask of 80 kW cut 350](raised_ask_cuts_four_times_over.md)
- [An ask of 160 kW cut 303 once another event was cancelled](raised_ask_outlasts_cancelled_event.md)
- [An operator's raised limit outlasted a smaller nameplate](raised_limit_outlasts_smaller_nameplate.md)
- [On a handful of homes, a raised target can be admitted for more than they draw](raised_target_passes_all_there_is.md)
- [A setpoint raised just before the cut lifted the baseline](raising_setpoint_before_cut_lifts_baseline.md)
- [A steady climb in load had a sound meter set aside, which hid the overload](ramp_marks_meter_unrelated.md)
- [After ratings were raised, a repeat of some devices erased the others](rating_change_lets_repeat_erase_others.md)
- [After a rating was lowered, a second vendor's history was not added](rating_change_voids_second_vendor.md)
- [Confirming a rating undid a colleague's lower one](rating_prompt_undoes_lower_rating.md)
- [A rating that is put back at once never reaches its shard](rating_put_back_is_lost.md)
- [One feeder's rating made requests for others late](ratings_of_other_feeders_refused.md)
- [A passing read error erased a device's memory](read_error_erases_device_memory.md)
- [Read errors at a takeover erased every learned history](read_error_erases_learned_models.md)
- [A read-only card leaves a home set back](read_only_card_leaves_home_held.md)
- [OpenADR readings in two messages were refused](readings_in_two_reports_are_garbled.md)
- [OpenADR readings with no duration were refused](readings_with_no_duration_are_garbled.md)
- [Reads of every event waited 30 s while one shard lacked any call](reads_time_out_while_a_shard_lacks_a_call.md)
- [`real-homes` recovers a few minutes late](real_homes_recover_late.md)
- [A reboot forgets a car's deadline](reboot_forgets_cars_deadline.md)
- [An event's rebound differed between its page and its file](rebound_differs_from_rows.md)
- [A morning's rebound ran into the evening's event](rebound_runs_into_next_event.md)
- [Cancelling again after a restore erases earned pay](recancel_after_restore_erases_real_pay.md)
- [The reconciler gave and took the same turn without end](reconciler_sends_plans_without_end.md)
- [A charger that keeps reconnecting is never restarted](reconnecting_charger_never_restarted.md)
- [A transformer's record had nothing that imports changed](record_lacks_imports.md)
- [Record pages held up a cancel](record_pages_delay_cancel.md)
- [Many record pages at once killed a server](record_pages_kill.md)
- [Rows of the record changed after they had been read](record_rows_rewritten.md)
- [A device that sent back a lost plan was charged no catching up](recovered_plan_owes_nothing.md)
- [Light houses on a level load rebounded far above their peak](recovery_deadline_makes_new_peak.md)
- [A recovery passed a protected limit](recovery_passes_protected_limit.md)
- [Correcting an account's date pays an account that never held the home](redating_pays_overruled_account.md)
- [A proxy's sign-in page was taken for success](redirect_reported_as_done.md)
- [A home that was unenrolled in a cut and soon enrolled again lost its pay](reenrolled_home_loses_its_pay.md)
- [A home that was enrolled again after a restore was not doubted](reenrolled_home_not_doubted_after_restore.md)
- [A request was refused as overtaken by one that came before it](refused_as_overtaken_by_nothing.md)
- [A refused `event confirm` gave the wrong reason, and was recorded as confirmed](refused_confirm_misleads.md)
- [A refused OpenADR event blocked holds for a day](refused_event_blocks_holds_for_a_day.md)
- [What was left of a refused meter's file displaced sound loads when the devices were revised](refused_meter_file_gets_in_later.md)
- [One refused notice stopped all others](refused_notice_stops_all_notices.md)
- [A refusal other than `invalid_grant` left a removed admin their session](refused_refresh_keeps_removed_admin.md)
- [A removal that was refused was carried out all the same](refused_removal_is_carried_out.md)
- [A cloud that refused every removal raised no alarm of its own](refused_removal_names_no_cloud.md)
- [The repeat of a refused removal was answered as done](refused_removal_repeated_says_done.md)
- [A delayed copy of a refused request made the change](refused_request_repeats_as_change.md)
- [A refused target made a cancel late](refused_target_makes_cancel_late.md)
- [A region given as a feeder had an empty answer](region_as_feeder_gives_nothing.md)
- [A call for one region cut another's homes](region_call_cuts_other_region.md)
- [A gateway that was invited again kept a lost authority](reinvited_gateway_keeps_lost_authority.md)
- [Relays' watts were left a fifth too high](relay_watts_left_uncorrected.md)
- [A home that was released or unenrolled just after a restart lost its credit](release_after_restart_loses_pay.md)
- [A release that followed an answered call was lost, and a freeze left no cut](release_after_shortened_call_is_lost.md)
- [Two sheds or releases passed under one version](release_and_shed_keep_version.md)
- [A release in a freeze believed the distrusted meter](release_believes_distrusted_meter.md)
- [A release counted in an event that never began](release_counts_in_cancelled_event.md)
- [A release in a long outage lapsed](release_in_outage_lapses.md)
- [A release early in a pickup kept the neighbours cold](release_in_pickup_keeps_neighbours_cold.md)
- [A release was listed twice in its transformer's record](release_listed_twice_by_transformer.md)
- [A release missed a pickup that was under way](release_misses_running_pickup.md)
- [A release on an unknown time is recorded on the wrong day](release_recorded_on_wrong_day.md)
- [Old releases of homes that were never held blocked a new one](release_refused_for_hours.md)
- [A release before the start took neighbours to their floors](release_takes_neighbours_to_floor.md)
- [A released home was cut again through its new thermostat](released_home_cut_again.md)
- [A released home was not told that it is free](released_home_not_told_free.md)
- [A released home that had not heard was not counted as held](released_offline_home_not_counted_held.md)
- [A home that was released and then moved was overpaid](released_then_moved_overpaid.md)
- [Releases after a restore were checked with no forecast](releases_after_restore_overload.md)
- [Releases counted on medical neighbours to give up their heat](releases_beside_medical_overload.md)
- [Releases of homes on strips overloaded their transformer](releases_on_strips_overload.md)
- [Releases and opt-outs overloaded a street of timed holds](releases_overload_timed_street.md)
- [A removal that was cut short left the certificate good](removal_cut_short_keeps_certificate.md)
- [A removal missed a person's present spelling](removal_misses_persons_present_spelling.md)
- [A removed admin could force the gate through a server that missed the removal](removed_admin_forces_gate.md)
- [A removed device was sent new pickup schedules](removed_device_gets_pickup_schedules.md)
- [A founder that was removed while off never exited](removed_founder_never_exits.md)
- [A gateway from a restore on a fast clock could not be removed](removed_gateway_works_after_second_restore.md)
- [A removed home that overrode offline was paid as if it had obeyed, if its transformer changed feeder](removed_overrider_paid_after_feeder_change.md)
- [A removed person kept a session under another spelling](removed_person_keeps_admin_session.md)
- [After a failover in a review, a removed person kept their session for an hour](removed_person_keeps_an_hour_after_failover.md)
- [An unrelated removed row refused an import that was on its way](removed_row_refuses_other_import.md)
- [A gate opened without a removed server that had the only copy of a change](removed_server_held_only_copy.md)
- [A rename and then a failover lost every model of a feeder](rename_and_failover_lose_models.md)
- [A rename booked a final home again](rename_books_final_home_again.md)
- [A rename made a doubted forecast trusted](rename_drops_weather_doubt.md)
- [A late rename settled a silent home at nothing](rename_settles_silent_home_at_nothing.md)
- [A change of feeder under a stand-in erased learned models](rename_under_stand_in_erases_models.md)
- [A renamed feeder's holdout was paid nothing](renamed_feeder_unpays_its_holdout.md)
- [A battery's limit that is renewed in a cut is dropped](renewed_battery_limit_dropped_in_cut.md)
- [A repeated export or weather import was recorded twice](repeat_acts_twice.md)
- [Delivered readings that are repeated after net ones forget the exports](repeat_after_net_forgets_exports.md)
- [A repeat did not have the first answer](repeat_gives_another_answer.md)
- [A repeated amendment got 409 once the event's target had moved](repeated_amendment_gets_409_after_target.md)
- [The repeat of a call said that its start had passed](repeated_call_says_start_passed.md)
- [A lost OpenADR cancellation restarted homes together](repeated_cancellation_restarts_homes_together.md)
- [The printed repeat of a change to a renumbered emergency cut is refused](repeated_change_of_emergency_cut_refused.md)
- [A repeated change is answered with a later shortfall](repeated_change_shows_later_shortfall.md)
- [The repeat of a confirmed derating got 409](repeated_derate_is_refused.md)
- [A repeated export gave out rotated passwords](repeated_export_gives_rotated_passwords.md)
- [An import that was repeated after a restore paid the former tenant](repeated_import_pays_former_tenant.md)
- [Net hours that were sent again as two channels lost their exports twice](repeated_net_hours_lose_exports_twice.md)
- [A copy of a refused rating replaced a confirmed one](repeated_rating_is_judged_afresh.md)
- [A new owner took repeated reports for a power cut](repeated_report_taken_for_power_cut.md)
- [The repeat of a reset handed out a later password](repeated_reset_gives_next_password.md)
- [Repeating a series with its printed flags called each peak twice](repeated_series_calls_peaks_twice.md)
- [A repeated target or release got another answer](repeats_give_other_answers.md)
- [A replaced thermostat was paid twice](replaced_device_paid_twice.md)
- [The version of a replaced emergency cut passed for its successor's](replaced_emergency_cuts_version_passes.md)
- [After devices were replaced, a repeat of their neighbours' history dropped them from the sum](replacement_lets_repeat_erase_others.md)
- [A crash during a replacement at a new address shut the gate for good](replacement_stalls_on_a_crash.md)
- [With no server up through two cuts, the second is reported 0.15 kW a home low](report_guesses_across_long_outage.md)
- [The report was about 0.1 kW a home low for heavy houses after sunset](report_lags_heavy_houses_at_sunset.md)
- [On some seeds the report is still 0.1 kW a home too high](report_off_on_some_seeds.md)
- [A report's totals leave out shards that did not answer](report_totals_leave_out_missing_shards.md)
- [A device whose sequence started again was unheard for ten minutes](reports_dropped_after_memory_loss.md)
- [Resetting a device's credential ended its resident's override](reset_ends_override.md)
- [Announcing a reset recorded a note twice](reset_records_notes_twice.md)
- [A reset got 404 and took effect](reset_refused_but_done.md)
- [Residents were told of an event that had ended](residents_booked_for_ended_event.md)
- [Homes under their residents' own holds were promised](residents_own_hold_is_promised.md)
- [A respelt feeder lost its protection](respelt_feeder_loses_protection.md)
- [A respelt feeder lost its rating](respelt_feeder_loses_rating.md)
- [A restart after moved ends blamed the residents](restart_after_moved_ends_blames_residents.md)
- [A bridge that restarted from its own store dropped overrides while plans were open](restart_excuses_overrides.md)
- [A restart makes the dispatcher forget a dead hub](restart_forgets_dead_hub.md)
- [A restart of an OpenADR bridge forgot the week's lowest setpoints](restart_forgets_lowest_setpoint.md)
- [A hub that restarted in a change of units lost the resident's setting](restart_in_change_of_units_loses_setting.md)
- [A hub's restart puts a car's deadline off](restart_puts_off_cars_deadline.md)
- [A compressor started just before a cut was counted for a whole step of it](restart_raises_false_shortfall.md)
- [A restart ran the morning's warm-up again, inside the cut](restart_replays_mornings_warm_up.md)
- [After a restart, a raise from before the call counted as an answer to it](restart_takes_earlier_raise_for_a_later.md)
- [A restarted hub can undo a setback to the value that it had held](restart_undoes_residents_setback.md)
- [An ecobee bridge that restarted while the servers were down lost the overrides that it saw](restart_without_servers_drops_overrides.md)
- [A cancel on slow clocks kept its wrong date if the leader had restarted](restarted_leader_forgets_cancels_lag.md)
- [Restarts left one server with most of the fleet](restarted_server_gets_all_homes.md)
- [A server that restarted took a clock past the tolerance, and the others followed](restarted_server_keeps_clock_past_tolerance.md)
- [A restore carried out a retention that had been taken back](restore_carries_out_retention_typo.md)
- [A restore ended a pickup's schedules within minutes](restore_cuts_pickup_short.md)
- [Minutes that homes cut between `rebound restore` and the servers' start were unpaid](restore_dated_by_command_loses_cut.md)
- [A restore took away a lost cut that had yet to begin](restore_drops_later_event.md)
- [After a restore, overridden homes were shown as held](restore_forgets_running_overrides.md)
- [After a restore, batteries left silent heaters' turns with no supply](restore_forgets_supply_under_turns.md)
- [A restore hid pickups that were running](restore_hides_running_pickup.md)
- [A restore in mid-cut, from a backup before it, held homes for hours longer](restore_in_cut_holds_homes_all_night.md)
- [A restore in mid-cut, from a backup before it, paid nothing for the cut](restore_in_cut_settles_at_nothing.md)
- [A restore in preheating can overload transformers](restore_in_preheating_overloads.md)
- [A restore changed things without changing their versions](restore_keeps_versions.md)
- [A restore left a gateway out of rotations](restore_leaves_gateway_out_of_rotation.md)
- [A restore on a clock that was ahead revived a cancelled event](restore_on_fast_clock_skips_suspension.md)
- [A restore on a clock that was behind left no device in doubt](restore_on_slow_clock_skips_doubt.md)
- [After a restore, a halved target was paid at its old depth](restore_overpays_halved_target.md)
- [After a restore, a cancelled cut was paid for](restore_pays_for_cancelled_cut.md)
- [A late restore pays for a cut that was cancelled](restore_pays_for_cut_never_planned.md)
- [After a restore, a cut whose target had been lowered was paid in full](restore_pays_for_lowered_target.md)
- [After a restore, a booked peak earned nothing](restore_pays_nothing_for_booked_peak.md)
- [After a restore, the alarm ended before a call could be planned](restore_pending_ends_before_calls_work.md)
- [A restore brought back a removed worker and a retired backup key, and did not say so](restore_readmits_unsaid.md)
- [A restore refused a fresh volume](restore_refuses_fresh_volume.md)
- [A restore gave out orders' numbers again](restore_reuses_order_numbers.md)
- [A restore revived an ended order in silence](restore_revives_ended_order.md)
- [After a restore, one simulated transformer was overbooked by 765 W for five minutes](restore_seed_overbooks.md)
- [Plans with no floor were sent after a restore](restore_sends_plans_with_no_floor.md)
- [After a restore, silent homes were told that they were free while a lost plan held them](restore_tells_held_homes_free.md)
- [A lost plan was counted for a later event with the same id](restore_twice_counts_homes_armed.md)
- [After a restore, a raised target was paid at the backup's depth](restore_underpays_raised_target.md)
- [A restore that used a removed name let the removed server back in](restore_unrevokes_removed_server.md)
- [A restored cluster dated its first backup before the one that it came from](restored_clusters_backup_dated_before_its_source.md)
- [A restored shard threw away what devices had told it, when its clock came to be trusted](restored_owner_dropped_what_it_heard.md)
- [A resident's setting after a cut is undone](resumed_schedule_revives_ended_hold.md)
- [A resumed schedule leaves a hold that undoes a later setting](resumed_schedule_undoes_later_setting.md)
- [Retention dropped the actions taken during an event that it kept](retention_drops_actions_of_kept_event.md)
- [After retention, statements looked wholly overpaid](retention_makes_statements_look_overpaid.md)
- [Retention ended the alarm of a cluster that had never been backed up](retention_silences_backup_old.md)
- [Under a new leader a retry undid a later change, or was refused for good](retry_misplaced_by_new_leader.md)
- [The client's own retry undid a later exclusion and freeze](retry_undoes_later_change.md)
- [A feeder that was silent at two calls was never armed for the second](returning_feeder_misses_second_event.md)
- [A home that returned, or a replaced thermostat, was counted twice in its transformer's load](returning_home_counted_twice_in_load.md)
- [Homes that returned with stale plans were told to heat in promised minutes](returning_homes_drop_promised_cut.md)
- [Homes that had missed a cancel made a new peak on their return](returning_homes_make_new_peak.md)
- [A refused meter's history came back with its error codes, spikes and frozen hours](returning_meter_history_keeps_error_codes.md)
- [A server from before a forced gate made a member exit as removed](returning_server_ends_reinvited_node.md)
- [A server at another's old address opened the gate over an old disk](reused_address_opens_gate.md)
- [A session's review reads other groups than its sign-in did](review_and_sign_in_read_other_groups.md)
- [Asking the provider again ended sound sessions](review_ends_sound_sessions.md)
- [Where no device has a clock, a right meter feed does not stop servers that are all slow](right_meters_do_not_deny_slow_servers.md)
- [After a backup of format 4 is restored, a server that goes back to 982751f3 drops parts of logged plans](rollback_after_restore_drops_pickups.md)
- [Firmware that was rolled back is counted on in a pickup](rolled_back_firmware_counts_in_pickup.md)
- [Firmware that was rolled back is sent episodes](rolled_back_firmware_gets_episodes.md)
- [A rotation left the old key's connections open](rotation_leaves_old_connections.md)
- [A disk that was rolled back across the authority's rotation neither caught up nor said why](rotation_strands_rolled_back_server.md)
- [Crashes beside other faults undo overrides behind a hub](rough_day_behind_a_hub.md)
- [Behind hubs, a rough night's report misses its guard](rough_night_behind_hubs_misreported.md)
- [rough-night failed its guards on some seeds](rough_night_fails_guards.md)
- [With tanks and cars, a rough night's report misses its guard](rough_night_with_appliances_misreported.md)
- [Behind a hub, a floor run was reported as heat under the plan](rounded_room_hides_floor_run.md)
- [A history with a row only on a change was misread](rows_on_change_raise_forecast.md)
- [An OpenADR client with RSA could not connect](rsa_client_cannot_connect.md)
- [A ruling changed final rows, and was paid twice](ruling_changes_final_rows.md)
- [A ruling left the holdout unpaid](ruling_leaves_the_holdout_unpaid.md)
- [A ruling of 0 kWh offered to pay all](ruling_of_nothing_pays_all.md)
- [A ruling paid less than it said](ruling_pays_less_than_it_says.md)
- [The runbook for a restore did not say whose the restored files must be](runbook_restore_omits_chown.md)
- [The runbook preferred a salvage that was older than the backup](runbook_salvage_older_than_backup.md)
- [safe-to-stop counted on a server that was over a minute behind](safe_to_stop_counts_lagging_server.md)
- [After a salvage, a reservation blocked its feeder for good](salvage_blocks_feeder_for_good.md)
- [A salvage into the store copied the store into itself](salvage_copies_itself.md)
- [After a salvage, a home was in two shards](salvage_leaves_home_in_two_shards.md)
- [After a salvage, a shard ignored a confirmed cancel](salvage_makes_cancel_void.md)
- [After a salvage, the ledger took its own plans for those that devices held](salvage_mistakes_held_plan.md)
- [A disk that could only be read could not be salvaged](salvage_needs_writable_disk.md)
- [After a salvage, a moved home had its first password again](salvage_resets_moved_homes_password.md)
- [After a salvage, a revoked password worked again](salvage_revives_revoked_password.md)
- [A last disk could not be salvaged if its log was damaged before its last block](salvage_stops_at_damaged_log.md)
- [A salvage suspended an event that had run](salvage_unbegins_finished_event.md)
- [An amendment that changes nothing loses two thirds](same_amendment_loses_two_thirds.md)
- [A spreadsheet's list of thermostats was refused](saved_thermostat_list_is_refused.md)
- [A series that was scaled down could not be confirmed in the console](scaled_down_series_cannot_be_confirmed.md)
- [A schedule is only half resumed](schedule_half_resumed.md)
- [After a power cut, a transformer's new schedules were refused again and again](schedules_refused_together.md)
- [A season's list gave viewers the holdout](season_list_names_the_holdout.md)
- [House meters corrected no pay in a short-notice cut that followed another](second_call_ignores_house_meters.md)
- [A second cancel took silent homes off the first one's count](second_cancel_hides_first.md)
- [The second of two cancels in a freeze was ignored](second_cancel_ignored.md)
- [The pickup after a second power cut was forecast far too high](second_cut_pickup_counted_twice.md)
- [The ceiling of a day's second cut fell while its homes recovered](second_cuts_ceiling_falls.md)
- [The report of a day's second event was off after a night setback](second_event_report_misses_echo.md)
- [A second extension took away the first one's confirmed figure](second_extension_lowers_confirmed_figure.md)
- [A server from an earlier forcing stopped the majority of a later one](second_forced_gate_stops_majority.md)
- [Rows became final on one of a home's two meters](second_meters_come_too_late.md)
- [A second move between shards changed a final row](second_move_books_recovery_twice.md)
- [A second slip in a season raised no alarm](second_narrowing_raises_no_alarm.md)
- [Of two who add one programme, the second replaces the first's terms](second_new_programme_replaces_first.md)
- [A second outage starts no pickup behind a hub](second_outage_starts_no_pickup.md)
- [Waves on a tight transformer stalled, and left homes cold](second_plans_stall_and_chill.md)
- [A second power cut was paid as a reduction](second_power_cut_is_paid.md)
- [A second region hid a dead cluster](second_region_hides_dead_cluster.md)
- [A second release was in no record of its home](second_release_not_recorded.md)
- [A second cut in the retention hid behind the first one's acknowledged alarm](second_retention_cut_raises_nothing.md)
- [A second round of unforced releases overloaded a street of timed holds](second_round_of_releases_overloads_street.md)
- [A second shed was credited with half of the first's cut](second_shed_takes_half.md)
- [A second try hid the provider's reason](second_try_hides_providers_reason.md)
- [One vendor's device history dropped another's](second_vendor_drops_first_history.md)
- [A second wrong time erased pay](second_wrong_time_erases_pay.md)
- [Four things seen under protection](seen_under_protection.md)
- [A sensor's blip blocked new plans](sensor_blip_blocks_new_plans.md)
- [A new device's sequence fell when its storage appeared late](sequence_falls_when_storage_appears.md)
- [A series books less than its preview showed](series_books_less_than_its_preview.md)
- [A series books a peak that its prompt showed as refused](series_calls_peak_shown_as_refused.md)
- [A series moved a time that the clocks skip an hour earlier](series_moves_skipped_time_earlier.md)
- [A peak gives way to the next until it is refused](series_shares_a_peak_below_its_minimum.md)
- [Under its systemd unit, a server could not see that its clock was synchronised](service_never_learns_the_time.md)
- [A session outlasted its person at the provider](session_outlasts_its_person.md)
- [A session that began on clocks which were ahead lasted that much longer](session_outlasts_wrong_clock.md)
- [A backup that an admin took by hand was unencrypted by default](sessions_and_backups_unsafe_by_default.md)
- [`set` did not fill NULL cells](set_option_skips_null_cells.md)
- [The time could be moved under protection with no force](set_time_under_protection_needs_no_force.md)
- [A shape's shallow first step gave far more than it asked](shallow_first_step_overshot.md)
- [A shape passes its minimum on its last step alone](shape_passes_minimum_on_its_last_step.md)
- [A change of owner ended an alarm, and raised it again unacknowledged](shard_move_undoes_acknowledgement.md)
- [Shared meters lower sound neighbours' pay](shared_meters_scale_down_neighbours.md)
- [Sheds were admitted at next to nothing](shed_admitted_at_nothing.md)
- [A shed of one transformer had calls on its whole feeder refused](shed_blocks_calls_on_its_feeder.md)
- [Sheds that kept their promise were shown as short](shed_falls_short_falsely.md)
- [A shed held homes behind other transformers for two more hours](shed_holds_other_transformers.md)
- [An emergency cut inside a deep event was reported short](shed_inside_event_reported_short.md)
- [A shed lifted a call's rebound ceiling](shed_lifts_feeder_ceiling.md)
- [After an emergency cut, a later event adds load](shed_street_and_its_section_undo_a_later_cut.md)
- [When one emergency cut takes over from another, the answers mislead](shed_takeover_is_told_badly.md)
- [A transformer's report of a 12-minute cut had a firm figure of 0](short_cut_transformer_report_firm_zero.md)
- [House meters corrected no pay if a cut began in the interval in which it was called](short_notice_ignores_house_meters.md)
- [Servers that were short of CPU passed all their shards round](short_of_cpu_herds_shards.md)
- [A shortening erased a shortfall that still applied](shortening_erases_shortfall.md)
- [Shortening a restored event to nothing was confirmed when it could no longer act](shortening_to_nothing_too_late_says_cancelled.md)
- [In deep cold, a short afternoon cut is offered less than a long one](shorter_cut_gets_less_in_deep_cold.md)
- [A shortfall from opt-outs was blamed on the forecast](shortfall_blames_forecast.md)
- [A derating's shortfall was put down to the forecast](shortfall_of_derating_blames_forecast.md)
- [Signing in sent the provider's code twice](sign_in_sends_code_twice.md)
- [Single sign-on took names that pass for others](sign_on_takes_lookalike_names.md)
- [A silent region made every view dearer, the longer it was silent](silence_makes_views_dearer.md)
- [After a restore, one silent device ended its transformer's protection](silent_device_ends_protection_after_restore.md)
- [A home that was briefly silent at a cancel sat out most of the cancelled cut](silent_home_keeps_cancelled_cut.md)
- [A silent home that changed shards and was unenrolled in one minute was paid nothing](silent_home_moved_and_removed_unpaid.md)
- [A silent home that was unenrolled and enrolled again was paid nothing until it next reported](silent_home_unenrolled_by_mistake_loses_pay.md)
- [A silent home was unpaid after a restart](silent_home_unpaid_after_restart.md)
- [The draw behind a silent hub went unreserved for up to 11 minutes](silent_hub_is_reserved_for_late.md)
- [A home that was enrolled again while out of touch was settled for its time out](silent_reenrolled_home_settled_for_time_out.md)
- [A home that was enrolled again while silent lost its earlier pay](silent_returner_loses_earlier_pay.md)
- [A silent home that was unenrolled in a cut, and never reported again, was paid for all of it](silent_unenrolled_home_paid_for_whole_cut.md)
- [A silent unit is taken to draw a part cap that it has no need of](silent_unit_charged_its_whole_part_cap.md)
- [A water heater that was silent for minutes at a time was underpaid](silent_water_heater_underpaid.md)
- [In its first hour a simulated cluster took any restart's time as proven](simulation_first_hour_proves_restart.md)
- [After a forced gate, the simulation judged new plans against an old booking](simulation_judges_old_booking_again.md)
- [Five servers fell over when 6,000,000 devices were protected at once](six_million_devices_fall_over.md)
- [A day that statements passed over is never paid for](skipped_day_is_never_paid.md)
- [A promise of a few watts takes a fifth of a neighbour's pay](sliver_of_an_event_takes_neighbours_pay.md)
- [A slow car freed the next](slow_car_frees_the_next.md)
- [A slow car is held past its deadline](slow_car_held_past_its_deadline.md)
- [Slow clocks went unnoticed](slow_device_clock_unnoticed.md)
- [A majority with one slow disk elected nobody](slow_disk_stops_elections.md)
- [A gate that was slow to open was forced with no row in the record](slow_forced_gate_unrecorded.md)
- [A slow import brought back a replaced battery](slow_import_undoes_replacement.md)
- [Medical homes on slow links declined every withdrawal](slow_link_keeps_medical_home_held.md)
- [A worker on a slow link was given a shard again and again](slow_link_to_worker_keeps_shard_ownerless.md)
- [Exports that nobody read killed a server](slow_record_readers_kill.md)
- [After a cut at night or in the morning, the recovery can run into the evening's load](slow_recovery_meets_the_evening.md)
- [An alarm that the receiver was slow to refuse held up the others for minutes](slow_refusal_holds_up_alarms.md)
- [Alarms that the receiver was slow to refuse still delayed the others by minutes](slow_refusals_delay_other_alarms.md)
- [A late stop is dropped if the new session is still Preparing](slow_status_keeps_unwanted_session.md)
- [A slow time soon after the upgrade erases pay](slow_time_after_upgrade_erases_pay.md)
- [A small ask beside a deep one could be reported as nothing](small_ask_beside_a_deep_one_reported_short.md)
- [An ask of 4 kW held 200 homes](small_ask_holds_many_homes.md)
- [A small ask of one transformer can be reported as nothing](small_ask_is_swamped_in_its_report.md)
- [A small ask of a named transformer takes all of its homes](small_ask_of_a_transformer_takes_all.md)
- [A small call was refused beside a recovery, though a large one fitted](small_call_refused_beside_recovery.md)
- [In a freeze, a small cancel broke another event's promise](small_cancel_breaks_other_promise.md)
- [A small change just after an order is undone](small_change_after_order_is_undone.md)
- [A small correction dropped a whole history that was on its way](small_correction_drops_whole_history.md)
- [When a feeder drops out of a small event, the others make up too little](small_event_makes_up_too_little.md)
- [A call that no home may serve is promised a little, and pays nobody](small_event_pays_nobody.md)
- [Until it ends, a small event uses up homes that it does not take](small_event_uses_up_every_home.md)
- [Three hours of a meter's history erased two shelved weeks](small_meter_file_erases_shelved_history.md)
- [A small run said that no guard had failed, and not that three were never applied](small_run_hides_unjudged_guards.md)
- [A smaller ask got less than a larger one](smaller_ask_gets_less.md)
- [A street with snow on its solar panels was overloaded after a cut](snow_on_solar_overloads.md)
- [A sound device could still raise `device_forgot`](sound_device_said_to_forget.md)
- [A day's spare columns shifted it by an hour](spare_columns_shift_every_day.md)
- [A spared home is counted in an earlier event](spared_home_counted_in_earlier_event.md)
- [Sound devices that report only every few minutes were misjudged](sparse_reports_are_misjudged.md)
- [A leader whose memory was damaged could give its state to other servers](spoiled_leader_spreads_its_state.md)
- [A stale running state hides a heater's draw](stale_idle_hides_heaters_draw.md)
- [With OpenADR, a bridge that runs from a stale copy cancels newer holds](stale_openadr_bridge_cancels_holds.md)
- [Registers that stood still hid the peak](stale_registers_hide_the_peak.md)
- [One urgent removal from a stale OpenADR bridge cancelled every hold that it did not know](stale_removal_cancels_all_holds.md)
- [A bridge's old state leaves a hold for good](stale_schedule_leaves_hold_for_good.md)
- [An export that the client had given up on could pass for a whole one](stalled_export_passes_for_whole.md)
- [A hub that stalls loses the limit of a Fronius battery's owner](stalled_fronius_loses_owners_limit.md)
- [A hub whose log stalls freezes, and no program exits on an error meanwhile](stalled_log_freezes_hub.md)
- [One server that kept standing still blocked all changes](stalling_server_blocks_changes.md)
- [A stand-in made rows final that were waiting for house meters](stand_in_ends_wait_for_meters.md)
- [A stand-in freed the water heaters that a promise rested on](stand_in_frees_promised_tanks.md)
- [A winter in standard time was refused, with no cause](standard_time_winter_is_refused.md)
- [A bridge that started from a copy blamed the residents](standby_copy_blames_residents.md)
- [Clocks that were all ahead for seven days made retention erase recent events](standing_gap_erases_record.md)
- [An offer that stood named events which had been replaced](standing_offer_names_old_events.md)
- [A statement could be issued for a period that was not over](statement_issued_by_unproven_time.md)
- [A statement with its own request id was issued with no question](statement_issued_without_asking.md)
- [A statement left out an event that retention had erased](statement_leaves_out_erased_event.md)
- [A statement could have half of an import](statement_mixes_two_imports.md)
- [On busy shards, `status` lacked its load figures](status_lacks_figures_behind_views.md)
- [A server that was cut off said that nothing was outstanding](status_outstanding_zero.md)
- [A holdout steered cuts under their promises](steering_lags_behind_holdout.md)
- [A run that was stopped early still made its next call](step_at_the_end_of_a_run.md)
- [A shape's step hid first minutes that were promised nothing](step_hides_minutes_with_nothing.md)
- [Stepped limits exhausted memory](stepped_limits_exhaust_memory.md)
- [A hub that is stopped as its settings change gives nothing back](stop_after_new_settings_gives_nothing_back.md)
- [A stopped charging session restarts after a second reconnection](stop_after_second_reconnection_is_restarted.md)
- [A session that is stopped as the hub restarts is begun again](stop_during_restart_is_undone.md)
- [A stop during a refresh lost ecobee's refresh token](stop_in_a_refresh_loses_the_account.md)
- [A stopping hub gives its last order only once](stop_orders_only_once.md)
- [A stopped backup blocked the next](stopped_backup_blocks_the_next.md)
- [A heater that was off at the unit, or had changed to gas, was paid for a cut](stopped_heater_is_paid.md)
- [On a tight transformer, a heater that never ran was paid](stopped_heater_paid_on_tight_transformer.md)
- [Batteries that fill to a raised backup charge get a call refused](storm_reserve_cancels_heat_pumps_cut.md)
- [A storm watch that ends in a cut empties it for a quarter of an hour](storm_watch_ending_empties_cut.md)
- [After a feeder's rename, a story put a home outside an event that it was in](story_puts_renamed_feeder_out_of_scope.md)
- [Handshakes on the relay port were bounded only by time](strangers_fill_relay_port.md)
- [One stray reading voided a week of history](stray_reading_voids_history.md)
- [Strips pass a turn's cap behind a hub](strips_pass_a_turn_behind_a_hub.md)
- [A feeder of single-speed heat pumps passed its no-event peak soon after a cut](strips_rebound_soon_after_cut.md)
- [A stuck server went on exporting to a removed admin](stuck_server_exports_to_removed.md)
- [After a reconnect surge, whole feeders stayed unarmed](surge_leaves_homes_unarmed.md)
- [After a reconnect surge, silent homes were promised](surge_promises_silent_homes.md)
- [A suspended event cut homes that had been replanned twice since the backup](suspended_cut_kept_for_lost_replans.md)
- [An event that a restore had suspended still cut homes beside silent ones](suspended_event_still_cuts.md)
- [After a restore, a device can be sent a later plan of a suspended event before its withdrawal](suspended_later_plan_sent_after_restore.md)
- [A restored cluster sent the plan of a suspended event to a device that never had it](suspended_plan_sent_after_restore.md)
- [Homes that took others' places got no pickup schedule](swapped_homes_get_no_pickup.md)
- [Heaters that were off at the unit took turns, and their neighbours went cold](switched_off_heaters_take_neighbours_turns.md)
- [A hub that is shut down for a cut is paid](switched_off_hub_is_paid.md)
- [A transformer that was switched to another feeder kept its turns](switched_transformer_ignores_protect_end.md)
- [A take-back of several holds could remove the last one too late](take_back_removes_last_hold_late.md)
- [Taking over from pickups committed more than a transformer's limit](take_over_commits_past_limit.md)
- [A take-over was lost with the next plan](take_over_lost_with_next_plan.md)
- [A takeover just after a call under protection raised its baseline](takeover_after_protected_call_overpays.md)
- [A new owner ended the holdout for any raise](takeover_at_a_raise_ends_holdout.md)
- [A shard waited for its takeover under its lock](takeover_waits_under_lock.md)
- [An owner panics when a water heater leaves a transformer that changed feeder](tank_leaves_and_owner_panics.md)
- [A tank's own restart is recorded as an override](tanks_own_restart_is_an_override.md)
- [A car that slowed as it filled hid its next charge](tapering_car_hides_next_charge.md)
- [A target wiped out an extension that was being answered](target_wipes_unanswered_extension.md)
- [The test of what an ask gets raced a wave of overrides](test_of_asks_raced_overrides.md)
- [The test of retries failed whenever its drain moved the control group's leader](test_of_retries_forbade_a_new_leader.md)
- [A test of followers' turns was too heavy for the race detector](test_of_turns_too_heavy_for_the_race_detector.md)
- [Thermostats that restart by their setpoint are overpaid after a flicker](thermostats_that_restart_by_setpoint_overpaid.md)
- [3.500 W was read as 3.5 W in a file with tabs](thousands_point_read_as_decimal.md)
- [A tight protected street passed its limit with charge to spare](tight_street_passes_limit_with_charge_to_spare.md)
- [A timed hold outlasted a tightened comfort floor](tightened_floor_keeps_timed_hold.md)
- [A tighter floor did not reach a home that was in touch](tighter_floor_finds_no_room.md)
- [A tighter floor was ignored in a freeze](tighter_floor_ignored_in_freeze.md)
- [A time that is set back by mistake ends sessions](time_set_back_ends_sessions.md)
- [A time that was set back gave past events to new accounts](time_set_back_redates_accounts.md)
- [Setting the time zone, or upgrading, in summer time moved every learned load an hour early](time_zone_in_summer_time_shifts_forecast.md)
- [Only the planner kept a timed hold from a heater that follows caps](timed_hold_could_go_to_firmware.md)
- [Baseboards on timed holds in light houses can give a third of their promise](timed_light_houses_fall_short.md)
- [A feeder's timed limit ended in a new peak](timed_limit_ends_in_new_peak.md)
- [A timed restart that had lost its room was not moved](timed_restart_at_risk_is_not_moved.md)
- [With no fault, timed holds raised `at_risk` on most transformers](timed_restarts_at_risk_with_no_fault.md)
- [Two outputs had the wrong time zone](times_in_wrong_zone.md)
- [A file whose title had dates in it was refused](titles_with_dates_refused.md)
- [Today's overrides count against later days](todays_overrides_count_against_later_days.md)
- [A read-only folder lost ecobee's refresh token](token_lost_while_folder_is_read_only.md)
- [Opt-outs for tomorrow ended a running pickup](tomorrows_opt_outs_end_running_pickup.md)
- [In a recovery, tonight's list and the alarm `beyond_protection` disagreed](tonight_and_alarm_disagree.md)
- [Tonight's list says that protection is on, though the order is for another day](tonight_counts_a_later_order.md)
- [Tonight's verdicts disagree with their figures](tonights_verdicts_ignore_what_is_left.md)
- [An event on a named transformer is given by its neighbours](transformer_event_given_by_others.md)
- [An event on named transformers is left out, inside its neighbours' event](transformer_event_inside_another_left_out.md)
- [The list of transformers gave an old limit with the new version](transformer_list_old_limit_new_version.md)
- [Unsynchronised servers that restart on a wrong time outvote devices with right clocks](trusted_hosts_outvote_right_devices.md)
- [Inverters that were turned up miss their promise](turned_up_inverters_miss_promise.md)
- [Under protection, sound meters were doubted](turns_get_sound_meters_doubted.md)
- [A compressor with a long minimum run got turns too short to start in](turns_shorter_than_a_run.md)
- [A schedule that shows stale twice leaves the hub's setpoint](twice_stale_schedule_leaves_hold.md)
- [Two sound heat pumps were paid as one](twinned_heat_pumps_paid_as_one.md)
- [Two batteries behind one hub exported by turns](two_batteries_export.md)
- [After two cancels, homes were outstanding for the first all night](two_cancels_leave_homes_outstanding_all_night.md)
- [Four corrected hours, days apart, threw away what a week had taught](two_corrected_hours_wipe_house_models.md)
- [Two devices of a later generation ignored every plan](two_devices_deaf_after_second_restore.md)
- [Two extensions at once could both pass a programme's limit](two_extensions_pass_the_limit.md)
- [Of two extensions at once, the first was told what the second was promised](two_extensions_promise_twice.md)
- [At full size, a feeder or two pass their no-event peak by over 3%](two_feeders_rebound_at_full_size.md)
- [Hours after two peaks, a feeder passes its no-event peak](two_peaks_echo_in_the_night.md)
- [Two raises were promised the same kW](two_raises_promise_the_same_kw.md)
- [One or two devices with the right time stopped the cluster](two_right_witnesses_stop_cluster.md)
- [Two servers of three could go 15 s with no leader after a hand-over failed](two_survivors_split_votes.md)
- [A charger that ignores a TriggerMessage is never reached](unanswered_trigger_loses_charger.md)
- [An owner that could not commit blamed devices for taking no plan](uncommitted_answers_blame_devices.md)
- [A hold that was not seen to end becomes the resident's setting](unconfirmed_end_of_hold_loses_setting.md)
- [A power cut with no end counted as a reduction](undated_power_cut_counted_as_reduction.md)
- [A derating that had been undone kept medical homes held](undone_derating_blocks_medical.md)
- [A home that was unenrolled after a restore kept its lost plan](unenrol_after_restore_leaves_home_cut.md)
- [An unenrolled home is counted in events that it never had a plan for](unenrolled_home_booked_for_later_events.md)
- [An unenrolled home was shown as it no longer was](unenrolled_home_old_value_new_version.md)
- [An unenrolled home is said to have served later events](unenrolled_home_serves_later_events.md)
- [A home that was unenrolled in a cut lost its pay to what it drew afterwards](unenrolled_home_settled_after_leaving.md)
- [A home that overrode offline and was then unenrolled was paid as if it had obeyed](unenrolled_offline_overrider_paid.md)
- [Unenrolling silent homes changed 900 final rows](unenrolled_silent_home_changes_final_rows.md)
- [Unenrolling a home that an import had removed was not recorded](unenrolling_removed_home_unrecorded.md)
- [Unenrolling changed a past event's counts](unenrolling_rewrites_past_counts.md)
- [A home that is unenrolled or released on clocks that are behind can lose minutes that it gave](unenrolment_on_slow_clock_loses_pay.md)
- [A home that kept its plan unheard had no row](unheard_home_gets_no_row.md)
- [A timed thermostat that a new owner has not heard could be booked caps](unheard_timed_thermostat_is_booked_caps.md)
- [`--unit` was ignored for a column that takes none](unit_option_ignored.md)
- [An unknown reading kept a medical home's hold](unknown_reading_keeps_medical_hold.md)
- [Held homes were told that they were free while the time was not known](unknown_time_tells_held_homes_free.md)
- [Weather for zones with no transformer filled every server](unknown_weather_zones_kill_all.md)
- [A plan sent back with unpacked caps was read as a release](unpacked_caps_read_as_release.md)
- [A device whose hub was stopped is paid](unpaired_device_is_paid.md)
- [One unplugging ends a charger's pauses for good](unplugged_car_ends_pauses_for_good.md)
- [A hub that was unplugged could be paid for its time off](unplugged_hub_is_paid_for_its_time_off.md)
- [While the time was unproven, a plan could name a restart slot that came after its first turn](unproven_minutes_misname_a_restart_slot.md)
- [On an unproven time, a cancel was "unchanged" and a release found no plan, in mid-cut](unproven_time_drops_cancel_and_release.md)
- [A heater that had not been seen running got turns that it could not use, until it reached its floor](unseen_heater_gets_turns_it_cannot_use.md)
- [Time out of reach before an outage is not counted](unseen_time_before_outage_is_not_counted.md)
- [Unseen time counts as a car's charge](unseen_time_counts_as_cars_charge.md)
- [Timed holds that no owner watched passed for measured](unwatched_timed_holds_pass_for_measured.md)
- [The upgrade backdated a renewed limit](upgrade_backdates_renewed_limit.md)
- [After an upgrade, a cancel missed homes that had moved to another shard](upgrade_cancel_misses_moved_home.md)
- [Final settlement rows changed when data of format 1 or 2 was upgraded](upgrade_changes_final_settlement.md)
- [After an upgrade from before 83ba994, an event counted a moved home twice](upgrade_counts_moved_home_twice.md)
- [After an upgrade, a repeat of batteries' history counted them twice](upgrade_counts_repeated_batteries_twice.md)
- [A derating after an upgrade changed no plan](upgrade_derating_not_withdrawn.md)
- [An upgrade took the credit from homes that were still silent](upgrade_drops_silent_homes_credit.md)
- [An upgrade forgot a cancel that had yet to reach the plans](upgrade_forgets_cancel_in_freeze.md)
- [An upgrade forgot that a restore may have lost plans](upgrade_forgets_recent_restore.md)
- [An upgrade from 83ba994 unmarked homes that had just been released](upgrade_from_83ba994_unmarks_release.md)
- [The gate could not be forced when a server was lost in an upgrade](upgrade_gate_cannot_be_forced.md)
- [After an upgrade, the devices' first history taught the houses nothing](upgrade_ignores_first_device_history.md)
- [A floor that was tightened before an upgrade never reached a pickup](upgrade_leaves_pickups_old_floor.md)
- [A new fleet's silent homes lose credit](upgrade_lowers_silent_homes_credit.md)
- [An upgrade turned imported opt-outs into operators' own](upgrade_pins_imported_opt_outs.md)
- [A call whose scope repeats a name got 409 when it was retried across an upgrade](upgrade_refuses_retry_with_repeated_scope.md)
- [The upgrade test's own proxy cut an answer short](upgrade_test_proxy_cuts_answer.md)
- [The tests of upgrades and restores took a reassessment for a lost figure](upgrade_tests_race_a_reassessment.md)
- [An upgrade unmarked residents' overrides if the cut ended meanwhile](upgrade_unmarks_override.md)
- [An upgrade forgot which homes had been released](upgrade_unmarks_release.md)
- [After an upgrade, a vendor's correction changed nothing](upgrade_voids_vendors_correction.md)
- [A backup could not be verified from a pipe](verify_cannot_read_pipe.md)
- [A viewer could find the holdout home by home](viewer_looks_up_the_holdout.md)
- [A viewer could void an operator's console link](viewer_voids_console_links.md)
- [A home's record still gave viewers the holdout](viewers_record_of_a_home_names_holdout.md)
- [After a flicker, a fault or a swap of cars, a car never charged](waiting_car_gets_no_second_session.md)
- [A charger that waits for its central system never charged](waiting_charger_never_charges.md)
- [Units that read warm were taken to have heat to spare](warm_sensor_chills_and_underpays.md)
- [A promise ignored a forecast that had turned warmer](warmer_forecast_ignored_in_promise.md)
- [A water heater at 120 °F is never held](water_heater_at_120f_never_held.md)
- [A water setpoint was read as a frost setting](water_setpoint_overloads_transformer.md)
- [Two neighbours were each sent 60 plans while a restart slot waited](waves_trade_a_turn_back_and_forth.md)
- [The season's wear ignored house meters](wear_ignores_house_meters.md)
- [Wear ignored readings that came late](wear_ignores_late_readings.md)
- [Wear was lost after a wrong time](wear_lost_after_wrong_time.md)
- [Since the weather is audited, two scenarios fail their guards](weather_audit_fails_two_scenarios.md)
- [After the weather was corrected, only the first vendor's houses were learned afresh](weather_correction_skips_second_vendor.md)
- [One weather point in the year 6053 stopped every server for good](weather_date_crashes_all_for_good.md)
- [Late weather was refused though no later feed had its hours](weather_for_other_hours_refused.md)
- [A weather file with a zone in each row killed a server](weather_import_exhausts_memory.md)
- [A 503 for one alarm held up all the others](webhook_one_alarm_holds_up_all.md)
- [A receiver that answered 400 to everything lost alarms](webhook_outage_loses_alarms.md)
- [A history with a wide, unused column passed the budget for imports](wide_history_passes_import_budget.md)
- [A wind that rose in a deep cut was only partly found in heavy houses](wind_in_a_cut_hidden_by_walls.md)
- [A wind was learned as thinner walls](wind_is_learned_as_thinner_walls.md)
- [Weather from six weeks ago proposed a winter rating](winter_rating_from_stale_weather.md)
- [A home that opted out got a turn too small for its heater, and counted as done](withdrawal_gives_turns_too_small.md)
- [A thermostat that took a withdrawal straight after a reset was held in its override](withdrawal_overtakes_news_of_reset.md)
- [Two devices counted as four witnesses when their shard moved](witnesses_counted_twice.md)
- [A worker kept the connections that an old authority had let in](worker_keeps_old_authoritys_connections.md)
- [A worker whose log stalled kept a dead shard](worker_with_stalled_log_keeps_shard.md)
- [A worker's drain was not recorded, could be undone by a late request, and hung when repeated](workers_drain_is_unguarded.md)
- [A note dated a year ahead hid later ones](wrong_date_on_note_hides_later_notes.md)
- [A wrong meter that looked ordinary could hide a real surge](wrong_meter_hides_a_surge.md)
- [Heaters stayed set aside after a rating that was far too low had been corrected](wrong_rating_leaves_doubts.md)
- [A meter's history at 2.5 times the true load was accepted with half of its devices](wrong_scale_passes_with_first_vendor.md)
- [After a wrong time, an event and an emergency cut were both paid for the same kWh](wrong_time_pays_emergency_cut_twice.md)
- [The hub's wss lacks OCPP's cipher suites](wss_lacks_ocpps_ciphers.md)
- [If a leader died within seconds of the servers' start, a retry could get no clear answer](young_cluster_cannot_place_a_retry.md)
- [A reading with no time was counted as used](zero_time_reading_counted_as_used.md)
- [Zeros for a meter's missed readings lowered the forecast](zeros_for_gaps_lower_forecast.md)
- [CST was Chicago's in Havana and Shanghai](zone_letters_beat_time_zone.md)

## Closed with evidence

- [With links cut all night, batteries' turns can meet a coincidence of free heaters](batteries_refill_beside_free_heaters.md)
- [In deep cold, heat pumps behind hubs can add overload](deep_cold_behind_hubs_adds_overload.md)
- [The ledger, events, protection and the judge each have a no-event peak](four_no_event_peaks.md)
- [A home's record seemed to differ between servers](homes_record_seemed_to_differ_by_server.md)
- [Real homes in deep cold admit less than they did, and pass limits more](real_homes_cold_admits_less.md)
- [A small fleet's cut is reported 9 to 12% above its twins](small_fleet_reported_above_its_twins.md)
- [Two calls in the order of their cuts can make a new peak](two_calls_in_order_make_a_peak.md)
- [A timed hold that cannot be reached can take a room under 12 °C](unreachable_hold_passes_lowest_floor.md)
