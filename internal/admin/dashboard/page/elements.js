"use strict";
// Text from users and devices enters the page only through createElement and setText, never as markup.

const getElement = (id) => document.getElementById(id);

// escapeText makes control and formatting characters visible, since they can hide or reorder text.
const escapeText = (text) => text.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, (c) => `\\u{${c.codePointAt(0).toString(16)}}`);

function setText(id, text) {
  if (getElement(id).textContent !== escapeText(text)) getElement(id).textContent = escapeText(text);
}

// createElement takes a class name, or an object of attributes. It omits children that are false, null or empty.
function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(typeof attributes === "string" ? { class: attributes } : attributes)) element.setAttribute(name, value);
  element.append(...children.filter(Boolean).map((child) => (typeof child === "string" ? escapeText(child) : child)));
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

// renderList keeps the element of each key. The focus stays on an element that moves, and passes to a row if its element is removed.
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
  if (focused && focused !== document.activeElement) (focused.isConnected ? focused : list.querySelector("[tabindex='0']"))?.focus({ preventScroll: true });
}

// renderElement makes element the only child of a container, which is empty for null.
const renderElement = (id, element) => renderList(id, element ? [element] : [], () => "", () => element);

// renderRows is renderList for rows that act as buttons. The arrow keys move within the list, whose one tab stop is
// the row that last had the focus, or else the first.
function renderRows(id, items, getKey, createItem) {
  const keys = items.map((item) => String(getKey(item)));
  const activeKey = keys.find((key) => key === getElement(id).dataset.focusedKey) ?? keys[0];
  renderList(id, items, getKey, (item) => Object.assign(createItem(item), { tabIndex: String(getKey(item)) === activeKey ? 0 : -1 }));
}

document.addEventListener("focusin", ({ target }) => {
  if (target.matches(".rows > *")) target.parentElement.dataset.focusedKey = target.dataset.key;
});

document.addEventListener("keydown", (event) => {
  const row = event.target;
  if (!row.matches(".rows > *")) return;
  const { firstElementChild, lastElementChild } = row.parentElement;
  const next = { ArrowDown: row.nextElementSibling, ArrowUp: row.previousElementSibling, Home: firstElementChild, End: lastElementChild }[event.key];
  if (next) {
    [row.tabIndex, next.tabIndex] = [-1, 0];
    next.focus();
  } else if (event.key === "Enter" || event.key === " ") row.click();
  else return;
  event.preventDefault();
});

// onRowClick passes the key of the clicked row to handle, unless the click has selected text.
function onRowClick(id, handle) {
  getElement(id).addEventListener("click", ({ target, detail }) => {
    const row = target.closest(".rows > *");
    if (row && (detail === 0 || getSelection().isCollapsed)) handle(row.dataset.key);
  });
}

function onClick(id, handle) {
  getElement(id).addEventListener("click", ({ currentTarget }) => currentTarget.ariaDisabled !== "true" && handle());
}
