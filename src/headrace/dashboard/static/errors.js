// The error entries of the selected job's table, grouped by cause.

import { fetchDocument } from "./api.js";
import { findElement, renderList, setFields } from "./dom.js";
import { formatCount } from "./format.js";

const REQUEST_TIMEOUT_MS = 120000;
const EXAMPLE_COUNTS = [20, 200, 1000];
// A scan takes the coordinator's CPU, so new entries are fetched for at most this share of the time.
const MAXIMUM_SCAN_SHARE = 0.05;

let exampleLevel = 0;
let shown = { jobId: null, query: "", version: "", nextScanMs: 0 };
let latestJob = null;
let latestJobs = [];
let isLoading = false;

function renderEntry(details, entry) {
  const notice = entry.input_id.includes("[redacted]") ? "`headrace errors --json` prints the exact id.\n" : "";
  setFields(details, {
    input: entry.input_id,
    detail: `${notice}${entry.uri}\nAttempts: ${entry.attempt_count}\n\n${entry.traceback || entry.message}`.trim(),
  });
}

function renderGroup(details, group) {
  const isPartial = group.examples.length < group.entry_count;
  setFields(details, {
    count: formatCount(group.entry_count),
    stage: group.stage,
    cause: `${group.error_type}: ${group.message}`,
    shown: isPartial ? `The first ${formatCount(group.examples.length)}. Search to find any other.` : "",
  });
  const button = details.querySelector("button");
  button.hidden = !isPartial || exampleLevel === EXAMPLE_COUNTS.length - 1;
  button.onclick = () => {
    exampleLevel = Math.min(exampleLevel + 1, EXAMPLE_COUNTS.length - 1);
    refreshErrors(latestJob, latestJobs);
  };
  const getId = (entry) => entry.input_id;
  renderList(details.querySelector(".entries"), "#error-template", group.examples, getId, renderEntry);
}

function renderGroups(groups, summary) {
  // A group's message changes as entries are added, but its first entry does not.
  const getKey = (group) => JSON.stringify([group.stage, group.error_type, group.examples[0].input_id]);
  renderList(findElement("#error-groups"), "#error-group-template", groups, getKey, renderGroup);
  setFields(findElement("#errors"), { summary });
}

// Returns the groups, or null if they cannot be read, and a summary.
async function loadGroups(parameters) {
  try {
    const groups = await fetchDocument("errors", parameters, REQUEST_TIMEOUT_MS);
    const count = groups.reduce((total, group) => total + group.entry_count, 0);
    return [groups, `entries: ${formatCount(count)} · causes: ${groups.length}`];
  } catch (error) {
    return [null, `Cannot read the error table: ${error.message}`];
  }
}

// Fetches the groups at once if the query has changed, and at intervals while any of `jobs` changes the table.
export async function refreshErrors(job, jobs) {
  [latestJob, latestJobs] = [job, jobs];
  const section = findElement("#errors");
  section.hidden = !job?.error_count && !job?.skipped_error_count;
  if (job?.job_id !== shown.jobId) {
    shown = { jobId: job?.job_id, query: "", version: "", nextScanMs: 0 };
    renderGroups([], "Loading");
  }
  if (section.hidden || isLoading) return;
  const search = findElement("#error-search").value.trim();
  const parameters = { job: job.job_id, search, examples: EXAMPLE_COUNTS[exampleLevel] };
  const query = JSON.stringify(parameters);
  const writers = jobs.filter(({ table_uri }) => table_uri === job.table_uri);
  const version = JSON.stringify(writers.map((item) => [item.state, item.error_count, item.committed_count]));
  const startMs = performance.now();
  if (query === shown.query && (version === shown.version || startMs < shown.nextScanMs)) return;
  isLoading = true;
  const [groups, summary] = await loadGroups(parameters);
  isLoading = false;
  if (job.job_id !== shown.jobId) return; // Another job was selected meanwhile.
  renderGroups(groups ?? [], summary);
  const nextScanMs = startMs + (performance.now() - startMs) / MAXIMUM_SCAN_SHARE;
  shown = { jobId: job.job_id, query, version: groups ? version : "", nextScanMs };
}
