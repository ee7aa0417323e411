"use strict";
// Text from users and devices enters the page only through createElement and setText, never as markup.

const refreshMilliseconds = 1000;
const states = ["unconfirmed", "failed", "stored", "applied"];
const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count.toLocaleString("en-US");
const formatTime = (timestamp) => timestamp.slice(0, 19).replace("T", " ") + " UTC";

// escapeText makes control and formatting characters visible, since they can hide or reorder text.
const escapeText = (text) => text.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, (c) => `\\u{${c.codePointAt(0).toString(16)}}`);

function setText(id, text) {
  if (getElement(id).textContent !== escapeText(text)) getElement(id).textContent = escapeText(text);
}

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children.map((child) => (typeof child === "string" ? escapeText(child) : child)));
  return element;
}

// renderList leaves an unchanged list alone, which keeps the focus and the selected text.
const renderedItems = new Map();
function renderList(id, items, createItem) {
  const encoded = JSON.stringify(items);
  if (renderedItems.get(id) !== encoded) getElement(id).replaceChildren(...items.map(createItem));
  renderedItems.set(id, encoded);
}

function createOrder(order) {
  const button = createElement("button", "", "Survey");
  button.onclick = () => startSurvey(order.id);
  const targets = order.target_groups ? ` · for ${order.target_groups.join(", ")}` : "";
  return createElement("li", order.isSelected ? "selected" : "",
    createElement("strong", "", order.subject),
    createElement("span", "signers", order.signers?.length ? `Signed by ${order.signers.join(", ")}` : "Signers unavailable"),
    createElement("span", "muted", `${formatTime(order.issued_at)} · ${order.id.slice(0, 8)}${targets}`),
    createElement("span", "failed", order.isUnsealed ? "Missed the seal of a rotation" : ""),
    button);
}

function createRegion(region) {
  const segments = states.filter((state) => region[state] > 0).reverse().map((state) => {
    const segment = createElement("span", state);
    segment.style.flexGrow = region[state];
    segment.title = `${formatCount(region[state])} ${state}`;
    return segment;
  });
  const createCount = (state) => createElement("td", `number ${region[state] > 0 ? state : "muted"}`, formatCount(region[state]));
  return createElement("tr", "",
    createElement("td", "", region.name || "(none)"),
    createElement("td", "", createElement("div", "bar", ...segments)),
    createElement("td", "number", formatCount(region.stored + region.applied)),
    createCount("unconfirmed"), createCount("failed"));
}

function createStation(station) {
  const notes = [...(station.alarms ?? []).map((name) => `ALARM ${name}`), station.targeted ? "" : "not targeted", station.detail];
  const name = createElement("td", "", station.name);
  name.title = `Serial ${station.serial}`;
  return createElement("tr", "", name,
    createElement("td", "", station.region),
    createElement("td", station.state, station.state),
    createElement("td", "number", String(station.generation ?? "?")),
    createElement("td", station.alarms ? "failed" : "muted", notes.filter(Boolean).join("; ")));
}

function renderSurvey(view) {
  const survey = view.survey;
  setText("title", `${survey.subject} · order ${survey.order_id.slice(0, 8)}`);
  const ageMinutes = Math.floor((Date.now() - Date.parse(survey.started_at)) / 60000);
  const outcome = view.incomplete ? "broke off after" : "ended after";
  setText("progress", survey.finished || view.incomplete
    ? `Survey of ${formatTime(survey.started_at)} (${ageMinutes} min ago), ${outcome} ${survey.elapsed_s} s. It is not updated.`
    : `Surveying for ${Math.round(survey.elapsed_s)} s. Unconfirmed stations may still answer.`);
  renderList("counts", [...states, "total"].map((state) => [state, survey.counts[state]]), ([state, count]) =>
    createElement("div", "", createElement("dt", "", state), createElement("dd", count > 0 ? state : "", formatCount(count))));
  renderList("regions", survey.regions, createRegion);
  renderList("stations", survey.stations, createStation);
  setText("region-count", `${formatCount(survey.regions.length)} of ${formatCount(view.region_count)} regions, worst first`);
  setText("match-count", `${formatCount(survey.stations.length)} of ${formatCount(view.match_count)} matching stations`);
}

const renderAlarms = (alarms) => renderList("alarms", alarms, (alarm) => createElement("li", "", alarm));

function renderView(view) {
  const status = view.status;
  if (status) setText("network", status.network_name);
  setText("peer", status
    ? `${status.device_name} · generation ${status.generation} · ${status.neighbor_count} neighbors · ${status.synchronized ? "" : "not "}synchronized`
    : "The peer does not answer");
  renderAlarms(view.alarms);
  renderList("orders", view.orders.map((order) =>
    ({ ...order, isSelected: order.id === view.survey?.order_id, isUnsealed: status?.unsealed_orders?.includes(order.id) })), createOrder);
  if (view.survey) renderSurvey(view);
}

// refreshView discards a response that a later request has overtaken.
let requestCount = 0;
async function refreshView() {
  const requestNumber = ++requestCount;
  try {
    const query = new URLSearchParams({ filter: getElement("filter").value, search: getElement("search").value });
    const view = await (await fetch(`view?${query}`, { signal: AbortSignal.timeout(10 * refreshMilliseconds) })).json();
    if (requestNumber === requestCount) renderView(view);
  } catch (error) {
    renderAlarms([`the page is out of date: 'quorumcast dashboard' does not answer (${error.message})`]);
  }
}

async function startSurvey(orderID) {
  try {
    const response = await fetch(`survey?order=${orderID}`, { method: "POST" });
    setText("refusal", (await response.text()).trim());
  } catch (error) {
    setText("refusal", `The survey did not start: ${error.message}`);
  }
  await refreshView();
}

async function refreshPeriodically() {
  await refreshView();
  setTimeout(refreshPeriodically, refreshMilliseconds);
}

getElement("search").oninput = getElement("filter").onchange = refreshView;
refreshPeriodically();
