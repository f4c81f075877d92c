// What operators lay over a home's imported row: opt-outs, a medical exclusion, its transformer, and whether it is enrolled.

import * as api from '../api.js';
import { confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { moment, parseLocal, startOfDay } from '../format.js';
import { mayOperate, now } from '../session.js';
import { agentsControl, control, facts, field, inZone, panel, transformerLink } from '../widgets.js';

/** @typedef {import('../dom.js').Content} Content */

const operatorsOnly = ['Move', 'Use the imported one', 'End the exclusion'];

/** Those that are not over. @param {API.Home} home */
export const optOutsOf = home => (home.opt_outs ?? []).filter(optOut => Date.parse(optOut.until ?? '') > now());
/** @param {API.OptOut} optOut */
export const during = ({ from, until }) => `from ${moment(from)} until ${moment(until)}`;

/** @param {API.Home} home */
const standing = home => facts({
  'Transformer now': home.unenrolled ? 'none; it is unenrolled' : home.transformer,
  'Medically excluded': home.medical ? 'yes' : 'no',
  'Opted out': optOutsOf(home).map(during).join('; ') || 'no',
});

/** @param {API.Home} home */
export function enrolment(home) {
  /**
   * A button whose change is made only to the home as its dialog shows it.
   * @param {string} verb @param {string | ((values: Record<string, string>, fresh: API.Home) => string)} consequences
   * @param {(conditions: api.Conditions, values: Record<string, string>, fresh: API.Home) => Promise<void>} act @param {() => Content} [fields]
   */
  const button = (verb, consequences, act, fields) => (operatorsOnly.includes(verb) ? control : agentsControl)('button.small', `${verb}…`, () => confirmAction({
    title: `Home ${home.id}`,
    fields: fields?.(),
    prepare: async (values, requestID) => {
      const fresh = await api.home(home.id);
      const text = typeof consequences === 'string' ? consequences : consequences(values, fresh);
      return { consequences: [standing(fresh), h('p', {}, text)], verb, act: () => act({ requestID, version: fresh.version }, values, fresh) };
    },
  }));
  if (home.unenrolled) {
    return panel('Enrolment', button('Enrol again', 'It takes part in events again, with its imported devices.', conditions => api.enrol(home.id, conditions)),
      h('p', {}, 'It is unenrolled, and no import changes that.'));
  }
  const { imported_transformer: imported, medical: byOperator } = home.corrections ?? {};
  const optOuts = optOutsOf(home);
  /** @param {Content[]} content */
  const row = (...content) => h('div.actions', {}, ...content);
  /** @param {string} day @param {string} time @param {string} name */
  const time = (day, time, name) => h('div.pair', {}, field(day, h('input', { name, type: 'date' })), field(inZone(time), h('input', { name: `${name}_time`, type: 'time' })));
  const spanFields = () => [time('First day, or blank for now', 'From', 'from'), time('Last day', 'Until', 'until'), h('p.muted', {}, 'A day with no time is taken whole.')];
  return panel('Enrolment',
    button('Unenrol', 'It will be in no further event, whatever is imported. Its record stays.', conditions => api.unenrol(home.id, conditions)),
    facts({
      Transformer: row(transformerLink(home.transformer), imported && h('span.muted', {}, `corrected; imported as ${imported}`),
        button('Move', ({ to }) => `It goes behind ${to.trim()}. Imports do not undo this.`, (conditions, { to }) => api.move(home.id, { transformer: to.trim() }, conditions),
          () => field('The transformer that it is behind', h('input', { name: 'to', value: home.transformer }))),
        imported && button('Use the imported one', `It goes back behind ${imported}.`, conditions => api.useImportedTransformer(home.id, conditions))),
      'Medically excluded': row(h('span', {}, byOperator ? 'yes, by an operator' : home.medical ? 'yes, as imported' : 'no'), byOperator
        ? button('End the exclusion', 'Its heating may be cut again, unless its imported row says that it is medical.', conditions => api.setMedical(home.id, false, conditions))
        : button('Exclude', `It is brought out of any event and given no more plans, whatever imports say.${mayOperate() ? '' : ' You cannot undo this: only an operator can.'}`,
          conditions => api.setMedical(home.id, true, conditions))),
      'Opted out': [
        optOuts.map(optOut => row(h('span', {}, during(optOut)),
          button('End this opt-out', (_, fresh) => `It is no longer opted out ${ending(fresh, optOut).ended.map(during).join(', nor ')}.`,
            (conditions, _, fresh) => api.endOptOut(home.id, ending(fresh, optOut).at, conditions)))),
        row(optOuts.length === 0 && h('span', {}, 'no'),
          button('Add an opt-out', values => `No event that overlaps the time ${values.from ? during(typedSpan(values)) : `from now until ${moment(typedSpan(values).until)}`} cuts the home. Its other opt-outs stay.`,
            (conditions, values) => api.optOut(home.id, typedSpan(values), conditions), spanFields),
          optOuts.length > 1 && button('End all opt-outs', (_, fresh) => (fresh.medical ? 'It stays medically excluded, so it takes part in no event.' : 'It takes part in every event again.'),
            conditions => api.optOut(home.id, {}, conditions)))],
    }));
}

/**
 * The server ends every opt-out that covers a moment, so this finds the moment of one that the fewest others share.
 * @param {API.Home} home @param {API.OptOut} chosen
 */
function ending(home, chosen) {
  const all = optOutsOf(home);
  if (!all.some(each => each.from === chosen.from && each.until === chosen.until)) throw new Error('that opt-out has been ended or changed meanwhile');
  const covers = (/** @type {API.OptOut} */ { from = '', until = '' }, /** @type {string} */ at) => Date.parse(from) <= Date.parse(at) && Date.parse(at) < Date.parse(until);
  return [chosen.from ?? '', ...all.map(each => each.until ?? '').filter(at => covers(chosen, at))]
    .map(at => ({ at, ended: all.filter(each => covers(each, at)) }))
    .sort((a, b) => a.ended.length - b.ended.length)[0];
}

/** The span is worked out once for what was typed, so that confirming again repeats the same request. @type {WeakMap<object, API.OptOut>} */
const spans = new WeakMap();

/** @param {Record<string, string>} values */
function typedSpan(values) {
  if (!values.until) throw new Error('say when the opt-out ends');
  if (values.from_time && !values.from) throw new Error('give the first day as well as its time');
  /** @param {'from' | 'until'} name */
  const read = name => (values[`${name}_time`] ? parseLocal(`${values[name]}T${values[`${name}_time`]}`) : startOfDay(values[name], name === 'until' ? 1 : 0));
  const [from, until] = [values.from ? read('from') : now(), read('until')].map(at => new Date(at).toISOString());
  if (Date.parse(until) <= now()) throw new Error('that time is already over');
  if (until <= from) throw new Error('it would end before it begins');
  const span = spans.get(values) ?? { from, until };
  spans.set(values, span);
  return span;
}
