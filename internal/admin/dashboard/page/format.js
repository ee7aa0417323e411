"use strict";
// The texts and elements that several panels share.

// Both lists start with the worst.
const states = ["failed", "uncertain", "skipped", "unconfirmed", "held", "pending", "stored", "cancelled", "applied", "replaced", "superseded", "revoked"];
const conditionNames = { attention: "attention", silent: "not answering", unknown: "no receipt", waiting: "waiting", ok: "up to date", revoked: "revoked" };

// clockOffset is the console's time minus the browser's, in milliseconds.
let clockOffset = 0;
const getTime = () => Date.now() + clockOffset;

const formatCount = (count) => count.toLocaleString("en-US");
const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
const formatTime = (timestamp) => timestamp.slice(0, 19).replace("T", " ") + " UTC";
const sumCounts = (counts) => Object.values(counts).reduce((sum, count) => sum + count, 0);
const capitalize = (text) => text[0].toUpperCase() + text.slice(1);

function formatDuration(seconds) {
  const [size, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${Math.floor(Math.max(seconds, 0) / size)} ${unit}`;
}

const formatAge = (timestamp) => `${formatDuration((getTime() - Date.parse(timestamp)) / 1000)} ago`;
const createAge = (timestamp) => createElement("span", { title: formatTime(timestamp) }, formatAge(timestamp));
const createPill = (kind, text = kind) => createElement("span", `pill ${kind}`, text);
const createNote = (...children) => createElement("div", "muted", ...children);
const createWarnings = (warnings) => warnings.map((warning) => createElement("p", "notice warning", warning));

function formatTargets({ targets }) {
  const names = targets.slice(0, 3).map((target) => target.replace(/^device /, "")).join(", ");
  return targets.length > 3 ? `${names} and ${formatCount(targets.length - 3)} more` : names || "all stations";
}

const isTextCut = (order) => new TextEncoder().encode(order.text).length < order.payload_size;

// createPayload shows the payload on one line.
function createPayload(order) {
  if (order.tombstone) return createElement("span", "muted", "cancellation");
  if (order.unavailable) return createElement("span", "muted", `payload ${order.unavailable}`);
  if (!order.text) return createElement("span", "muted", order.payload_size > 0 ? `${formatQuantity(order.payload_size, "byte")} of binary data` : "no payload");
  return createElement("code", "", order.text.replace(/\r?\n$/, "").split(/\r?\n/).join(" ↵ ") + (isTextCut(order) ? "…" : ""));
}

// createTally shows the counts whose keys are those of names.
function createTally(counts, names) {
  const keys = Object.keys(names).filter((key) => counts[key] > 0);
  const segments = keys.map((key) => {
    const segment = createElement("span", key);
    segment.style.flexGrow = counts[key];
    return segment;
  });
  return [createElement("div", "bar", ...segments), ...keys.flatMap((key) => [createElement("span", `count ${key}`, `${formatCount(counts[key])} ${names[key]}`), " "])];
}

const createFacts = (facts) => createElement("dl", "", ...Object.entries(facts).filter(([, value]) => value)
  .map(([name, value]) => createElement("div", "", createElement("dt", "", name), createElement("dd", "", value))));

// createTable takes the class name of each heading.
const createTable = (headings, rows) => createElement("div", "orders", createElement("table", "",
  createElement("thead", "", createElement("tr", "", ...Object.entries(headings).map(([text, kind]) => createElement("th", kind, text)))),
  createElement("tbody", "", ...rows.map((cells) => createElement("tr", "", ...cells.map((children) => createElement("td", "", ...children)))))));
