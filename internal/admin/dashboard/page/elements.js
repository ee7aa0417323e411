"use strict";
// Text from users and devices enters the page only through createElement and setText, never as markup.

const getElement = (id) => document.getElementById(id);

// escapeText makes control and formatting characters visible, since they can hide or reorder text.
const escapeText = (text) => text.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, (c) => `\\u{${c.codePointAt(0).toString(16)}}`);

function setText(id, text) {
  if (getElement(id).textContent !== escapeText(text)) getElement(id).textContent = escapeText(text);
}

// createElement takes a class name, or an object of attributes.
function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(typeof attributes === "string" ? { class: attributes } : attributes)) element.setAttribute(name, value);
  element.append(...children.map((child) => (typeof child === "string" ? escapeText(child) : child)));
  return element;
}

// patchNode gives node the content of replacement. It keeps the nodes that it can, and with them the focus and the selected text.
function patchNode(node, replacement) {
  if (node.isEqualNode(replacement)) return;
  if (node.nodeName !== replacement.nodeName || node.nodeType === Node.TEXT_NODE) return node.replaceWith(replacement);
  for (const name of node.getAttributeNames()) if (!replacement.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of replacement.attributes) if (name !== "style") node.setAttribute(name, value);
  if (replacement.hasAttribute("style")) node.style.cssText = replacement.style.cssText; // The content policy forbids the attribute.
  const children = [...replacement.childNodes];
  while (node.childNodes.length > children.length) node.lastChild.remove();
  children.forEach((child, index) => (index < node.childNodes.length ? patchNode(node.childNodes[index], child) : node.append(child)));
}

// renderList keeps the element of each key. The focus stays on an element that moves, and passes to the list if its element is removed.
function renderList(id, items, getKey, createItem) {
  const list = getElement(id);
  const focused = list.contains(document.activeElement) ? document.activeElement : null;
  const created = new Map(items.map((item) => [String(getKey(item)), createItem(item)]));
  for (const child of [...list.children]) if (!created.has(child.dataset.key)) child.remove();
  const existing = new Map([...list.children].map((child) => [child.dataset.key, child]));
  [...created].forEach(([key, element], index) => {
    element.dataset.key = key;
    if (existing.has(key)) patchNode(existing.get(key), element);
    const child = existing.get(key) ?? element;
    if (list.children[index] !== child) list.insertBefore(child, list.children[index] ?? null);
  });
  if (focused && focused !== document.activeElement) (focused.isConnected ? focused : list.closest(".scroll"))?.focus({ preventScroll: true });
}
