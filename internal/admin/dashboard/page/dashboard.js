"use strict";

const refreshMilliseconds = 1000;
const maxVersionCount = 10;
const pageSize = 200;
// The states lose their color once they are agedSeconds old.
const agedSeconds = 60;
// states starts with the worst. The others than usualStates are shown only where they occur.
const states = ["failed", "skipped", "unconfirmed", "held", "pending", "stored", "cancelled", "applied", "superseded", "revoked"];
const usualStates = ["failed", "unconfirmed", "stored", "applied"];
const formatCount = (count) => count.toLocaleString("en-US");
const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
const formatTime = (timestamp) => timestamp.slice(0, 19).replace("T", " ") + " UTC";
function formatAge(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

// selection is empty while the page follows new orders. Otherwise it names a batch, or one order of it.
let selection = {};
// outerSelection is restored when the selected order is clicked again.
let outerSelection = {};
// offset is the index of the first listed station.
let offset = 0;

function createTally(counts) {
  if (!counts) return [createElement("span", "count unconfirmed", "not surveyed")];
  const occurring = states.filter((state) => counts[state] > 0);
  if (occurring.length === 0) return [createElement("span", "count failed", "no station")];
  const segments = occurring.map((state) => {
    const segment = createElement("span", state);
    segment.style.flexGrow = counts[state];
    return segment;
  });
  const labels = occurring.flatMap((state) => [createElement("span", `count ${state}`, `${formatCount(counts[state])} ${state}`), " "]);
  return [createElement("div", "bar", ...segments), ...labels, createElement("span", "muted", counts.earlier > 0 ? `(${formatCount(counts.earlier)} from earlier surveys)` : "")];
}

function describeBatchCoverage(batch) {
  if (batch.exception_count > 0) return ["unconfirmed", batch.order_count > 1 ? `attention needed for ${formatQuantity(batch.exception_count, "order")}` : "attention needed"];
  if (batch.superseded_count === batch.order_count) return ["muted", "superseded when last surveyed"];
  if (batch.unsurveyed_count > 0) return ["muted", "not surveyed since the dashboard started"];
  return batch.earlier_count > 0 ? ["muted", "confirmed, with earlier receipts"] : ["applied", "confirmed when last surveyed"];
}

function createBatch(batch) {
  return createElement("li", "", createElement("button", { "data-batch": batch.id, "aria-current": batch.selected },
    createElement("strong", "", batch.order_count > 1 ? `${batch.order_count} orders: ${batch.subject}, …` : batch.subject),
    createElement("span", "muted", formatTime(batch.issued_at)),
    createElement("span", ...describeBatchCoverage(batch))));
}

function createPayload(order) {
  if (order.tombstone) return [createElement("span", "muted", "Cancels the lower orders of this subject.")];
  if (order.unavailable) return [createElement("span", "muted", `The payload is ${order.unavailable}.`)];
  const omittedSize = order.payload_size - new TextEncoder().encode(order.text).length;
  const note = order.text ? `and ${formatQuantity(omittedSize, "more byte")}` : `${formatQuantity(omittedSize, "byte")} of binary data`;
  const lines = order.text.replace(/\r?\n$/, "").split(/\r?\n/);
  return [createElement("code", "", lines.join(" ↵ ")), createElement("span", "muted", omittedSize > 0 ? ` ${note}` : "")];
}

function createOrder(order) {
  const isInForce = ["in force", "one-shot", "cancellation in force"].includes(order.state);
  return createElement("tr", "",
    createElement("td", "",
      createElement("button", { class: "link", "data-order": order.id, "aria-pressed": order.id === selection.order }, order.subject),
      createElement("div", "muted", `${order.id.slice(0, 12)} for ${order.targets?.join(", ") ?? "all stations"}`)),
    createElement("td", "", ...createPayload(order),
      createElement("div", "muted signers", order.signers?.length ? `Signed by ${order.signers.join(", ")}` : "Signers unavailable")),
    createElement("td", "",
      createElement("div", isInForce ? "state" : "state failed", order.state),
      createElement("div", "muted", order.expires_at ? `until ${formatTime(order.expires_at)}` : "no expiry"),
      createElement("div", "muted", order.version ? `ranks as of ${formatTime(order.version)}, not by its issue time` : "")),
    createElement("td", "", ...createTally(order.counts)));
}

function createRegion(region) {
  // The region filter serves the keyboard, so these buttons add no tab stops.
  return createElement("tr", "",
    createElement("td", "", createElement("button", { class: "link", "data-region": `=${region.name}`, tabindex: -1 }, region.name || "(none)")),
    createElement("td", "", ...createTally(region)));
}

function createStation(station) {
  const notes = [...(station.alarms ?? []).map((name) => `ALARM ${name}`), station.targeted ? "" : "not targeted", station.detail,
    station.lacks_ranks && !station.alarms?.includes("lacks_ranks") ? "release without ranks" : ""];
  const title = `Serial ${station.serial}, generation ${station.generation ?? "unknown"}, version ${escapeText(station.version ?? "unknown")}`;
  return createElement("tr", "",
    createElement("td", { title }, station.name),
    createElement("td", "", station.region),
    createElement("td", `count ${station.state}${station.earlier_receipt_at ? " earlier" : ""}`, station.state),
    createElement("td", station.alarms ? "failed" : "muted", notes.filter(Boolean).join("; ")));
}

function describeCheckpoint(status) {
  const checkpoint = status?.checkpoint;
  if (!checkpoint?.witness) return "Peer's checkpoint: cannot tell whether it is current";
  return `Peer's checkpoint: ${formatAge(checkpoint.age_s)} old, from ${checkpoint.witness}${checkpoint.current ? "" : ", not current"}`;
}

function describeSelection(view) {
  const orders = view.orders ?? [];
  if (view.selected_count === 0) return view.batches ? "The selected orders are no longer listed" : "No order yet";
  if (view.selected_count > 1) return `${view.selected_count} orders`;
  const order = orders.find(({ id }) => id === selection.order) ?? orders[0];
  return `${order.subject} · order ${order.id.slice(0, 12)}${orders.length > 1 ? ` · 1 of ${orders.length} orders` : ""}`;
}

function describeProgress(view) {
  const survey = view.survey;
  if (!survey) return view.selected_count > 0 ? "The results are unavailable until the peer answers." : "";
  if (!survey.started_at) return view.as_of ? "These are saved results. Survey again for the present states." : "No receipt for this selection is saved.";
  const untargetedCount = survey.counts.total - survey.targeted_counts.total;
  const others = untargetedCount > 0
    ? ` Not targeted: ${formatQuantity(untargetedCount, "station")}, ${formatCount(survey.counts.unconfirmed - survey.targeted_counts.unconfirmed)} of them unconfirmed.` : "";
  if (!survey.finished && !view.incomplete) return `Surveying for ${Math.round(survey.elapsed_s)} s. States may still change.${others}`;
  return `Surveyed ${formatAge(view.survey_age_s)} ago; it ${view.incomplete ? "broke off" : "ended"} after ${survey.elapsed_s} s. Later changes are not shown.${others}`;
}

function describeOtherOrders({ others, truncated }) {
  return [
    others.exception_count > 0 && `Attention was needed for ${formatQuantity(others.exception_count, "other order")} when last surveyed, up to ${formatAge(others.exception_age_s)} ago.`,
    others.unchecked_count > 0 && `Not surveyed since the dashboard started: ${formatQuantity(others.unchecked_count, "other order")} in force.`,
    others.expired_count > 0 && `Not surveyed since the dashboard started: ${formatQuantity(others.expired_count, "other order")} that expired in the last 24 hours.`,
    truncated && "Older orders are neither listed nor surveyed.",
  ].filter(Boolean).join(" ");
}

// renderAge dates every state that no running survey keeps current.
function renderAge(view) {
  const isRunning = view.survey?.started_at && !view.survey.finished && !view.incomplete;
  const isDated = Boolean(view.as_of) && !isRunning;
  const isAged = isDated && view.survey_age_s >= agedSeconds;
  renderList("age", isDated ? [view.as_of] : [], () => "age", (time) => createElement("div", "",
    createElement("dt", "count", `States as of ${formatTime(time)}`), createElement("dd", isAged ? "count unconfirmed" : "count", `${formatAge(view.survey_age_s)} old`)));
  document.body.classList.toggle("aged", isAged);
  const earlierCount = view.survey?.started_at ? view.survey.targeted_counts.earlier : 0;
  setText("earlier", earlierCount > 0
    ? `${view.survey.finished ? "Not answering now" : "No answer yet"}, and counted by the last receipt: ${formatQuantity(earlierCount, "targeted station")}.` : "");
}

function renderSummary(view) {
  renderAge(view);
  renderList("explanations", view.survey?.explanations ?? [], (line) => line, (line) => createElement("li", "muted", line));
  const counts = view.survey?.targeted_counts;
  setText("title", describeSelection(view));
  const omission = view.has_newer_orders ? "Newer orders exist" : "Orders that were drafted earlier arrived later";
  setText("outdated", view.outdated ? `${omission}, and these figures say nothing about them.` : "");
  setText("queue", view.queued ? `Waiting for a survey${view.wait_reason ? `: ${view.wait_reason}` : ""}.` : "");
  const noConsumerCount = view.survey?.no_consumer_count;
  setText("progress", describeProgress(view) + (noConsumerCount > 0 ? ` Without any consumer: ${formatQuantity(noConsumerCount, "targeted station")}.` : ""));
  setText("other-exceptions", describeOtherOrders(view));
  const shownStates = counts ? [...states.filter((state) => counts[state] > 0 || usualStates.includes(state)), "total"] : [];
  renderList("counts", shownStates, (state) => state, (state) => createElement("div", "",
    createElement("dt", "count", state === "total" ? "targeted" : state), createElement("dd", `count ${counts[state] > 0 ? state : ""}`, formatCount(counts[state]))));
  const versions = Object.entries(view.survey?.versions ?? {}).sort((a, b) => b[1] - a[1]).map(([version, count]) => `${version} (${formatCount(count)})`);
  const unrankedCount = view.survey?.lacks_ranks_count;
  const unranked = unrankedCount > 0 ? `. With a release that compares issue times and refuses tombstones: ${formatQuantity(unrankedCount, "station")}.` : "";
  setText("versions", versions.length > 0 ? `Versions: ${versions.slice(0, maxVersionCount).join(", ")}${versions.length > maxVersionCount ? ", …" : ""}${unranked}` : "");
  getElement("survey").setAttribute("aria-disabled", view.selected_count === 0);
  getElement("follow").setAttribute("aria-pressed", Object.keys(selection).length === 0);
}

function renderStations(view) {
  const { stations = [], regions = [] } = view.survey ?? {};
  // A value is "" or "=" and a name, which may be empty. The chosen region stays listed, so the filter never changes by itself.
  const regionValues = new Set(["", ...(view.region_names ?? []).map((name) => `=${name}`), ...regions.map(({ name }) => `=${name}`), getElement("region").value]);
  renderList("region", [...regionValues], (value) => value, (value) => createElement("option", { value }, value ? value.slice(1) || "(none)" : "All regions"));
  renderList("regions", regions, (region) => region.name, createRegion);
  renderList("stations", stations, (station) => station.serial, createStation);
  setText("region-count", view.survey ? `${formatCount(regions.length)} of ${formatQuantity(view.region_count, "region")}, worst first` : "");
  offset = view.offset;
  for (const [id, hasMore] of [["previous", offset > 0], ["next", offset + pageSize < view.match_count]]) {
    getElement(id).hidden = view.match_count <= pageSize;
    getElement(id).setAttribute("aria-disabled", !hasMore);
  }
  setText("match-count", view.survey
    ? `${offset > 0 ? `${formatCount(offset + 1)} to ` : ""}${formatCount(offset + stations.length)} of ${formatQuantity(view.match_count, "matching station")}, worst first; the filters hide ${formatCount(view.hidden_count)}` : "");
  const isHiding = view.hidden_count > 0 && getElement("search").value.trim() !== "";
  if (!isHiding && document.activeElement === getElement("clear-filters")) getElement("search").focus();
  getElement("hidden").hidden = !isHiding;
  setText("hidden-count", isHiding ? `The filters hide ${formatQuantity(view.hidden_count, "station")} that the search finds.` : "");
  if (view.survey) getElement("download").href = `stations.csv?${new URLSearchParams(selection)}`;
  else getElement("download").removeAttribute("href");
}

// renderPeer names silentProgram if there is no status.
function renderPeer(status, alarms, silentProgram = "peer") {
  if (status) setText("network", status.network_name);
  setText("peer", status
    ? `${status.device_name} · generation ${status.generation} · ${formatQuantity(status.neighbor_count, "neighbor")} · ${status.synchronized ? "" : "not "}synchronized`
    : `The ${silentProgram} does not answer`);
  setText("checkpoint", describeCheckpoint(status));
  getElement("checkpoint").classList.toggle("uncertain", !status?.checkpoint?.current);
  document.body.classList.toggle("stale", !status);
  renderList("alarms", alarms, (alarm) => alarm, (alarm) => createElement("li", "", alarm));
}

function renderView(view) {
  renderPeer(view.status, view.alarms);
  renderSummary(view);
  renderList("orders", view.orders ?? [], (order) => order.id, createOrder);
  renderList("batches", view.batches ?? [], (batch) => batch.id, createBatch);
  renderStations(view);
}

// refreshView discards a response that a later request has overtaken. With the path "survey", it also requests a survey.
let requestCount = 0;
async function refreshView(path = "view", method = "GET") {
  const requestNumber = ++requestCount;
  const query = new URLSearchParams({ ...selection, offset, filter: getElement("filter").value, search: getElement("search").value });
  if (getElement("region").value) query.set("region", getElement("region").value.slice(1));
  try {
    const response = await fetch(`${path}?${query}`, { method, signal: AbortSignal.timeout(10 * refreshMilliseconds) });
    if (!response.ok) throw new Error((await response.text()).trim());
    const view = await response.json();
    if (requestNumber === requestCount) renderView(view);
  } catch (error) {
    if (requestNumber === requestCount) renderPeer(null, [`the page is out of date: 'quorumcast dashboard' does not answer (${error.message})`], "dashboard");
  }
}

async function refreshPeriodically() {
  await refreshView();
  setTimeout(refreshPeriodically, refreshMilliseconds);
}

function handleClick(button) {
  const { batch, order, region } = button.dataset;
  if (button.ariaDisabled === "true") return undefined;
  if (button.id === "survey") return refreshView("survey", "POST");
  offset = { previous: offset - pageSize, next: offset + pageSize }[button.id] ?? 0;
  getElement("stations").closest(".scroll").scrollTop = 0;
  if (button.id === "follow") selection = {};
  if (button.id === "clear-filters") [getElement("filter").value, getElement("region").value] = ["all", ""];
  if (batch) selection = { batch };
  if (order && !selection.order) outerSelection = selection;
  if (order) selection = selection.order === order ? outerSelection : { order };
  if (region) getElement("region").value = region;
  return refreshView();
}

document.addEventListener("click", ({ target }) => target.closest("button") && handleClick(target.closest("button")));
document.addEventListener("input", () => {
  offset = 0;
  refreshView();
});
getElement("filter").append(...states.map((state) => createElement("option", { value: state }, state[0].toUpperCase() + state.slice(1))));
refreshPeriodically();
