// What an admin sets once: single sign-on, residents' notices, backups and the cluster's keys.

import * as api from '../api.js';
import { atOnce, confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { count, moment, number } from '../format.js';
import { base64, randomBytes } from '../signon.js';
import { badge, control, facts, field, heading, panel, table } from '../widgets.js';

/** @typedef {import('../dom.js').Content} Content */

/** @param {string} label @param {string} name @param {string | number | undefined} value @param {import('../dom.js').Attributes} more */
const input = (label, name, value, more = {}) => field(label, h('input', { name, value, autocomplete: 'off', ...more }));
/** @param {string} label @param {string} name @param {string | undefined} value */
const lines = (label, name, value) => field(label, h('textarea', { name, rows: 3 }, value));
/** @param {string} text */
const linesOf = text => text.split('\n').map(line => line.trim()).filter(Boolean);
/** @param {string | undefined} failure */
const failing = failure => h('p.problem', {}, failure && `Failing: ${failure}.`);

/**
 * A button that replaces one of the settings as it was shown.
 * @param {string} name @param {string} title @param {number | undefined} version @param {() => Content} fields
 * @param {(values: Record<string, string>) => [Content, object]} propose what will follow, and the new settings
 */
function editor(name, title, version, fields, propose) {
  return control('button.small', 'Change…', () => confirmAction({
    title,
    fields: fields(),
    prepare: async (values, requestID) => {
      const [consequences, settings] = propose(values);
      return { consequences: h('p', {}, consequences), verb: 'Save', act: () => api.setSetting(name, settings, { requestID, version }) };
    },
  }));
}

export async function settings() {
  const [signOn, notices, backups, keys, operators] = await Promise.all([api.signOnSettings(), api.noticeWebhook(), api.backupPolicy(), api.keys(), api.operators()]);
  const people = [...(signOn.sessions ?? []).map(each => ({ ...each, by: 'single sign-on' })), ...operators.map(each => ({ ...each, by: 'token' }))];
  return [
    heading('Settings', 'Who may get in, who is told of events, and how the data is kept.'),
    h('div.columns.even', {},
      h('div.stack', {}, signOnPanel(signOn), noticesPanel(notices), backupsPanel(backups), keysPanel(keys)),
      panel('Access now', '', table(people, {
        Name: each => h('span.prose', {}, each.name),
        Role: each => badge(each.role),
        By: each => each.by,
        Ends: each => (each.expires ? moment(each.expires) : 'never'),
        ' ': each => control('button.small', 'End…', () => confirmAction({
          title: `End the access of ${each.name}`,
          grave: true,
          prepare: async (_, requestID) => ({
            consequences: h('p', {}, each.by === 'token' ? 'Their token stops working.' : 'They are signed out, and can sign in again unless the provider refuses them.'),
            verb: 'End it',
            act: () => api.removeOperator(each.name, { requestID, version: each.version }),
          }),
        })),
      }))),
  ];
}

/** @param {API.SignOn} old */
function signOnPanel(old) {
  const fields = () => [
    input('Issuer, or blank for none', 'issuer', old.issuer, { placeholder: 'https://' }),
    h('div.pair', {}, input('Client id', 'client_id', old.client_id), input('Client secret', 'client_secret', '', { type: 'password', placeholder: old.issuer && 'as it is' })),
    lines('GROUP=ROLE, one a line; the first that fits wins', 'roles', old.roles?.map(each => `${each.group}=${each.role}`).join('\n')),
    h('div.pair', {}, input('Name claim', 'name_claim', old.name_claim, { placeholder: 'email' }), input('Groups claim', 'groups_claim', old.groups_claim, { placeholder: 'groups' })),
    h('div.pair', {}, input('Scopes', 'scopes', old.scopes, { placeholder: 'email profile' }), input('Hours of a session', 'hours', old.session_hours, { type: 'number', placeholder: 12 })),
    lines('The provider’s certificate authority, if it is private', 'ca_pem', old.ca_pem)];
  return panel('Single sign-on',
    editor('sign-on', 'Single sign-on', old.version, fields, ({ roles, hours, ...texts }) => (texts.issuer.trim() === ''
      ? ['Only tokens will be taken. Everyone who signed in through the provider is signed out.', {}]
      : [`Everyone who signed in through the provider is signed out. It must allow the redirect to ${location.origin}/`, {
        ...Object.fromEntries(Object.entries(texts).map(([name, text]) => [name, text.trim()])),
        session_hours: Number(hours),
        roles: linesOf(roles).map(line => ({ group: line.replace(/\s*=[^=]*$/, ''), role: line.replace(/.*=\s*/, '') })),
      }])),
    facts({ Provider: old.issuer ?? 'none', Client: old.client_id ?? false, Groups: old.roles?.map(each => h('div', {}, each.group, ' ', badge(each.role))) ?? false }));
}

/** @param {API.NoticeWebhook} old */
function noticesPanel(old) {
  const secret = `whsec_${base64(randomBytes())}`;
  const fields = () => [input('The receiver’s URL, or blank for none', 'url', old.url), old.url && field('Replace the secret', h('input', { type: 'checkbox', name: 'renew' }))];
  return panel('Residents’ notices',
    editor('notices', 'Residents’ notices', old.version, fields, ({ url, renew }) => {
      if (url.trim() === '') return ['Your messaging system will be told nothing.', {}];
      if (old.url && !renew) return ['Notices will go there, signed with the same secret.', { url: url.trim() }];
      return [['Copy this secret to the receiver now, since it is not shown again: ', h('code', {}, secret)], { url: url.trim(), secret }];
    }),
    facts({ Webhook: old.url ?? 'none' }), failing(old.failure));
}

/** @param {API.BackupPolicy} old */
function backupsPanel(old) {
  const fields = () => [
    lines('Public keys from “rebound backup keygen”, one a line', 'keys', old.recipients?.join('\n')),
    h('div.pair', {}, input('Every so many hours', 'hours', old.every_hours, { type: 'number', placeholder: 'never' }), input('How many to keep', 'keep', old.keep, { type: 'number', placeholder: 14 }))];
  return panel('Backups',
    editor('backups', 'Backups', old.version, fields, ({ keys, hours, keep }) => [
      linesOf(keys).length ? 'Every backup from now on can be restored only with the secret half of one of these keys.' : 'Each backup will be encrypted only to the token or the key of whoever takes it.',
      { recipients: linesOf(keys), every_hours: Number(hours), keep: Number(keep) }]),
    facts({
      'Encrypted to': old.recipients?.map(key => h('div', {}, key)) ?? 'nobody',
      Schedule: old.every_hours ? `every ${count(old.every_hours, 'hour')}, keeping ${old.keep}` : 'none',
      'Last, verified': old.last ? `${moment(old.last.taken)}, ${number(old.last.bytes / 1e6, 1)} MB in ${old.last.path} on ${old.last.server}` : false,
    }), failing(old.failure));
}

/** @param {API.Keys} keys */
function keysPanel({ authority, ca_pem: trusted, nodes_behind: behind, devices, devices_moved: moved, devices_behind: unmoved }) {
  /** @param {API.KeyStep['key']} key @param {API.KeyStep['step']} step @param {string} verb @param {string} consequences */
  const button = (key, step, verb, consequences) => control('button.small', `${verb}…`, () => confirmAction({
    title: key === 'authority' ? 'The certificate authority' : 'The secret behind devices’ passwords',
    grave: step !== 'begin',
    prepare: async (_, requestID) => {
      // A step means something else at another stage.
      if ((await api.keys())[key] !== { authority, devices }[key]) throw new Error('someone has taken another step meanwhile, so nothing was done');
      return { consequences: h('p', {}, consequences), lapsesAt: atOnce, verb, act: () => api.rotateKey({ key, step }, requestID) };
    },
  }));
  /** @param {Content[]} content */
  const row = (...content) => h('div.actions', {}, ...content);
  const save = h('button.small', { type: 'button', onclick: () => api.save(new Blob([trusted]), 'ca.pem') }, 'Save ca.pem');
  return panel('The cluster’s keys', save, facts({
    Authority: {
      steady: row('steady', button('authority', 'begin', 'Begin a rotation', 'A new authority is made and trusted beside the old, which goes on signing. Nothing is cut off.')),
      trusting: row('both are trusted', button('authority', 'switch', 'Switch', 'Any device, profile or browser that lacks the present ca.pem will be unable to connect. That includes this browser.'),
        button('authority', 'back', 'Abandon', 'The new authority is dropped.')),
      switched: row('the new one signs', button('authority', 'finish', 'Finish', 'The old authority is refused for good. Take a backup afterwards.'),
        button('authority', 'back', 'Go back', 'The old authority signs again.')),
    }[authority],
    'Yet to follow': behind?.join(', ') ?? false,
    'Devices’ secret': devices === 'steady'
      ? row('steady', button('devices', 'begin', 'Begin a rotation', 'Exports give new passwords from now on. The old ones work until you finish.'))
      : row(`${number(moved)} moved, ${number(unmoved)} to go`, button('devices', 'finish', 'Finish', 'Old passwords are refused for good. Take a backup afterwards.'),
        button('devices', 'back', 'Abandon', 'New passwords are refused for good.')),
  }));
}
