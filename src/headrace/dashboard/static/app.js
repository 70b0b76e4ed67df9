// Polls the coordinator, and says whether the page's values are live.

import { fetchDocument, readKey } from "./api.js";
import { findElement, renderList, setBadge, setText } from "./dom.js";
import { refreshErrors } from "./errors.js";
import { formatTime } from "./format.js";
import { renderEvents, renderJob, renderOverview, selectJobId } from "./jobs.js";
import { renderWorkers } from "./workers.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const EMPTY_HISTORY = { events: [], workers: [], event_counts: {} };

// The last complete answer.
let snapshot = null;
// The other coordinators as of the last answer, which may have come from a standby.
let otherDashboards = [];

function renderPage() {
  const { cluster, jobId, job, history } = snapshot;
  const absenceText = jobId ? `The coordinator has no job with the id ${jobId}.` : "No job has been submitted.";
  setText(findElement("#no-job"), job ? "" : absenceText);
  findElement("#no-job").hidden = Boolean(job);
  findElement("#job").hidden = !job;
  renderOverview(cluster.jobs, job);
  if (job) renderJob(job);
  else document.title = "Headrace";
  renderEvents(history);
  renderWorkers(cluster, job, history.workers);
  refreshErrors(job, cluster.jobs);
}

// Updates `snapshot`, and returns the state of the connection.
async function pollCoordinator() {
  try {
    const cluster = await fetchDocument("status", {}, REQUEST_TIMEOUT_MS);
    otherDashboards = cluster.other_dashboards;
    if (cluster.is_standby) return "standby";
    const jobId = selectJobId(cluster.jobs);
    const job = cluster.jobs.find((item) => item.job_id === jobId);
    const history = job && (await fetchDocument("history", { job: job.job_id }, REQUEST_TIMEOUT_MS));
    snapshot = { cluster, jobId, job, history: history ?? EMPTY_HISTORY, timeMs: Date.now() };
    return "live";
  } catch (error) {
    if (error.status !== 401) return "disconnected";
    [snapshot, otherDashboards] = [null, []];
    return "unauthorized";
  }
}

function describeConnection(state) {
  const staleness = snapshot ? ` The values below are stale: they are from ${formatTime(snapshot.timeMs)}.` : "";
  return {
    live: "",
    unauthorized: readKey() && "The coordinator refused this key.",
    standby: `This coordinator is a standby. Open the dashboard of the active one.${staleness}`,
    disconnected: `The coordinator does not answer.${staleness}`,
  }[state];
}

// A standby knows which coordinator is active. After a disconnection, any of the others may be.
function renderDashboardLinks(state) {
  const links = { standby: otherDashboards.filter((link) => link.is_active), disconnected: otherDashboards };
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (snapshot?.jobId) parameters.set("job", snapshot.jobId);
  parameters.set("key", readKey());
  renderList(findElement("#dashboards"), "#dashboard-template", links[state] ?? [], ({ address }) => address,
    (item, { address }) => {
      setText(item.querySelector("span"), state === "standby" ? "Active coordinator:" : "It may have been replaced by");
      setText(item.querySelector("a"), address);
      item.querySelector("a").href = `http://${address}/#${parameters}`;
    });
}

async function refreshPage() {
  const state = await pollCoordinator();
  setBadge(findElement("#connection"), state);
  setText(findElement("#connection-notice"), describeConnection(state));
  renderDashboardLinks(state);
  findElement("#login").hidden = state !== "unauthorized";
  findElement("main").hidden = state === "unauthorized" || !snapshot;
  document.body.classList.toggle("stale", state !== "live");
  if (state === "live") renderPage();
  else document.title = `${state} · Headrace`;
}

async function pollRepeatedly() {
  // Animation frames stop in a hidden tab, and polling stops with them.
  await refreshPage().finally(() => setTimeout(() => requestAnimationFrame(pollRepeatedly), POLL_INTERVAL_MS));
}

findElement("#login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("key", event.target.elements.key.value.trim());
  event.target.reset();
  setText(findElement("#connection-notice"), "");
  refreshPage();
});
addEventListener("hashchange", () => refreshPage().then(() => findElement("#job-title").focus()));
findElement("main").addEventListener("input", () => snapshot && renderPage());
pollRepeatedly();
