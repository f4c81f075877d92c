// The week ahead, from which peaks are booked, and the fleet's capacity by temperature.

import * as api from '../api.js';
import { legend, timeChart } from '../chart.js';
import { h } from '../dom.js';
import { alwaysMW, asWritten, clock, count, dateOf, day, length, minuteMs, moment, mw, number } from '../format.js';
import { ago, answerTo, control, field, heading, link, panel, search, subject, table } from '../widgets.js';
import { admittedRange } from './promises.js';
import { callSeries } from './series.js';
import { eventBadges, eventName } from './shared.js';

const hourMs = 60 * minuteMs;

/** @param {API.Fleet} fleet @param {string} chosen */
function scopeField({ feeders }, chosen) {
  const names = new Set([...(feeders ?? []).flatMap(feeder => feeder.region || []).sort(), ...(feeders ?? []).map(feeder => feeder.name)]);
  return field('Scope', subject('scope', [['', 'Whole fleet'], ...[...names].map(name => /** @type {[string, string]} */ ([name, name]))], chosen));
}

/** @param {API.Week | API.Capacity} outlook */
function progress({ homes, sampled_homes: sampled, pending, problem }) {
  return [
    h('p.muted.progress', {}, pending > 0 && `Working out ${count(pending, 'more figure')}. `,
      sampled < homes && `These are estimates, scaled from ${number(sampled)} of the ${number(homes)} homes. Planning a peak simulates them all.`),
    h('p.problem', {}, problem),
  ];
}

/** A unit in which some kW figures are short. @param {(number | undefined)[]} values */
function unitFor(values) {
  const most = Math.max(0, ...values.map(value => value ?? 0));
  const scale = most >= 1000 ? 1000 : 1;
  return { most, scale, name: scale > 1 ? 'MW' : 'kW', write: (/** @type {number} */ kw) => number(kw / scale, most / scale >= 100 ? 0 : most / scale >= 10 ? 1 : 2) };
}

/** @param {URLSearchParams} query */
export async function week(query) {
  const [scope, minutes] = [query.get('scope') ?? '', Number(query.get('minutes') ?? 240)];
  const [fleet, outlook] = await Promise.all([api.fleet(), api.week(scope, minutes)]);
  const hours = outlook.hours ?? [];
  const unforecast = hours.find(hour => hour.outdoor_c === undefined);
  // These figures are typed as asks, which are in MW.
  const unit = { ...unitFor(hours.map(hour => hour.firm_kw)), name: 'MW', write: (/** @type {number} */ kw) => alwaysMW(asWritten(Math.floor(kw))).replace(' MW', '') };
  const oldest = hours.flatMap(hour => hour.as_of ?? []).sort()[0];
  return [
    heading('Week ahead', 'The load, what could still be cut, and what is promised.',
      link(api.path`/capacity?scope=${scope}`, 'Capacity by temperature'), control('button', 'Book a series of peaks…', () => callSeries(scope ? [scope] : [], { minutes: String(outlook.duration_min) }))),
    search('form.panel.row', '/week', scopeField(fleet, scope),
      field('Cuts of', subject('minutes', [60, 120, 180, 240, 300, 360].map(each => [each, length(each)]), minutes)), h('button.primary', {}, 'Show')),
    ...progress(outlook),
    h('p.problem', {}, unforecast && `The weather forecast does not reach ${moment(unforecast.start)}, so its last temperature is taken to hold.`),
    loadPanel(hours),
    h('div.columns.even', {},
      panel(`Firm ${unit.name} for ${length(minutes)}, by start`, ['Choose one to book it.', oldest && h('span', {}, 'oldest from ', ago(oldest))],
        grid(hours, unit, start => api.path`/plan?start=${start}&minutes=${minutes}` + (scope && api.path`&scope=${scope}`)),
        h('p.muted', {}, 'Each is on top of what is booked, and hours are alternatives. An outline marks an hour with a promise.')),
      panel('Booked', '', table(outlook.events, {
        Event: event => link(`/events/${event.id}`, eventName(event)),
        When: event => h('span.wraps', {}, `${day(event.call.start)}, ${clock(event.call.start)} to ${clock(event.end)}`),
        Promised: event => h('span.wraps', {}, admittedRange(event), ' ', eventBadges(event)),
      }, 'Nothing is booked.'))),
  ];
}

/** @param {API.WeekHour[]} hours */
function loadPanel(hours) {
  const { scale, name } = unitFor(hours.map(hour => hour.load_kw));
  /** @param {'load_kw' | 'firm_kw' | 'promised_kw' | 'outdoor_c'} key */
  const steps = (key, by = scale) => hours.flatMap(hour => {
    const [from, value] = [Date.parse(hour.start), hour[key]];
    return value === undefined ? [] : { from, until: from + hourMs, value: value / by };
  });
  const span = { from: Date.parse(hours[0].start), until: Date.parse(hours[hours.length - 1].start) + hourMs };
  const series = [
    { name: 'Promised', look: 'granted', steps: steps('promised_kw'), area: true },
    { name: 'Load with no event', look: 'meter', steps: steps('load_kw'), smooth: true },
    { name: 'Firm', look: 'headroom', steps: steps('firm_kw') }];
  const weather = [{ name: 'Outdoors', look: 'baseline', steps: steps('outdoor_c', 1), smooth: true }];
  return panel('By the hour', legend([...series, ...weather]), timeChart({ unit: name, span, series, share: 1, height: 240 }), timeChart({ unit: '°C', span, series: weather, share: 1, height: 130 }));
}

/** Hours down and days across, which fits a phone. @param {API.WeekHour[]} hours @param {ReturnType<typeof unitFor>} unit @param {(start: string) => string} routeOf */
function grid(hours, unit, routeOf) {
  const starts = new Map(hours.map(hour => [`${dateOf(Date.parse(hour.start))}T${clock(hour.start)}`, hour]));
  const days = new Map(hours.map(hour => [dateOf(Date.parse(hour.start)), day(hour.start)]));
  /** @param {string} start */
  const cell = start => {
    const hour = starts.get(start);
    if (!hour) return h('td');
    const title = `${moment(hour.start)}${hour.outdoor_c === undefined ? '' : `, ${number(hour.outdoor_c)} °C`}${hour.promised_kw ? `: ${mw(hour.promised_kw)} promised` : ''}`;
    return h(`td.heat${Math.round((4 * (hour.firm_kw ?? 0)) / (unit.most || 1))}.${hour.promised_kw ? 'booked' : ''}`, { title },
      link(routeOf(start), hour.firm_kw === undefined ? '·' : unit.write(hour.firm_kw)));
  };
  /** @param {string} date */
  const coldest = date => {
    const degrees = hours.flatMap(hour => (dateOf(Date.parse(hour.start)) === date ? hour.outdoor_c ?? [] : []));
    return h('td.muted', {}, degrees.length > 0 ? number(Math.min(...degrees)) : '·');
  };
  return h('table.week', {},
    h('thead', {}, h('tr', {}, h('th'), [...days].map(([date, name]) => h('th', {}, name.slice(0, 3), h('br'), Number(date.slice(-2))))),
      h('tr.coldest', {}, h('th', { title: 'The day’s lowest temperature' }, 'Low °C'), [...days.keys()].map(coldest))),
    h('tbody', {}, [...new Set(hours.map(hour => clock(hour.start)))].sort().map(time => h('tr', {}, h('th', {}, time), [...days.keys()].map(date => cell(`${date}T${time}`))))));
}

/** @param {URLSearchParams} query */
export async function capacity(query) {
  const [scope, degrees, starts] = [query.get('scope') ?? '', query.get('degrees') ?? '-5, -15, -25', query.get('starts') ?? '6, 16'];
  const list = (/** @type {string} */ name, /** @type {string} */ typed) => typed.split(/[\s,]+/).filter(Boolean).map(value => [name, value]);
  const fleet = await api.fleet();
  return [
    heading('Capacity', 'What one cut could be promised on a weekday that stays at one temperature, with no other event near it.',
      h('button', { type: 'button', onclick: () => print() }, 'Print')),
    search('form.panel.row', '/capacity', scopeField(fleet, scope),
      field('Outdoors, °C', h('input', { name: 'degrees', value: degrees })), field('Starting hours', h('input', { name: 'starts', value: starts })), h('button.primary', {}, 'Show')),
    await answerTo(async () => {
      const [outdoors, hours] = [list('outdoor_c', degrees), list('hour', starts.replaceAll(/:00\b/g, ''))];
      if (outdoors.some(([, value]) => Number.isNaN(Number(value)))) throw new Error('give temperatures as numbers, such as -5, -15');
      if (hours.some(([, value]) => !/^\d+$/.test(value))) throw new Error('give whole starting hours, such as 6, 16');
      return capacityTable(scope, await api.capacity([...(scope ? [['scope', scope]] : []), ...outdoors, ...hours]));
    }),
  ];
}

/** @param {string} scope @param {API.Capacity} outlook */
function capacityTable(scope, outlook) {
  const cells = outlook.cells ?? [];
  const unit = unitFor(cells.map(cell => cell.firm_kw));
  const lengths = [...new Set(cells.map(cell => cell.duration_min))];
  /** @param {API.CapacityCell} row @param {number} minutes */
  const firm = (row, minutes) => {
    const kw = cells.find(cell => cell.outdoor_c === row.outdoor_c && cell.hour === row.hour && cell.duration_min === minutes)?.firm_kw;
    return kw === undefined ? '·' : [unit.write(kw), h('div.label', {}, number(kw / outlook.homes, 2))];
  };
  return [
    ...progress(outlook),
    panel(`Firm ${unit.name} in ${scope || 'the whole fleet'}`, `with kW a home below, for ${count(outlook.homes, 'home')}`, table(cells.filter(cell => cell.duration_min === lengths[0]), {
      Outdoors: row => `${row.outdoor_c} °C`,
      From: row => `${String(row.hour).padStart(2, '0')}:00`,
      ...Object.fromEntries(lengths.map(minutes => [`#${length(minutes)}`, (/** @type {API.CapacityCell} */ row) => firm(row, minutes)])),
    }, 'None.', false)),
  ];
}
