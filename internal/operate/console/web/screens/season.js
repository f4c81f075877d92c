// A programme's season: what was promised beside what was delivered, and the statements that pay for it. It prints as the season's report.

import * as api from '../api.js';
import { legend, pairedBars } from '../chart.js';
import { h } from '../dom.js';
import { alwaysMW, clock, count, day, kw, length, minuteMs, moment, number, percent, startOfDay, wholeDate } from '../format.js';
import { hasRole, now } from '../session.js';
import { answerTo, badge, control, empty, exportButtons, field, heading, homeLink, later, link, panel, search, subject, table, tile } from '../widgets.js';
import { firstOf, inNoRow } from './shared.js';
import { editProgramme, issueShown, issueStatement, kwh, lastDay, limitsOf, money, removeProgramme, unpaid } from './terms.js';

const looks = [{ name: 'Promised', look: 'allowance' }, { name: 'Delivered', look: 'granted' }];

/** @param {string} name @param {string} text @param {() => unknown} onclick */
const billing = (name, text, onclick) => control(name, text, onclick, hasRole('billing', 'admin') ? '' : 'billing');

/** @param {number} value kWh */
const energy = value => (value < 1e6 ? kwh(value) : `${number(value / 1000)} MWh`);

/** @param {URLSearchParams} query */
export async function season(query) {
  const programmes = await api.programmes();
  const chosen = programmes.find(each => each.name === query.get('programme')) ?? programmes.findLast(each => Date.parse(each.from) <= now()) ?? programmes[0];
  const add = billing('button', 'New programme…', () => editProgramme());
  if (!chosen) return [heading('Season', 'A programme sets a season’s dates, what a kWh earns, and how often a home may be called on.', add), empty('There is no programme yet.')];
  const [name, first, last] = [chosen.name ?? '', query.get('first') ?? '', query.get('last') ?? ''];
  return [
    heading(`Season ${name}`,
      `${wholeDate(chosen.from)} to ${lastDay(chosen.until)} · ${chosen.rate_per_kwh} ${chosen.currency} a kWh · a home’s limits: ${limitsOf(chosen)}`,
      h('button', { type: 'button', onclick: () => print() }, 'Print'), billing('button', 'Change terms…', () => editProgramme(chosen)),
      billing('button', 'Remove…', () => removeProgramme(chosen)), add),
    search('form.panel.row', '/season',
      field('Programme', subject('programme', programmes.map(each => [each.name ?? '', each.name ?? '']), name)),
      field('First day', h('input', { name: 'first', type: 'date', value: first })), field('Last day', h('input', { name: 'last', type: 'date', value: last })),
      h('button.primary', {}, 'Show')),
    ...await Promise.all([answerTo(() => seasonReport(chosen, first, last)), later('Counting each home’s hours…', homesUse(name))]),
  ];
}

/** @param {API.Programme} chosen @param {string} first @param {string} last Either day may be empty. */
async function seasonReport(chosen, first, last) {
  const name = chosen.name ?? '';
  const period = api.path`from=${first && new Date(startOfDay(first)).toISOString()}&until=${last && new Date(startOfDay(last, 1)).toISOString()}`;
  const report = await api.seasonReport(name, period);
  const [events, { currency }] = [report.events ?? [], chosen];
  return [
    h('p.muted', {}, `${wholeDate(report.from)} to ${lastDay(report.until)}, as of ${moment(report.as_of)}`),
    h('div.tiles.long', {},
      tile('Final events', number(events.filter(each => each.final && each.measured).length), report.pending ? `${number(report.pending)} more not yet final, and in no total` : 'none is waiting'),
      tile('Promised', energy(report.promised_kwh)),
      tile('Delivered', energy(report.delivered_kwh), `${percent(report.delivered_kwh, report.promised_kwh)} of what was promised`),
      tile('Paid for', energy(report.paid_kwh), `${count(report.rows, 'row')}, ${count(report.overrides, 'override')} in cuts`),
      tile(`Earned, ${currency}`, money(report.amount, '').trim())),
    report.rows > 0 && reconciliation(report),
    comparison(events),
    panel('Statements',
      [h('span', {}, `Draft of this period${report.statements?.length ? ', including what has been issued' : ''}`), ...exportButtons(`${api.path`/programmes/${name}/accounts`}?${period}&`, `draft-${name}`),
        billing('button.small', 'Issue a statement…', () => issueShown(chosen, first, last))],
      h('div', {}, report.skipped?.map(skipped => h('p.problem.skipped', {}, unpaid(skipped), ' ', billing('button.small', 'Issue its statement…', () => issueStatement(name, skipped))))),
      statementTable(report.statements ?? [])),
    panel('Events', exportButtons(`${api.path`/programmes/${name}/events`}?${period}&`, `season-${name}`), eventTable(events, currency)),
  ];
}

/** @param {string} name of the programme */
async function homesUse(name) {
  const { programme, homes, mean_hours, spent, near, list } = await api.seasonUse(name);
  const limited = Boolean(programme.max_events || programme.max_hours);
  return panel('Homes’ hours in the whole season', [firstOf(list, homes), ...exportButtons(api.path`/programmes/${name}/homes?`, `hours-${name}`)],
    h(spent ? 'p.problem.use' : 'p.muted.use', {}, `${count(homes, 'home')} average ${number(mean_hours, 1)} hours of cuts, with those that are booked. `,
      limited ? `${number(spent)} ${spent === 1 ? 'has' : 'have'} reached a limit of the season, and ${number(near)} more ${near === 1 ? 'has' : 'have'} used four fifths of one.` : 'The season has no limit on them.'),
    h('div.scroll.short', {}, table(list, {
      Home: each => homeLink(each.home),
      Feeder: each => each.feeder,
      '#Events': each => number(each.events),
      '#Hours': each => number(each.hours, 1),
      '#Of those, booked': each => number(each.booked_hours, 1),
      '#Events left': each => each.events_left ?? '–',
      '#Hours left': each => (each.hours_left === undefined ? '–' : number(each.hours_left, 1)),
    })));
}

/** From what was delivered to what is paid for, step by step. @param {API.SeasonReport} report */
function reconciliation({ delivered_kwh: delivered, settled_kwh: settled, paid_kwh: paid }) {
  const apart = (/** @type {number} */ a, /** @type {number} */ b) => energy(a) !== energy(b);
  return h('p.muted.reconciled', {}, `The reports add up to ${energy(delivered)}, and the homes’ rows to ${energy(settled)}. `,
    apart(delivered, settled) && `${inNoRow(delivered - settled, energy)} `,
    apart(paid, settled) && `A home that drew more than it would have, as after an override, is not charged for it, so ${energy(paid)} are paid for.`);
}

/** @param {API.SeasonEvent[]} events */
function comparison(events) {
  const measured = events.filter(each => each.measured);
  const scale = measured.some(each => each.promised_kw >= 1000) ? 1000 : 1;
  return measured.length > 0 && panel('Promised and delivered, on average', legend(looks), pairedBars({
    unit: scale > 1 ? 'MW' : 'kW', looks,
    groups: measured.map(each => ({ label: `${day(each.start).replace(/^.*, /, '')}, ${clock(each.start)}`, title: `Event ${each.event}`, values: [each.promised_kw / scale, each.delivered_kw / scale] })),
  }));
}

/** @param {API.Statement[]} statements */
function statementTable(statements) {
  return table(statements, {
    Statement: each => each.id,
    Period: each => `${wholeDate(each.from)} to ${lastDay(each.until)}`,
    '#Events': each => each.events?.length ?? 0,
    '#Accounts': each => number(each.lines),
    '#Paid for': each => kwh(each.paid_kwh),
    '#A kWh': each => `${each.rate_per_kwh} ${each.currency}`,
    '#Amount': each => money(each.amount, each.currency),
    Issued: each => h('span.wraps', {}, `${moment(each.issued_at)} by ${each.issued_by}`),
    ' ': each => h('span.actions.unwrapped', {}, exportButtons(api.path`/statements/${each.id}/accounts?`, `statement-${each.id}`)),
  }, 'None has been issued for this period.');
}

/** @param {API.SeasonEvent} event */
function standing({ decision, final, start, end, statement, continued_as }) {
  if (decision === 'refused') return badge('refused', 'critical');
  if (final && Date.parse(end) <= Date.parse(start)) return badge(continued_as ? `goes on as ${continued_as}` : 'cancelled');
  if (statement) return badge('issued', 'good');
  return final ? badge('final') : badge(Date.parse(start) > now() ? 'booked' : 'provisional', 'active');
}

/** @param {API.SeasonEvent[]} events @param {string} currency */
function eventTable(events, currency) {
  const power = events.some(each => each.promised_kw >= 1000) ? alwaysMW : kw;
  return table(events, {
    Event: each => link(`/events/${each.event}`, `${each.event}${each.name ? ` · ${each.name}` : ''}`),
    Start: each => moment(each.start),
    '#Length': each => length(Math.max(0, Date.parse(each.end) - Date.parse(each.start)) / minuteMs),
    '#Promised': each => power(each.promised_kw),
    '#Delivered': each => (each.measured ? power(each.delivered_kw) : '–'),
    '#Least promised': each => power(each.least_promised_kw),
    '#Worst 15 min': each => (each.measured ? power(each.firm_kw) : '–'),
    '#Overrides in the cut': each => (each.final ? number(each.overrides) : '–'),
    '#Paid for': each => (each.final ? kwh(each.paid_kwh) : '–'),
    '#Amount': each => (each.final ? money(each.amount, currency) : '–'),
    State: standing,
  }, 'No event starts in this period.');
}
