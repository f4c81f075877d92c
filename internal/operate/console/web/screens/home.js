// One home: its devices now, and its story in plain words.

import * as api from '../api.js';
import { confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { age, clock, kw, minuteMs, moment, number, words } from '../format.js';
import { badge, control, empty, exportButtons, field, heading, link, panel, table, transformerLink } from '../widgets.js';
import { during, enrolment, optOutsOf } from './corrections.js';
import { outstanding } from './shared.js';

/** By the protocol's number. @type {[string, import('../widgets.js').Tone][]} */
const modes = [['normal', ''], ['under a plan', 'active'], ['at the comfort floor', 'warning'], ['overridden', 'warning'], ['no clock', 'warning']];

/** @param {URLSearchParams} query @param {string} id */
export async function home(query, id) {
  const event = query.get('event') ?? '';
  const { home, lines } = await api.story(id, event);
  const [optOut] = optOutsOf(home);
  return [
    heading([
      `Home ${home.id}`,
      home.medical && badge('medically excluded', 'warning'),
      home.unenrolled && badge('unenrolled'),
      optOut && badge(`opted out ${during(optOut)}`)],
    ['Transformer ', transformerLink(home.transformer), ` · feeder ${home.feeder} · comfort floor ${number(home.floor_below_c, 1)} °C below the setpoint`],
    control('button.release', 'Release this home…', () => release(home))),
    outstanding(home.outstanding),
    panel('Devices', '', table(home.devices, {
      Device: device => device.id,
      Kind: device => words(device.kind),
      State: device => [badge(...modes[device.mode] ?? ['unknown', '']), device.silent && badge('silent', 'warning')],
      Heard: device => age(device.last_report),
      '#Power': device => kw(device.power_kw),
      '#Reading': reading,
      '#Restart slot': device => device.plan_unknown ? 'unknown since the restore' : clock((device.plans?.at(-1)?.restart ?? 0) * minuteMs),
    }, 'No devices are enrolled.')),
    enrolment(home),
    panel(event ? `Its story in event ${event}` : 'Its story',
      [event !== '' && link(api.path`/homes/${id}`, 'All events'), ...exportButtons(api.path`/record?home=${id}&event=${event}&`, 'record-home')],
      lines?.length
        ? h('ol.story', {}, lines.map(line => h(`li.${line.override ? 'override' : line.kind}`, {}, h('time', {}, moment(line.at)), h('span', {}, line.text))))
        : empty('Nothing is recorded for this home.')),
  ];
}

/** @param {API.DeviceState} device */
function reading({ indoor_c, setpoint_c, stored_kwh }) {
  if (indoor_c) return `${number(indoor_c, 1)} °C, set to ${number(setpoint_c ?? 0, 1)}`;
  return stored_kwh ? `${number(stored_kwh, 1)} kWh stored` : '–';
}

/** @param {API.Home} home */
function release(home) {
  const reason = /** @type {HTMLInputElement} */ (h('input', { maxlength: 500 }));
  confirmAction({
    title: `Release home ${home.id}`,
    fields: [field('Reason, for the record', reason), field('Force it, even past the transformer’s limit', h('input', { type: 'checkbox', name: 'force' }))],
    prepare: async ({ force }, requestID) => ({
      consequences: h('p', {}, 'Its devices run normally as soon as they hear of it, and this is recorded as an override. If they are silent, the resident can override at the device. ',
        force ? 'Its transformer may be overloaded.' : 'Its neighbours make room, and it is refused if they cannot.'),
      verb: force ? 'Force the release' : 'Release',
      act: async () => {
        const { released } = await api.release(home.id, { request_id: requestID, reason: reason.value, force: Boolean(force) });
        if (!released) alert(`Home ${home.id} is under no plan, so there was nothing to release.`);
      },
    }),
  });
}
