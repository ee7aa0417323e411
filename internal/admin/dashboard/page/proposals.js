"use strict";
// The inbox and the form for drafts. The page only proposes: it has no key, and cannot sign.

const maxClosedProposalCount = 30;
const isActive = ({ state }) => state === "open" || state === "publishing";

// createChange shows the order that another replaces, as in "open 60% → close".
function createChange(order) {
  const replaced = (order.replaces ?? []).flatMap((other, index) => [index > 0 && ", ", createPayload(other)]);
  const unlisted = order.unlisted_replaced_count > 0 && ` and ${formatQuantity(order.unlisted_replaced_count, "other order")}`;
  return [replaced.length > 0 && createElement("span", "superseded", ...replaced, unlisted, " → "), createPayload(order)];
}

function createSignatures(proposal) {
  return createElement("div", "signatures", ...proposal.signed.map((name) => createPill("applied", `✓ ${name}`)),
    ...proposal.rejections.map(({ administrator }) => createPill("rejected", `✕ ${administrator}`)),
    ...(proposal.state === "open" ? proposal.missing : []).map((name) => createPill("unknown", name)));
}

// The detail of a published proposal says why stations may not act on it, unless it is this one of the console's.
const foreignPublicationDetail = "it was signed and published elsewhere";
const isIneffective = ({ state, detail }) => state === "published" && detail !== "" && detail !== foreignPublicationDetail;

function createProposalState(proposal) {
  if (proposal.state === "open") return createPill("open", `${proposal.signed.length} of ${proposal.threshold} signed`);
  return createPill(isIneffective(proposal) ? "warning" : proposal.state, proposal.state);
}

function createProposal(proposal) {
  const [order] = proposal.orders;
  const noun = proposal.orders.every(({ cancellation }) => cancellation) ? "cancellation" : "order";
  const title = proposal.order_count > 1
    ? [createElement("strong", "", formatQuantity(proposal.order_count, noun)), ` ${proposal.orders.map(({ subject }) => subject).join(", ")}`]
    : [createElement("strong", "", order.subject), " ", ...createChange(order)];
  const time = proposal.state === "open" ? `${formatDuration((Date.parse(proposal.deadline) - getTime()) / 1000)} left` : formatAge(proposal.updated_at);
  const rejections = proposal.rejections.map(({ administrator, reason }) => createElement("div", "muted error line", `${administrator}: ${reason || "no reason"}`));
  return createElement("li", { "data-state": proposal.state },
    createElement("div", "heading", createElement("div", "line", ...title), createProposalState(proposal)),
    createElement("div", "heading", createElement("div", "muted line", [proposal.author, proposal.reason].filter(Boolean).join(": ")), createElement("span", "muted count", time)),
    isActive(proposal) && createSignatures(proposal), ...rejections,
    proposal.state === "failed" && createElement("div", "muted error", proposal.detail),
    (isIneffective(proposal) || proposal.state === "publishing") && proposal.detail && createElement("div", "muted warning", proposal.detail),
    proposal.state === "open" && proposal.warnings.length > 0 && createElement("div", "muted warning", proposal.warnings[0]));
}

function renderProposals(proposals, { threshold, administrators }) {
  const closed = view.has("inbox") ? [] : proposals.filter((proposal) => !isActive(proposal)).slice(0, maxClosedProposalCount);
  const shown = [...proposals.filter(isActive), ...closed];
  renderRows("proposals", shown, ({ id }) => id, createProposal);
  setText("no-proposal", shown.length > 0 ? "" : "No proposal awaits signatures.");
  setText("threshold", `${threshold} of ${administrators.length} administrators sign`);
}

function createOrderTable(orders) {
  return createTable({ Subject: "name", Change: "", Stations: "" }, orders.map((order) => [
    [createElement("strong", "", order.subject), createNote(order.tombstone || order.cancellation ? "cancellation" : order.one_shot ? "command" : "setpoint")],
    [...createChange(order), order.expires_at && createNote(`until ${formatTime(order.expires_at)}`)],
    [formatTargets(order), createNote(formatQuantity(order.station_count, "station"))],
  ]));
}

function createProposalDetail(proposal) {
  return createElement("div", "",
    createFacts({
      State: createProposalState(proposal), "Proposed by": proposal.author, "Proposed at": formatTime(proposal.created_at),
      "Signatures needed by": proposal.state === "open" && formatTime(proposal.deadline),
    }),
    proposal.reason && createElement("p", "", `Reason: ${proposal.reason}`), proposal.detail && createElement("p", "notice", proposal.detail), createSignatures(proposal),
    ...proposal.rejections.map(({ administrator, reason }) => createElement("p", "notice error", `${administrator} rejected it: ${reason || "no reason"}`)),
    ...createWarnings(proposal.warnings), createOrderTable(proposal.orders));
}

const form = getElement("draft");
// previewed is the draft that the form shows, or null. Only that exact record is proposed. editCount counts the edits.
let previewed = null;
let editCount = 0;

function setPreview(draft) {
  previewed = draft;
  renderElement("preview", draft && createElement("div", "", ...createWarnings(draft.warnings), createOrderTable(draft.orders)));
  setText("submit", draft ? `Propose ${formatQuantity(draft.orders.length, "order")}` : "Preview");
  if (draft) getElement("preview").focus(); // A second Enter must not propose what nobody has read.
}

function resetPreview() {
  editCount++;
  for (const fieldset of form.querySelectorAll("[data-kind]")) fieldset.hidden = fieldset.disabled = !fieldset.dataset.kind.includes(form.elements.kind.value);
  setPreview(null);
  setText("draft-error", "");
}

// openDraft keeps an abandoned draft of orders for the next one. A cancellation shares nothing with another draft.
function openDraft(fields) {
  if ([fields.kind, form.elements.kind.value].includes("cancel")) form.reset();
  for (const [name, value] of Object.entries(fields)) form.elements[name].value = value;
  resetPreview();
  getElement("draft-dialog").showModal();
  form.querySelector("[data-kind]:not([hidden]) input").focus();
}

const readBase64 = (file) => new Promise((resolve, reject) => Object.assign(new FileReader(), {
  onload: ({ target }) => resolve(target.result.split(",")[1] ?? ""), onerror: () => reject(new Error("The file has changed or cannot be read. Choose it again.")),
}).readAsDataURL(file));

async function buildDraftRequest() {
  const fields = Object.fromEntries(new FormData(form));
  const compress = Boolean(fields.compress);
  if (fields.kind === "sheet") return { compress, sheet: await readBase64(fields.sheet) };
  if (fields.kind === "cancel") return { cancel: fields.cancel.trim() };
  const [devices, groups] = [fields.devices, fields.groups].map((text) => [text.trim()].filter(Boolean));
  return { compress, order: { subject: fields.subject.trim(), payload: fields.payload, devices, groups, one_shot: Boolean(fields.one_shot), expires: fields.expires.trim() } };
}

async function submitDraft() {
  if (!previewed) {
    const requestedCount = editCount;
    const draft = await postJSON("v1/drafts", await buildDraftRequest());
    if (requestedCount === editCount) setPreview(draft);
    return;
  }
  const minutes = Number(form.elements.deadline.value);
  const deadline = minutes > 0 ? new Date(getTime() + minutes * 60000).toISOString() : undefined;
  await postJSON("v1/proposals", { record: previewed.record, reason: form.elements.reason.value, deadline });
  form.reset();
  getElement("draft-dialog").close();
}

form.addEventListener("input", ({ target }) => ["reason", "deadline"].includes(target.name) || resetPreview());
form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const button = getElement("submit");
  if (button.ariaDisabled === "true") return;
  button.ariaDisabled = true;
  await runAction(submitDraft, "draft-error");
  button.ariaDisabled = false;
});
onClick("new-order", () => openDraft({ kind: "order" }));
onClick("cancel-order", () => openDraft({ kind: "cancel", cancel: view.get("order") }));
onRowClick("proposals", (proposal) => changeView({ proposal }));
onClick("withdraw", () => runAction(async () => {
  await postJSON(`v1/proposals/${view.get("proposal")}/withdrawal`, { reason: getElement("withdrawal-reason").value });
  getElement("withdrawal-reason").value = "";
}, "detail-error"));
