"use strict";
// The requests of both pages. Each page defines logOut.

const refreshMilliseconds = 1000;
const timeoutMilliseconds = 10000;
const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

// sendRequest throws an Error with a message for the user, and with the status of the response if there is one.
async function sendRequest(path, options = {}) {
  const { token } = sessionStorage;
  const response = await fetch(path, { signal: AbortSignal.timeout(timeoutMilliseconds), ...options, headers: { Authorization: `Bearer ${token}` } })
    .catch(() => Promise.reject(new Error("The console does not answer.")));
  if (response.ok) return response;
  const { error } = await response.json().catch(() => ({ error: `The console answers with status ${response.status}.` }));
  if (response.status === 401 && token === sessionStorage.token) logOut("The token is wrong or revoked. A dashboard prints a new URL at each start.");
  throw Object.assign(new Error(capitalize(error)), { status: response.status });
}

const postJSON = async (path, body) => (await sendRequest(path, { method: "POST", body: JSON.stringify(body) })).json();
const getJSON = async (path, query = {}) => (await sendRequest(`${path}?${new URLSearchParams(query)}`)).json();
const getOptionalJSON = (path, query) => getJSON(path, query).catch((error) => (error.status === 404 ? null : Promise.reject(error)));

const renderAlarms = (alarms) => renderList("alarms", alarms, (alarm) => alarm, (alarm) => createElement("li", "", capitalize(alarm)));
