// The error entries of the selected job's table, grouped by cause.

import { fetchDocument } from "./api.js";
import { findElement, renderList, setFields } from "./dom.js";
import { formatCount } from "./format.js";

const REQUEST_TIMEOUT_MS = 120000;
const EXAMPLE_COUNTS = [20, 200, 1000];
// A scan takes the coordinator's CPU, so new entries are fetched for at most this share of the time.
const MAXIMUM_SCAN_SHARE = 0.05;

let exampleLevel = 0;
let shown = { query: "", version: "", nextScanMs: 0 };
let latestJob = null;
let isLoading = false;

function renderEntry(details, entry) {
  setFields(details, {
    input: entry.input_id,
    detail: `${entry.uri}\nAttempts: ${entry.attempt_count}\n\n${entry.traceback || entry.message}`.trim(),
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
    refreshErrors(latestJob);
  };
  const getId = (entry) => entry.input_id;
  renderList(details.querySelector(".entries"), "#error-template", group.examples, getId, renderEntry);
}

async function loadGroups(parameters) {
  try {
    const groups = await fetchDocument("errors", parameters, REQUEST_TIMEOUT_MS);
    const getKey = (group) => JSON.stringify([group.stage, group.error_type, group.message]);
    renderList(findElement("#error-groups"), "#error-group-template", groups, getKey, renderGroup);
    const count = groups.reduce((total, group) => total + group.entry_count, 0);
    setFields(findElement("#errors"), { summary: `entries: ${formatCount(count)} · causes: ${groups.length}` });
    return true;
  } catch (error) {
    setFields(findElement("#errors"), { summary: `Cannot read the error table: ${error.message}` });
    return false;
  }
}

// Fetches the groups at once if the query has changed, and now and then if the job has new entries.
export async function refreshErrors(job) {
  latestJob = job;
  const section = findElement("#errors");
  section.hidden = !job?.error_count && !job?.skipped_error_count;
  if (section.hidden || isLoading) return;
  const search = findElement("#error-search").value.trim();
  const parameters = { job: job.job_id, search, examples: EXAMPLE_COUNTS[exampleLevel] };
  const [query, version] = [JSON.stringify(parameters), `${job.state} ${job.error_count}`];
  const startMs = performance.now();
  if (query === shown.query && (version === shown.version || startMs < shown.nextScanMs)) return;
  isLoading = true;
  const hasLoaded = await loadGroups(parameters);
  isLoading = false;
  const nextScanMs = startMs + (performance.now() - startMs) / MAXIMUM_SCAN_SHARE;
  shown = { query, version: hasLoaded ? version : "", nextScanMs };
}
