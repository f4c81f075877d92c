// One home: its devices now, and its story in plain words.

import * as api from '../api.js';
import { confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { count, kw, minuteMs, moment, number, words } from '../format.js';
import { hasRole, mayOperate, now } from '../session.js';
import { agentsControl, ago, badge, empty, exportButtons, field, heading, link, panel, table, transformerLink } from '../widgets.js';
import { during, enrolment, optOutsOf } from './corrections.js';
import { programmePanel } from './residents.js';
import { outstanding } from './shared.js';

/** By the protocol's number. @type {[string, import('../widgets.js').Tone][]} */
const modes = [['normal', ''], ['under a plan', 'active'], ['running despite its plan', 'warning'], ['overridden', 'warning'], ['no clock', 'warning']];

/** By mid-winter a whole story is a thousand lines, and a resident calls about the last few. */
const recentDays = 3;

/** @param {URLSearchParams} query @param {string} id */
export async function home(query, id) {
  const event = query.get('event') ?? '';
  const whole = event !== '' || query.has('whole');
  const { home, lines, absent, earlier } = await api.story(id, event, whole ? '' : recentDays);
  const [optOut] = optOutsOf(home);
  return [
    heading([
      `Home ${home.id}`,
      home.medical && badge('medically excluded', 'warning'),
      home.unenrolled && badge('unenrolled'),
      optOut && (Date.parse(optOut.from ?? '') > now() ? badge(`will be opted out ${during(optOut)}`) : badge(`opted out now, until ${moment(optOut.until)}`, 'warning'))],
    ['Transformer ', transformerLink(home.transformer), ` · feeder ${home.feeder} · comfort floor ${number(home.floor_below_c, 1)} °C below the setpoint`],
    agentsControl('button.release', 'Release this home…', () => release(home.id))),
    outstanding(home.outstanding),
    panel('Now', '', summary(home)),
    panel('Devices', '', table(home.devices, {
      Device: device => device.id,
      Kind: device => words(device.kind),
      State: device => [
        device.silent ? badge('silent', 'warning') : device.withheld ? badge('withheld', '') : badge(...(device.last_report && modes[device.mode]) || ['unknown', '']),
        device.set_aside && badge('set aside', 'critical'),
        device.outstanding && badge('a change is not in force', 'critical')],
      Heard: device => ago(device.last_report),
      '#Power': device => (device.last_report && !device.silent && !device.withheld ? kw(device.power_kw) : '–'),
      '#Reading': reading,
    }, 'No devices are enrolled.')),
    enrolment(home),
    programmePanel(home),
    panel(event ? `Its story in event ${event}` : earlier ? `Its story in the last ${recentDays} days` : 'Its story',
      [earlier && link(api.path`/homes/${id}?whole`, 'From the beginning'), event !== '' && link(api.path`/homes/${id}`, 'All events'), ...(hasRole('agent') ? [] : exportButtons(api.path`/record?home=${id}&event=${event}&`, `record-home-${id}${event && `-event-${event}`}`))],
      story(lines ?? [], absent, query.has('all'), api.path`/homes/${id}?event=${event}` + (query.has('whole') ? '&whole' : ''))),
  ];
}

/** Whether each device is held, and when that ends. @param {API.Home} home */
const summary = home => h('div.now-of-home', {}, [...home.devices ?? [], ...home.ahead ?? []].map(each => h('p', {}, each.summary)));

/** @param {API.StoryLine[]} lines @param {string | undefined} absent @param {boolean} all whether replaced plans are told too @param {string} route */
function story(lines, absent, all, route) {
  const shown = lines.filter(line => all || !line.replaced);
  return [
    h('p.absent', {}, absent),
    h('ol.story', {}, shown.map(line => h(`li.${line.override ? 'override' : line.kind}`, {}, h('time', {}, moment(line.at)), h('span', {}, line.text)))),
    lines.length === 0 && !absent && empty('Nothing is recorded for this home.'),
    lines.some(line => line.replaced) && empty(all
      ? link(route, 'Leave out plans that later ones replaced')
      : link(`${route}&all`, `Show ${count(lines.length - shown.length, 'more line')} about plans that later ones replaced`)),
  ];
}

/** @param {API.DeviceState} device */
function reading({ reading, silent, car }) {
  if (!reading) return '–';
  return `${silent ? 'was ' : ''}${reading}${car?.due ? `, by ${moment(car.due)}` : ''}`;
}

/** @param {API.DeviceState} device */
const mayBeHeld = ({ plan_unknown, plans }) => plan_unknown || plans?.some(plan => [plan.caps, plan.discharge].some(steps => (steps?.at(-1)?.from ?? 0) * minuteMs > now()));

/** @param {string} id */
function release(id) {
  const reason = /** @type {HTMLInputElement} */ (h('input', { maxlength: 500 }));
  const noPlan = `Home ${id} is under no plan, so there is nothing to release. To keep it out of cuts, opt it out.`;
  confirmAction({
    title: `Release home ${id}`,
    fields: [field('Reason, for the record', reason), mayOperate() && field('Force it, even past the transformer’s limit', h('input', { type: 'checkbox', name: 'force' }))],
    prepare: async ({ force }, requestID) => {
      const { devices, protected_by: protectedBy } = await api.home(id);
      if (!devices?.some(mayBeHeld)) return { consequences: h('p', {}, noPlan), verb: 'Release', act: false };
      return {
        consequences: h('p', {}, 'Its devices run normally as soon as they hear of it, and this is recorded as an override. ',
          devices.some(device => device.silent) && 'It is silent, so that may be late; the resident can override at the device. ',
          Boolean(protectedBy) && 'Protection may hold it again, once its present plans would have ended. To keep it out, opt it out. ',
          force ? 'Its transformer may be overloaded.' : 'Its neighbours make room, and it is refused if they cannot.'),
        verb: force ? 'Force the release' : 'Release',
        act: async () => {
          const { released } = await api.release(id, { request_id: requestID, reason: reason.value, force: Boolean(force) }).catch(error => {
            if (!mayOperate()) error.message = error.message.replace('or force it', 'or ask an operator to force it. The resident can always override at the device');
            throw error;
          });
          if (!released) throw new Error('nothing was done');
        },
      };
    },
  });
}
