"use strict";
// The technician's page: the orders of one peer, and what its device has done with them.

const logOut = () => delete sessionStorage.token;

const createLocalOrder = (order) => createElement("li", "",
  createElement("div", "", createElement("strong", "", order.subject), createElement("div", "", createPayload(order)),
    createNote(`${order.id.slice(0, 12)} · ${order.one_shot ? "command" : "setpoint"} for ${formatTargets(order)}`)),
  createElement("div", "", order.targeted ? createPill(order.state) : createPill("unknown", "for others"), order.superseded && createNote("no longer in force")),
  createElement("div", "", order.detail, order.explanation && createNote(`${capitalize(order.explanation)}.`),
    createNote(`Received ${formatTime(order.delivered_at)}`), createNote(`Dated ${formatTime(order.issued_at)}`),
    order.expires_at && createNote(`Expiry ${formatTime(order.expires_at)}`)));

async function refreshPage() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) sessionStorage.token = token;
  if (token) history.replaceState(null, "", location.pathname);
  try {
    const search = getElement("subject").value;
    const { status, orders, match_count: matchCount } = await getJSON("v1/local", { search });
    if (search !== getElement("subject").value) return;
    setText("device", status.device_name);
    setText("network", status.network_name);
    setText("peer", `generation ${status.generation} · ${formatQuantity(status.neighbor_count, "neighbor")} · ${status.synchronized ? "synchronized" : "may lack newer orders"}`);
    getElement("peer").classList.toggle("uncertain", !status.synchronized);
    setText("match-count", `${matchCount > orders?.length ? `${orders.length} of ` : ""}${formatQuantity(matchCount, "order")}`);
    renderList("orders", orders ?? [], (order) => order.id, createLocalOrder);
    renderAlarms((status.problems ?? []).map((problem) => problem.message));
    document.body.classList.remove("stale");
  } catch (error) {
    document.body.classList.add("stale");
    setText("peer", "");
    renderAlarms([`The page is out of date. ${error.status === 401 ? "Open the URL that 'quorumcast courier page' has printed." : error.message}`]);
  }
}

getElement("subject").addEventListener("input", refreshPage);
(async () => {
  for (;;) await Promise.all([refreshPage(), sleep(refreshMilliseconds)]);
})();
