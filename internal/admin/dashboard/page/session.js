"use strict";
// The login, and the view, which the URL's fragment keeps over a reload.

// An event starts a refresh after minRefreshMilliseconds without one.
const minRefreshMilliseconds = 100;
// Each of these inputs has the value of its name in the view.
const inputNames = ["inbox", "subject", "orders-filter", "search", "region", "filter"];

let view = new URLSearchParams();
// actionError is the failure of the latest action outside a dialog.
let actionError = "";
let refreshCount = 0;
let wakeRefresh = () => {};
let isOutdated = false;

function readLocation() {
  view = new URLSearchParams(location.hash.slice(1));
  if (view.has("token")) sessionStorage.token = view.get("token");
  document.body.classList.toggle("anonymous", !sessionStorage.token);
  changeView({ token: "" });
}

// changeView removes the names whose value is "". A list returns to its first page when its selection changes.
function changeView(changes) {
  const isChanged = (...names) => names.some((name) => name in changes);
  if (isChanged("search", "region", "filter", "order")) view.delete("offset");
  if (isChanged("subject", "orders-filter")) view.delete("order-offset");
  if (isChanged("search", "region", "filter", "order", "offset")) getElement("stations").closest(".scroll").scrollTop = 0;
  if (isChanged("order-offset")) getElement("orders").closest(".scroll").scrollTop = 0;
  for (const [name, value] of Object.entries(changes)) value ? view.set(name, value) : view.delete(name);
  for (const name of inputNames) if (getElement(name).value !== (view.get(name) ?? "")) getElement(name).value = view.get(name) ?? "";
  history.replaceState(null, "", view.size > 0 ? `#${view}` : location.pathname);
  refreshPage();
}

function logOut(message) {
  delete sessionStorage.token;
  setText("login-error", message);
  for (const dialog of document.querySelectorAll("dialog[open]")) dialog.close();
  for (const id of ["network", "peer", "caller"]) setText(id, "");
  renderAlarms([]);
  document.body.className = "anonymous";
}

// runAction shows a failure in the element errorID, or else among the alarms for a while.
async function runAction(action, errorID) {
  const message = await action().then(() => "", (error) => error.message);
  if (errorID) setText(errorID, message);
  else actionError = message;
  if (message && !errorID) setTimeout(() => (actionError = ""), timeoutMilliseconds);
  refreshPage();
}

function renderHeader(information, { peer, alarms, has_proposals: hasProposals }) {
  const classes = { anonymous: false, stale: !peer, "has-proposals": hasProposals, "may-propose": hasProposals && information.caller.role !== "viewer" };
  for (const [name, isSet] of Object.entries(classes)) document.body.classList.toggle(name, isSet);
  const checkpoint = peer?.checkpoint?.witness ? `checkpoint ${formatDuration(peer.checkpoint.age_s)} old` : "no checkpoint";
  setText("network", information.network);
  setText("peer", peer ? `${peer.name} · generation ${peer.generation} · ${formatQuantity(peer.neighbor_count, "neighbor")} · ${peer.synchronized ? "" : "not synchronized · "}${checkpoint}` : "The peer does not answer");
  getElement("peer").classList.toggle("uncertain", !peer?.synchronized || !peer.checkpoint?.current);
  setText("caller", hasProposals ? `${information.caller.name} (${information.caller.role})` : "");
  getElement("log-out").hidden = !hasProposals;
  // While the peer is down, every job of the console fails for that one reason.
  renderAlarms([...alarms, ...(peer ? information.problems : []), actionError].filter(Boolean));
}

function renderDetail(station, proposal, overview) {
  const dialog = getElement("detail-dialog");
  if (!station && !proposal) return dialog.close();
  setText("detail-title", station?.name ?? `Proposal ${proposal.id.slice(0, 12)}`);
  renderElement("detail", station ? createStationDetail(station) : createProposalDetail(proposal));
  getElement("survey-station").hidden = !station || !overview.may_survey;
  getElement("withdraw").hidden = getElement("withdrawal-reason").hidden = proposal?.state !== "open" || !document.body.matches(".may-propose");
  if (!dialog.open) dialog.showModal();
}

// refreshPage discards the responses that a later refresh has overtaken.
async function refreshPage() {
  const refreshNumber = ++refreshCount;
  if (!sessionStorage.token) return;
  const getValue = (name) => view.get(name) ?? "";
  const getDetail = (name, path) => view.has(name) && getOptionalJSON(`${path}/${encodeURIComponent(view.get(name))}`);
  try {
    const [information, overview, orders, stations, { proposals }, order, station, proposal] = await Promise.all([
      getJSON("v1/console"), getJSON("v1/fleet"),
      getJSON("v1/orders", { search: getValue("subject"), filter: getValue("orders-filter"), offset: getValue("order-offset") }),
      getOptionalJSON("v1/stations", { ...getSelectionQuery(), search: getValue("search"), filter: getValue("filter"), offset: getValue("offset") }),
      getJSON("v1/proposals"), getDetail("order", "v1/orders"), getDetail("station", "v1/stations"), getDetail("proposal", "v1/proposals"),
    ]);
    if (refreshNumber !== refreshCount || !sessionStorage.token) return;
    clockOffset = Date.parse(overview.time) - Date.now();
    renderHeader(information, overview);
    renderTiles(overview, orders, proposals);
    renderProposals(proposals, information);
    renderOrders(orders);
    renderRegions(overview);
    renderSelectedOrder(order);
    renderStations(stations ?? { stations: [], offset: 0, match_count: 0 }, overview);
    renderDetail(station || null, proposal || null, overview);
  } catch (error) {
    if (refreshNumber !== refreshCount || !sessionStorage.token) return;
    document.body.classList.add("stale");
    setText("peer", "");
    renderAlarms([`The page is out of date. ${error.message}`]);
  }
}

async function refreshPeriodically() {
  for (;;) {
    isOutdated = false;
    await Promise.all([refreshPage(), sleep(minRefreshMilliseconds)]);
    if (!isOutdated) await Promise.race([sleep(refreshMilliseconds), new Promise((resolve) => (wakeRefresh = resolve))]);
  }
}

function hastenRefresh() {
  isOutdated = true;
  wakeRefresh();
}

// readEvents returns when the stream ends, or when the tab is hidden or logged out.
async function readEvents(channel) {
  if (!sessionStorage.token || document.hidden) return;
  const controller = new AbortController();
  document.addEventListener("visibilitychange", () => controller.abort(), { signal: controller.signal });
  try {
    const reader = (await sendRequest("v1/events?after=now", { signal: controller.signal })).body.getReader();
    while (!(await reader.read()).done && sessionStorage.token) {
      hastenRefresh();
      channel.postMessage(null);
    }
  } catch {
    // The next refresh reports the failure.
  }
  controller.abort();
}

// followEvents only hastens the refreshes. A browser opens six connections to one server, so its windows share one
// stream: the one that holds the lock reads it, and wakes the others. A page from a proxy without TLS has no locks, and only polls.
async function followEvents() {
  const channel = Object.assign(new BroadcastChannel("events"), { onmessage: () => document.hidden || hastenRefresh() });
  for (; navigator.locks; await sleep(refreshMilliseconds)) await navigator.locks.request("events", () => readEvents(channel));
}

for (const name of inputNames) getElement(name).addEventListener("input", ({ target }) => changeView({ [name]: target.value }));
getElement("detail-dialog").addEventListener("close", () => {
  setText("detail-error", "");
  changeView({ station: "", proposal: "" });
});
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = encodeURIComponent(getElement("token").value.trim());
  getElement("token").value = "";
  refreshPage();
});
onClick("log-out", () => {
  logOut("");
  location.reload(); // The hidden panels still have the data.
});
addEventListener("hashchange", readLocation);
readLocation();
refreshPeriodically();
followEvents();
