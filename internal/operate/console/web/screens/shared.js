// Parts that several screens show.

import * as api from '../api.js';
import { h } from '../dom.js';
import { between, clock, count, kw, minuteMs, moment, number, percent, startOfDay, words } from '../format.js';
import { refresh } from '../session.js';
import { ago, badge, busyWith, control, empty, field, gauge, link, panel, search, table, transformerLink } from '../widgets.js';
import { targetOf } from './promises.js';

/** @typedef {import('../dom.js').Content} Content */

/** @param {API.Event} event */
export const eventName = event => `Event ${event.id}${event.call.name ? ` · ${event.call.name}` : ''}`;

/** When its cut is, or was to be if none is left. @param {API.Event} event */
export function cutTimes({ call: { start, duration_min = 0 }, end, unconfirmed_end: until = end }) {
  return Date.parse(until) > Date.parse(start) ? between(start, until) : `was to be ${between(start, Date.parse(start) + duration_min * minuteMs)}`;
}

/** @param {string[] | null | undefined} scope */
export const scopeName = scope => scope?.join(', ') || 'Whole fleet';

/** @param {API.Event} event */
export function eventBadges(event) {
  if (event.decision === 'refused') return badge('refused', 'critical');
  if (event.unconfirmed) return badge('unconfirmed', 'critical');
  if (event.continued_as) return badge(`goes on as ${event.continued_as}`);
  return [
    badge(event.phase, event.phase === 'ended' ? '' : 'active'),
    (targetOf(event) ?? event).decision === 'scaled_down' && badge('scaled down', 'warning'),
    event.shortfall && badge('falls short', 'critical'),
    event.cancelled && badge('cancelled', 'warning'),
  ];
}

/** @param {number | undefined} shards */
export function incomplete(shards) {
  return h('p.problem', {}, shards ? `Incomplete: ${count(shards, 'shard')} did not answer, so some transformers are left out.` : '');
}

/** What confirmed changes have yet to reach. @param {API.Outstanding | undefined} left */
export function outstanding(left) {
  const parts = [
    left?.reachable && count(left.reachable, 'reachable home'),
    left?.silent && count(left.silent, 'silent home'),
    left?.shards && `the homes of ${count(left.shards, 'shard')}`,
  ].filter(Boolean);
  return h('p.problem', {}, parts.length ? `A confirmed change is not yet in force in ${parts.join(', ')}.` : '');
}

/** @param {API.Transformer} t */
export function transformerBadges(t) {
  return [
    t.at_risk_kw > 0 && badge(`at risk: ${kw(t.at_risk_kw)}, ${t.at_risk_min} min`, 'critical'),
    t.derated && badge(`limit set by an operator; imported as ${kw(t.imported_limit_kw ?? 0)}`, 'warning'),
    t.over_without_event && badge('over with no event', 'warning'),
    !t.over_without_event && (t.peak_high_kw ?? 0) > t.limit_kw && badge(`may reach ${kw(t.peak_high_kw ?? 0)}`),
    t.meter_state === 'dark' && badge('outage', 'critical'),
    t.meter_stale && (t.meter_state === 'missing' ? badge('no meter', '') : badge(`${t.meter_state ?? 'stale'} meter`, 'warning')),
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
    ...(detailed && { '#Homes': t => t.homes, Meter: t => ago(t.meter_at) }),
    '#Limit': t => kw(t.limit_kw),
    '#Load now': t => (t.load_source === 'forecast' ? 'unknown' : loading(t.load_kw, t.limit_kw)),
    '#Peak ahead': t => loading(t.peak_kw, t.limit_kw),
    At: t => (t.meter_state === 'dark' ? 'return' : clock(t.peak_at)),
    Notes: t => h('span.prose', {}, transformerBadges(t)),
  }, 'No transformers.');
}

/**
 * Acknowledges only alarms that are on the screen. Its key keeps it from standing for others when rows move.
 * @param {API.Alarm[]} alarms
 */
function acknowledgeButton(alarms) {
  const ids = alarms.map(alarm => alarm.id);
  const button = control('button.small', ids.length > 1 ? `Acknowledge these ${ids.length}` : 'Acknowledge', busyWith(() => api.acknowledge(ids).then(refresh)));
  button.dataset.key = ids.join(' ');
  return button;
}

/** @param {API.Alarm[]} alarms @param {Content} more what leads to those that are not shown */
export function alarmTable(alarms, more, detailed = false) {
  const unseen = alarms.filter(alarm => !alarm.acknowledged_by);
  return [
    table(alarms, {
      Since: alarm => (detailed ? moment : clock)(alarm.since),
      ...(detailed && { Feeder: alarm => alarm.feeder ?? '–', Severity: alarm => badge(alarm.severity, alarm.acknowledged_by ? '' : alarm.severity) }),
      Transformer: alarm => (alarm.transformer ? transformerLink(alarm.transformer) : '–'),
      Alarm: alarm => h('span.prose', {}, alarm.message),
      Seen: alarm => alarm.acknowledged_by ?? acknowledgeButton([alarm]),
    }, 'No alarms.'),
    h('div.actions.foot', {}, h('span.actions.grow', {}, more), unseen.length > 1 && acknowledgeButton(unseen)),
  ];
}

/** @param {API.AlarmGroup} group */
function alarmGroup({ feeder, alarms, kinds, worst }) {
  const shown = worst ?? [];
  const badges = (kinds ?? []).map(kind => badge(`${number(kind.alarms)} ${words(kind.code)}`, kind.unacknowledged ? kind.severity : ''));
  return h('details.alarms', { 'data-key': feeder ?? '' },
    h('summary', {}, h('b', {}, feeder ?? 'Cluster'), h('span.grow', {}, badges)),
    alarmTable(shown, alarms > shown.length && link(api.path`/alarms?feeder=${feeder ?? ''}`, `Read all ${number(alarms)}`)));
}

/** Alarms by feeder, the most urgent first. @param {API.AlarmSummary} summary */
export function alarmPanel(summary) {
  const groups = summary.groups ?? [];
  return panel('Alarms', [`${number(summary.unacknowledged)} to acknowledge`, link('/alarms', 'All')],
    h('div', {}, groups.map(alarmGroup),
      groups.length === 0 && empty('No alarms.'),
      summary.feeders > groups.length && empty(`And ${count(summary.feeders - groups.length, 'more feeder')}.`)));
}

/**
 * Leaves for the home or transformer whose id was typed, in any case. Otherwise it lists those whose ids contain the text.
 * @param {'home' | 'transformer'} kind @param {string} typed @param {(id: string) => string} routeOf
 */
export async function find(kind, typed, routeOf) {
  const asked = location.hash;
  const found = await api.search(typed);
  const ids = found[`${kind}s`] ?? [];
  const same = ids.includes(typed) ? [typed] : ids.filter(id => id.toLowerCase() === typed.toLowerCase());
  if (same.length === 1 && location.hash === asked) location.replace(`#${routeOf(same[0])}`);
  if (ids.length === 0) return h('p.problem', {}, `No ${kind} is named "${typed}", or has that in its id.`);
  return panel(`Ids with “${typed}” in them`, 'the closest first', h('div.actions.matches', {}, ids.map(id => link(routeOf(id), id)), moreMatches(found[`more_${kind}s`])));
}

/** @param {boolean | undefined} more */
export const moreMatches = more => more && h('span.muted', {}, 'and more: type more of it');

/** Says that a list has only the first of its rows, if so. @param {unknown[] | null | undefined} listed @param {number} all */
export const firstOf = (listed, all) => all > (listed?.length ?? 0) && h('span.first-of', {}, `the first ${number(listed?.length ?? 0)} of ${number(all)}`);

/** Reads names between commas. As in CSV, one that has a comma goes in quotes. @param {string} typed */
export const namesIn = typed => [...typed.matchAll(/\s*"((?:[^"]|"")*)"\s*(?=,|$)|[^,]+/g)].map(([plain, quoted]) => quoted?.replaceAll('""', '"') ?? plain.trim()).filter(name => name !== '');

/** Writes a name as namesIn reads it. @param {string} name */
export const typedName = name => (/[,"]/.test(name) ? `"${name.replaceAll('"', '""')}"` : name);

/** A form for a first and a last day, either of which may be empty. @param {string} route @param {URLSearchParams} query */
export const daysForm = (route, query) => search('form.panel.row', route, dayFields(query), h('button', {}, 'Show'));

/** @param {URLSearchParams} query */
export const dayFields = query => [
  field('From', h('input', { name: 'from', type: 'date', value: query.get('from') ?? '' })),
  field('Through', h('input', { name: 'until', type: 'date', value: query.get('until') ?? '' })),
];

/** Those days as the API takes them. @param {URLSearchParams} query */
export function periodOf(query) {
  const [from, until, period] = [query.get('from'), query.get('until'), new URLSearchParams()];
  if (from) period.set('from', new Date(startOfDay(from)).toISOString());
  if (until) period.set('until', new Date(startOfDay(until, 1)).toISOString());
  return period;
}

/** Says why a report's energy differs from the sum of its rows. @param {number} kWh the report's, less the rows' @param {(kWh: number) => string} write */
export const inNoRow = (kWh, write) =>
  `Homes in scope that earn no credit, such as those that held no plan, drew ${write(Math.abs(kWh))} ${kWh < 0 ? 'more' : 'less'} than expected. The report counts that, and no row does.`;

/** Names that are typed in another case become those that the fleet has, where only one fits. The servers refuse the rest. @param {string[]} names */
export async function spelt(names) {
  const mostSearches = 20;
  if (names.length === 0) return names;
  const wide = [...new Set((await api.fleet()).feeders?.flatMap(({ name, region, substation }) => [name, region ?? name, substation ?? name]))];
  return Promise.all(names.map(async (typed, i) => {
    if (wide.includes(typed) || i >= mostSearches) return typed;
    const alike = [...wide, ...(await api.search(typed)).transformers ?? []].filter(name => name.toLowerCase() === typed.toLowerCase());
    return alike.length === 1 ? alike[0] : typed;
  }));
}
