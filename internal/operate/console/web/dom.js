// Screens describe themselves afresh on each refresh; update() applies only the differences.

/** @typedef {Node | string | number | false | null | undefined} Leaf */
/** @typedef {Leaf | Leaf[] | (Leaf | Leaf[])[]} Content */
/** @typedef {Record<string, string | number | boolean | undefined | ((event: any) => unknown)>} Attributes */

const handlers = /** @type {const} */ (['onclick', 'onsubmit', 'onchange']);

/**
 * Makes an element from 'tag.class.class'. Strings always become text, never markup.
 * @param {string} name @param {Attributes} attributes @param {Content[]} content
 */
export function h(name, attributes = {}, ...content) {
  const [tag, ...classes] = name.split('.');
  return fill(document.createElement(tag), classes, attributes, content);
}

/** Like h, for SVG. @param {string} name @param {Attributes} attributes @param {Content[]} content */
export function svg(name, attributes = {}, ...content) {
  const [tag, ...classes] = name.split('.');
  return fill(document.createElementNS('http://www.w3.org/2000/svg', tag), classes, attributes, content);
}

/**
 * @template {Element} E
 * @param {E} element @param {string[]} classes @param {Attributes} attributes @param {Content[]} content
 */
function fill(element, classes, attributes, content) {
  element.classList.add(...classes.filter(Boolean));
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') Object.assign(element, { [name]: value });
    else if (value !== undefined && value !== false) element.setAttribute(name, value === true ? '' : String(value));
  }
  element.append(...nodesOf(content));
  return element;
}

/** @param {Content[]} content */
function nodesOf(content) {
  return content.flat(3).flatMap(leaf => {
    if (leaf === false || leaf === null || leaf === undefined) return [];
    return leaf instanceof Node ? leaf : document.createTextNode(String(leaf));
  });
}

/**
 * Makes parent hold content. Elements that stay keep their focus, typed text and scroll position.
 * @param {Element} parent @param {Content[]} content
 */
export function update(parent, ...content) {
  const fresh = nodesOf(content);
  const present = [...parent.childNodes];
  fresh.forEach((node, i) => {
    const old = present[i];
    if (!old) parent.append(node);
    else if (identity(old) !== identity(node)) old.replaceWith(node);
    else if (old instanceof Element && node instanceof Element) updateElement(old, node);
    else if (old.nodeValue !== node.nodeValue) old.nodeValue = node.nodeValue;
  });
  present.slice(fresh.length).forEach(node => node.remove());
}

/** An element with a data-key is never made to stand for something else. @param {Node} node */
const identity = node => `${node.nodeName} ${node instanceof Element && node.getAttribute('data-key')}`;

/** @param {Element} old @param {Element} fresh */
function updateElement(old, fresh) {
  for (const name of old.getAttributeNames()) {
    if (name !== 'open' && !fresh.hasAttribute(name)) old.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) {
    if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  for (const name of handlers) Reflect.set(old, name, Reflect.get(fresh, name));
  update(old, [...fresh.childNodes]);
}

/** @param {string} id */
export function byID(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}
