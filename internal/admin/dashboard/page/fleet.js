"use strict";
// The panels of the orders, the regions and the stations.

const stationPageLength = 100;
const orderPageLength = 50;
const maxRegionCardCount = 60;
// An awaited answer is mentioned after overdueSeconds.
const overdueSeconds = 5;
// A survey without an answer describes the present for recentSilenceSeconds.
const recentSilenceSeconds = 60;
// An order with one of endedStandings cannot be cancelled.
const endedStandings = ["superseded", "ended by a cancellation", "abandoned"];
const stateNames = Object.fromEntries(states.map((state) => [state, state]));

function renderTiles({ counts, silent_count: silentCount, oldest_contact: oldestContact, watch, has_proposals: hasProposals }, orders, proposals) {
  const openCount = proposals.filter(({ state }) => state === "open").length;
  const tiles = [
    hasProposals && ["inbox=open", "Awaiting signatures", openCount, "open", openCount === 1 ? "proposal" : "proposals"],
    ["orders-filter=open", "Orders in flight", orders.open_count, "waiting", orders.failed_count > 0 ? `${formatCount(orders.failed_count)} failed, uncertain or skipped` : "still lack results"],
    ["filter=attention", "Need attention", counts.attention ?? 0, "attention", "failures and alarms"],
    ["filter=silent", "Not answering", silentCount, "silent", watch
      ? `${formatCount(watch.station_count)} watched every ${formatDuration(watch.interval_s)}, about ${(watch.monthly_bytes / 1e6).toFixed(1)} MB a month each` : "at their latest survey"],
    counts.unknown > 0 && ["filter=unknown", "No receipt", counts.unknown, "unknown", "have never answered"],
    ["filter=waiting", "Waiting", counts.waiting ?? 0, "waiting", "for an order's result"],
    ["filter=ok", "Up to date", counts.ok ?? 0, "ok", `of ${formatCount(sumCounts(counts))}${oldestContact ? `, as of ${formatAge(oldestContact)}` : ""}`],
  ];
  renderList("tiles", tiles.filter(Boolean), ([key]) => key, ([key, title, count, kind, note]) => createElement("button",
    { class: "tile", "aria-pressed": view.get(key.split("=")[0]) === key.split("=")[1] },
    createElement("span", "muted", title), createElement("strong", count > 0 ? kind : "", formatCount(count)), createElement("span", "muted", note)));
}

function createOrder(order) {
  const { counts } = order;
  const isCurrent = /^(in force|one-shot|cancellation)| at \d+ of /.test(order.standing);
  return createElement("li", { "aria-current": order.id === view.get("order") },
    createElement("div", "cell",
      createElement("div", "line", createElement("strong", "", order.subject), " ", createPayload(order)),
      createElement("div", "muted line", `for ${formatTargets(order)}`)),
    createElement("div", "cell", createElement("div", isCurrent ? "standing" : "standing superseded", order.standing), createNote(createAge(order.delivered_at))),
    createElement("div", "cell", ...createTally(counts, stateNames),
      counts.earlier > 0 && createElement("span", "muted", `(${formatCount(counts.earlier)} did not answer the latest survey)`),
      order.warning && createElement("div", "muted error", order.warning)));
}

function renderPager(ids, { offset, match_count: matchCount }, pageLength) {
  getElement(ids[0]).parentElement.hidden = matchCount <= pageLength;
  getElement(ids[0]).ariaDisabled = offset === 0;
  getElement(ids[1]).ariaDisabled = offset + pageLength >= matchCount;
}

const formatRange = ({ offset, match_count: matchCount }, length, noun) =>
  (length < matchCount ? `${formatCount(offset + 1)} to ${formatCount(offset + length)} of ` : "") + formatQuantity(matchCount, noun);

function renderOrders(page) {
  renderRows("orders", page.orders, ({ id }) => id, createOrder);
  setText("order-count", page.match_count > 0 ? formatRange(page, page.orders.length, "order") : "");
  const emptyText = view.has("subject") ? "No order matches the search." : view.has("orders-filter") ? "Every order has its results." : "No order has been published yet.";
  setText("no-order", page.match_count > 0 ? "" : emptyText);
  renderPager(["previous-orders", "next-orders"], page, orderPageLength);
}

// A region's key is "=" and its name, which may be empty.
function renderRegions({ regions, region_count: regionCount, versions }) {
  const shown = regions.slice(0, maxRegionCardCount);
  renderRows("regions", shown, ({ name }) => `=${name}`, ({ name, counts }) => createElement("li", { "aria-current": view.get("region") === `=${name}` },
    createElement("div", "heading", createElement("strong", "line", name || "(none)"), createElement("span", "muted count", formatCount(sumCounts(counts)))),
    ...createTally(counts, conditionNames)));
  setText("region-count", `${shown.length < regionCount ? `${shown.length} of ` : ""}${formatQuantity(regionCount, "region")}, worst first`);
  const keys = new Set(["", ...regions.map(({ name }) => `=${name}`).sort(), view.get("region") ?? ""]);
  renderList("region", [...keys], (key) => key, (value) => createElement("option", { value }, value ? value.slice(1) || "(none)" : "All regions"));
  getElement("region").value = view.get("region") ?? "";
  const texts = Object.entries(versions).sort((a, b) => b[1] - a[1]).map(([version, count]) => `${version} (${formatCount(count)})`);
  setText("versions", texts.length > 0 ? `Versions: ${texts.join(", ")}` : "");
}

function listResultNotes(result) {
  return [
    result.value && `reports ${result.value}`, result.detail, result.expired && "the order has expired", result.has_later_command && "a command has followed it",
    result.applied_at && `it had reported applied at ${formatTime(result.applied_at)}`,
  ].filter(Boolean);
}

// describeSilence claims no more than the latest survey has shown.
function describeSilence({ silent_at: silentAt, next_ask_at: nextAskAt, asked_at: askedAt }) {
  const last = getTime() - Date.parse(silentAt) < recentSilenceSeconds * 1000 ? "not answering now" : `no answer ${formatAge(silentAt)}`;
  if (askedAt) return `${last}, and asked again`;
  return `${last}, ${nextAskAt ? `next request in ${formatDuration((Date.parse(nextAskAt) - getTime()) / 1000)}` : "no further request is due"}`;
}

function listStationNotes(station) {
  const isOverdue = station.asked_at && getTime() - Date.parse(station.asked_at) >= overdueSeconds * 1000;
  return [
    ...(station.alarms ?? []).map((name) => `alarm ${name}`), station.lacks_ranks && !station.alarms?.includes("lacks_ranks") && "release without ranks",
    station.silent ? describeSilence(station) : isOverdue && `asked ${formatAge(station.asked_at)}, no answer yet`,
  ].filter(Boolean);
}

function createStation(station) {
  const result = station.results?.[0];
  const isOrderShown = result && (view.has("order") || ["failed", "uncertain", "skipped"].includes(result.state) || station.condition === "waiting");
  const otherCount = view.has("order") ? 0 : station.order_count - 1;
  const notes = [...(result ? [!isOrderShown && result.state, ...listResultNotes(result)] : []), ...listStationNotes(station)].filter(Boolean);
  return createElement("tr", station.silent && isOrderShown && result.as_of ? "earlier" : "",
    createElement("td", "", createElement("strong", "", station.name), createNote([station.region, `serial ${station.serial}`].filter(Boolean).join(" · "))),
    createElement("td", "", isOrderShown ? createPill(result.state) : createPill(station.condition, conditionNames[station.condition])),
    createElement("td", "",
      !view.has("order") && createElement("div", "line", ...(result ? [result.subject, " ", createPayload(result), otherCount > 0 && createElement("span", "muted", ` and ${formatCount(otherCount)} more`)] : [createElement("span", "muted", "no order in force")])),
      createElement("div", station.condition === "attention" ? "muted error" : "muted", notes.join("; "))),
    createElement("td", "muted", station.version),
    createElement("td", station.silent ? "muted silent" : "muted", station.last_contact ? createAge(station.last_contact) : "never"));
}

function renderSelectedOrder(order) {
  getElement("selection").hidden = !view.has("order");
  getElement("cancel-order").hidden = !order || order.tombstone || endedStandings.includes(order.standing);
  const facts = order && [
    order.id.slice(0, 12), order.standing, `for ${formatTargets(order)}`, `issued ${formatTime(order.issued_at)}`,
    order.version && `ranks as of ${formatTime(order.version)}`, order.expires_at && `until ${formatTime(order.expires_at)}`,
    order.signers?.length > 0 && `signed by ${order.signers.join(", ")}`,
  ];
  renderElement("selected-order", !order ? createNote("This order is no longer listed.") : createElement("div", "",
    createElement("div", "line", createElement("strong", "", order.subject)),
    order.text ? createElement("pre", { tabindex: 0 }, ...(order.text + (isTextCut(order) ? "…" : "")).split(/\r?\n/).map((line) => createElement("div", "", line || " "))) : createElement("div", "", createPayload(order)),
    createNote(facts.filter(Boolean).join(" · "))));
}

function renderStations(page, overview) {
  renderRows("stations", page.stations, ({ name }) => name, createStation);
  renderList("station-alarms", overview.station_alarms, (alarm) => alarm, (alarm) => createElement("li", "", alarm));
  const hiddenText = page.hidden_count > 0 ? `; the filter hides ${formatCount(page.hidden_count)}` : "";
  setText("match-count", page.match_count > 0 ? `${formatRange(page, page.stations.length, "station")}, worst first${hiddenText}` : "");
  setText("no-station", page.match_count > 0 ? "" : `No station matches${hiddenText}.`);
  const isFiltered = ["search", "filter", "region"].some((name) => view.has(name));
  if (!isFiltered && document.activeElement === getElement("clear-filters")) getElement("search").focus();
  getElement("clear-filters").hidden = !isFiltered;
  renderPager(["previous", "next"], page, stationPageLength);
  getElement("survey").hidden = !overview.may_survey;
  setText("progress", [overview.asked_count > 0 && `asking ${formatCount(overview.asked_count)}`, overview.due_count > 0 && `${formatCount(overview.due_count)} queued`].filter(Boolean).join(", "));
}

function createStationDetail(station) {
  const rows = (station.results ?? []).map((result) => [
    [createElement("strong", "", result.subject), createElement("div", "", createPayload(result)), createNote(`${result.id.slice(0, 12)} · ${result.one_shot ? "command" : "setpoint"} for ${formatTargets(result)}`)],
    [createPill(result.state)],
    [listResultNotes(result).join("; "), result.explanation && createNote(`${capitalize(result.explanation)}.`)],
    [createNote(result.as_of ? createAge(result.as_of) : "no receipt")],
  ]);
  return createElement("div", "",
    createFacts({
      Condition: createPill(station.condition, conditionNames[station.condition]), Region: station.region, Serial: String(station.serial), Version: station.version,
      Generation: station.generation?.toString(), "Last contact": station.last_contact ? formatTime(station.last_contact) : "never",
    }),
    ...createWarnings(listStationNotes(station).map(capitalize)),
    rows.length > 0 ? createTable({ "Order in force": "", State: "state", Notes: "", "As of": "age" }, rows) : createNote("No order is in force at this station."));
}

// getSelectionQuery returns the part of the view that the survey and the export obey.
function getSelectionQuery() {
  return { ...(view.has("order") && { order: view.get("order") }), ...(view.has("region") && { region: view.get("region").slice(1) }) };
}

async function downloadTable() {
  const query = new URLSearchParams({ ...getSelectionQuery(), search: view.get("search") ?? "", filter: view.get("filter") ?? "" });
  const response = await sendRequest(`v1/state.csv?${query}`, { signal: null });
  const url = URL.createObjectURL(await response.blob());
  createElement("a", { href: url, download: `state-${new Date(getTime()).toISOString().slice(0, 19).replaceAll(":", "")}Z.csv` }).click();
  URL.revokeObjectURL(url);
}

const toggleView = (name, value) => changeView({ [name]: view.get(name) === value ? "" : value });
const turnPage = (name, step) => changeView({ [name]: String(Math.max(Number(view.get(name)) + step, 0) || "") });

getElement("filter").append(createElement("option", { value: "" }, "All stations"),
  createElement("optgroup", { label: "Station" }, ...Object.entries({ ...conditionNames, lacks_ranks: "release without ranks" }).map(([value, name]) => createElement("option", { value }, capitalize(name)))),
  createElement("optgroup", { label: "Order" }, ...states.slice(0, -1).map((value) => createElement("option", { value }, capitalize(value)))));
getElement("tiles").addEventListener("click", ({ target }) => target.closest(".tile") && toggleView(...target.closest(".tile").dataset.key.split("=")));
onRowClick("orders", (id) => {
  toggleView("order", id);
  if (view.has("order") && matchMedia("(max-width: 999px)").matches) getElement("station-panel").scrollIntoView(); // The panels are stacked there.
});
onRowClick("regions", (key) => toggleView("region", key));
onRowClick("stations", (station) => changeView({ station }));
onClick("clear-order", () => changeView({ order: "" }));
onClick("clear-filters", () => changeView({ search: "", filter: "", region: "" }));
onClick("previous", () => turnPage("offset", -stationPageLength));
onClick("next", () => turnPage("offset", stationPageLength));
onClick("previous-orders", () => turnPage("order-offset", -orderPageLength));
onClick("next-orders", () => turnPage("order-offset", orderPageLength));
onClick("survey", () => runAction(() => postJSON("v1/surveys", getSelectionQuery())));
onClick("survey-station", () => runAction(() => postJSON("v1/surveys", { device: view.get("station") }), "detail-error"));
onClick("download", () => runAction(downloadTable));
