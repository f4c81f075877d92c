// Single sign-on. This tab keeps the state and the verifier while the person is at the provider.

import * as api from './api.js';

/** @param {ArrayBuffer | Uint8Array} bytes */
export const base64 = bytes => btoa(String.fromCharCode(...new Uint8Array(bytes)));
export const randomBytes = () => crypto.getRandomValues(new Uint8Array(32));
/** @param {ArrayBuffer | Uint8Array} bytes */
const forURL = bytes => base64(bytes).replaceAll('+', '-').replaceAll('/', '_').replaceAll('=', '');
const here = () => `${location.origin}/`;

/** Leaves for the provider. @param {{authorization_endpoint: string, client_id: string, scope: string}} offer */
export async function beginSignOn({ authorization_endpoint: endpoint, client_id, scope }) {
  const [state, verifier] = [forURL(randomBytes()), forURL(randomBytes())];
  const challenge = forURL(await crypto.subtle.digest('SHA-256', new TextEncoder().encode(verifier)));
  const target = new URL(endpoint);
  if (target.protocol !== 'https:') throw new Error('the provider’s sign-in page is not at an https address');
  const asked = { response_type: 'code', client_id, scope, redirect_uri: here(), state, nonce: challenge, code_challenge: challenge, code_challenge_method: 'S256' };
  for (const [name, value] of Object.entries(asked)) target.searchParams.set(name, value);
  sessionStorage.setItem('sign-on', JSON.stringify({ state, verifier, hash: location.hash }));
  location.assign(target);
}

/** If the provider has just sent the browser back, this signs in, and returns to the screen that was wanted. */
export async function finishSignOn() {
  const answer = new URLSearchParams(location.search);
  if (!answer.has('state')) return;
  const begun = JSON.parse(sessionStorage.getItem('sign-on') ?? '{}');
  sessionStorage.removeItem('sign-on');
  history.replaceState(null, '', `/${begun.hash ?? ''}`);
  if (begun.state !== answer.get('state')) throw new Error('that sign-in did not begin in this tab; try again');
  if (!answer.has('code')) throw new Error(`the provider refused: ${answer.get('error_description') ?? answer.get('error')}`);
  await api.signOn({ code: answer.get('code'), verifier: begun.verifier, redirect_uri: here() });
}
