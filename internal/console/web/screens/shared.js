// Parts that several screens show.

import * as api from '../api.js';
import { h } from '../dom.js';
import { age, clock, kw, minuteMs, number, percent, words } from '../format.js';
import { refresh } from '../session.js';
import { badge, busyWith, control, empty, gauge, panel, table, transformerLink } from '../widgets.js';

const mostFeeders = 30;
const mostAlarmsAFeeder = 20;

/** @param {API.Event} event */
export const eventName = event => `Event ${event.id}${event.call.name ? ` · ${event.call.name}` : ''}`;

/** @param {string[] | null | undefined} scope */
export const scopeName = scope => scope?.join(', ') || 'Whole fleet';

/** @param {API.Event} event */
export function eventBadges(event) {
  if (event.decision === 'refused') return badge('refused', 'critical');
  return [
    badge(event.phase, event.phase === 'ended' ? '' : 'active'),
    event.decision === 'scaled_down' && badge('scaled down', 'warning'),
    event.cancelled && badge('cancelled', 'warning'),
  ];
}

/** The MW admitted, for the call and for each extension. @param {API.Event} event */
export function promises(event) {
  const start = Date.parse(event.call.start);
  let steps = [{ from: start, until: start + event.call.duration_min * minuteMs, value: event.admitted_kw / 1000 }];
  for (const change of event.changes ?? []) {
    const end = Date.parse(change.end);
    steps.push({ from: steps.at(-1)?.until ?? start, until: end, value: (change.admitted_kw ?? 0) / 1000 });
    steps = steps.filter(step => step.from < end).map(step => ({ ...step, until: Math.min(step.until, end) }));
  }
  return steps;
}

/** @param {number | undefined} shards */
export function incomplete(shards) {
  return h('p.problem', {}, shards ? `Incomplete: ${shards} shards did not answer, and their transformers are left out.` : '');
}

/** @param {API.Transformer} t */
export function transformerBadges(t) {
  return [
    t.at_risk_kw > 0 && badge(`at risk: ${kw(t.at_risk_kw)}, ${t.at_risk_min} min`, 'critical'),
    t.over_without_event && badge('over with no event', 'warning'),
    t.meter_stale && badge('stale meter', 'warning'),
  ];
}

/** @param {number} load @param {number} limit */
function loading(load, limit) {
  return [gauge(load / limit, load > limit ? 'warning' : ''), h('span.figure', {}, percent(load, limit))];
}

/** @param {API.Transformer[]} transformers */
export function transformerTable(transformers, detailed = false) {
  return table(transformers, {
    Transformer: t => transformerLink(t.id),
    Feeder: t => t.feeder,
    ...(detailed && { '#Homes': t => t.homes, Meter: t => age(t.meter_at) }),
    '#Limit': t => kw(t.limit_kw),
    '#Load now': t => loading(t.load_kw, t.limit_kw),
    '#Peak ahead': t => loading(t.peak_kw, t.limit_kw),
    Notes: t => h('span.prose', {}, transformerBadges(t)),
  }, 'No transformers.');
}

/** @param {API.Alarm[]} alarms */
const unseen = alarms => alarms.filter(alarm => !alarm.acknowledged_by);

/** Only three ranks, so that rows do not move under the pointer as counts change. @param {API.Alarm[]} alarms */
const urgency = alarms => Number(unseen(alarms).length > 0) + Number(unseen(alarms).some(alarm => alarm.severity === 'critical'));

/** @param {string} text @param {API.Alarm[]} alarms */
function acknowledgeButton(text, alarms) {
  const ids = unseen(alarms).map(alarm => alarm.id);
  return ids.length > 0 && control('button.small', text, busyWith(() => api.acknowledge(ids).then(refresh)));
}

/** @param {[string, API.Alarm[]]} group */
function alarmGroup([feeder, alarms]) {
  const kinds = [...Map.groupBy(alarms, alarm => alarm.code)].map(([code, alike]) =>
    badge(`${number(alike.length)} ${words(code)}`, unseen(alike).length ? alike[0].severity : ''));
  const shown = alarms.toSorted((a, b) => urgency([b]) - urgency([a])).slice(0, mostAlarmsAFeeder);
  return h('details.alarms', { 'data-key': feeder },
    h('summary', {}, h('b', {}, feeder || 'Cluster'), h('span.grow', {}, kinds), acknowledgeButton('Acknowledge', alarms)),
    table(shown, {
      Since: alarm => clock(alarm.since),
      Transformer: alarm => (alarm.transformer ? transformerLink(alarm.transformer) : '–'),
      Alarm: alarm => h('span.prose', {}, alarm.message),
      Seen: alarm => alarm.acknowledged_by ?? acknowledgeButton('Acknowledge', [alarm]),
    }),
    alarms.length > shown.length && empty(`And ${number(alarms.length - shown.length)} more.`));
}

/** Alarms by feeder, the most urgent first. @param {API.Alarm[]} alarms */
export function alarmPanel(alarms) {
  const groups = [...Map.groupBy(alarms, alarm => alarm.feeder ?? '')]
    .sort(([a, these], [b, those]) => urgency(those) - urgency(these) || a.localeCompare(b));
  return panel('Alarms', `${number(unseen(alarms).length)} to acknowledge`,
    h('div.scroll.short', {}, groups.slice(0, mostFeeders).map(alarmGroup),
      groups.length === 0 && empty('No alarms.'),
      groups.length > mostFeeders && empty(`And ${number(groups.length - mostFeeders)} more feeders.`)));
}
